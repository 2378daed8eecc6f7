# Unquoted decimal commas in every row imported wrong balances

**Found by** an independent check of the fixes to imports.

**Symptom.** `alice,19,99,` under `shopper_id,balance,note` stored 19 if every row had that form. Stray quotes around names with
commas after the value dropped a row.

**Cause.** The fix for files whose rows all end with a delimiter took any surplus cell in every row for padding.

**Fix.** In a file with commas, a row with surplus cells is refused if digits that could continue its value follow it. Stray
quotes are also looked for after the value.

**Cost.** `rug,7,5,` under `item_id,stock,price` is refused, since it equals such a row.

**Test.** `TestStageRefusesShiftedCells` and `TestStageRefusesRowsThatStrayQuotesMerge` in `internal/csvimport`.
