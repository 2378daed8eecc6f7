# `import` created an account from a total that preceded the data

**Found by** an independent test of the importer.

**Symptom.** `Total balance,79499` as the first row, as after a descending sort, became an account with the sum of all others.

**Cause.** A value was compared only with the rows above it, and an unknown label only in the last row.

**Fix.** The position no longer matters. A row is a total if its ID is unlike the others, by its wording or by a form that no other ID has, and its value is the sum of all other rows. With such wording,
the rows up to the next or the previous label count too. No word was added. The remedy "move it up" is gone, and `="ID"` confirms any ID.

**Rejected.** Comparing a label with every run of rows below it: with round values, "Dim Sum,100" above ten rows of 10 would match.

**An independent check** of that fix found two faults. A group of one row counted as a sum, so "Colgate Total 75ml" beside an equal stock was refused
(`import_refuses_item_named_total`); a sum now needs two rows. A second summary row hid the first (`import_accepts_several_summary_rows`); each row of a form that
at most half of the IDs have is now compared with the sum of the rows without that form.

**Not detected.** A total that is stale or filtered, in a row other than the last; one in unknown words whose form most IDs share; and subtotals in unknown words without a grand total.

**Cost.** Every row's wording is now examined; [the formula's entry](bug-import-refuses-documented-formula-id.md) has the time of both changes.

**Test.** `TestStageRefusesATotalInAnyRow`.
