# An import guessed what a column of a coupon file means

**Found by** independent checks of the earlier fixes, such as the one for [names with both states](bug-import-inverts-two-sided-flag.md).

**Symptom.** `Used (1=used, 0=valid)` was ignored with a notice, so its redeemed coupons became spendable. In the other direction, `Customer total spent`
and a placeholder such as `2099-12-31` marked a coupon, which `--skip-redeemed` then left out.

**Cause.** One word anywhere in a name decided its meaning: `valid` made it a rule, and `spent` a mark. Placeholder dates were a list of seven years.

**Fix.** A name has a meaning only if all of it is known, as a mark or as a rule, and it has no legend. Any other name that may be about a redemption
accepts only empty cells and words for the state, and otherwise refuses the file. So a gap in the lists of known names now refuses instead of misreading.
A cell such as `redeemed` under an ignored column refuses the file too. A date marks only in the years 2002 to 2037. The guesses for `redeemed_before`,
`used_in_period`, `customer_uses`, `points_redeemed`, an empty cell under `unused` and a negative count are deleted.
A marked row is no longer refused for `active` `no`, because it is never created.

An independent check of this fix found four more misreads, which now refuse the file: an accounting format's dash under `balance` or `remaining_uses`, a header that is not UTF-8,
a mark beside `used` `no`, and a bare number under `uses`, which may be a limit. So do `#N/A` under `balance` or `valid`, and a value under `Uses (of limit)`. `[]` and `(null)` under `used_by` are empty.
That change had two regressions, which a further check found: `[0]` under `used_by` was empty too, and a dash under `Order #` refused the file. `[0]` is a mark again, and that dash is empty.
`#N/A` under `redeemed`, and a word such as `(blank)` under `redeemed_by`, refuse the file, because either reading of them can be wrong.
So do other formula errors and a list of one null, which one check read as a guest's redemption and another as an empty SQL join. Under a name of uncertain meaning, `#N/A` is empty, as in 838b2c3.

**Rejected.** Refusing every unknown column: both releases promise to ignore other columns. So a flag under a name without any known word for a redemption is still ignored and reported, which `TestKnownBugFlagUnderAnUnknownWordIsIgnored` shows.
Refusing dates in the future would make validation depend on the clock.

**Cost.** Such a column must be renamed or deleted. The message says so. `--dry-run` of a million coupons with two ignored columns and a date took 3.3 s instead of 1.8 s, in one run each on a busy machine. Of 183 generated spreadsheet variants of four files, none is misread.

**Tests.** `TestStageRefusesColumnsOfUncertainMeaning`, `TestStageRefusesPlaceholderDates` and `TestStageIgnoresRulesAndUnrelatedColumns` in `internal/csvimport`.
The cases of the deleted guesses moved from older tests to the first of these.
