# Stricter imports refused ordinary files

**Found by** an independent check of the fixes for wrong answers.

**Symptom.** A delimiter after every row, a date above a coupon header, or a column such as `usage` with the value "single"
stopped an import, or skipped every coupon.

**Cause.** The first fixes judged each row alone, and took any text under a newly known name for a mark.

**Fix.** Under those names only a count, a date or a flag marks. Surplus cells that every row has are padding, unless a thousands
separator or an earlier column of text may explain them. A date is a title.

**Cost.** A title that is a valid row, such as `Stock report,2030`, stays refused.

**Test.** `TestStageRefusesShiftedCells`, `TestStageRefusesRowsAboveTheHeader` and `TestStageFindsRedemptionsUnderSimilarNames`.
