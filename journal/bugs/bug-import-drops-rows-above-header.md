# An import dropped the rows above a sorted header

**Found by** an independent check of the data tools.

**Symptom.** Rows that a sort had moved above the header were skipped, with exit status 0.

**Cause.** Any line above the header counted as a title.

**Fix.** A line that parses as a row is refused. In a coupon file any text does, so there a title is prose: it has a space or is
one capitalized word, and the first code has another form.

**Cost.** None on the order's path.

**Test.** `TestStageRefusesRowsAboveTheHeader` in `internal/csvimport`.
