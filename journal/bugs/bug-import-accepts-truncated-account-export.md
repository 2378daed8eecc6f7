# `import accounts` accepted a truncated export

**Found by** an independent test of the importer.

**Symptom.** An export that ended in `bot,19`, of `bot,199900,199900,true`, created an unblocked account with the balance 19.

**Cause.** Only coupon files were checked for truncation. The other kinds skipped a column that a row lacked.

**Fix.** One detector serves every kind of file (`truncation.go`). No row may end before a column that can forbid use. A last row without a line break must have every column, and in an export it must end in
a value that is no prefix of another. A header without a line break is refused too.

**Rejected.** Requiring the last line break of every file: some spreadsheets and editors omit it.

**What cannot be fixed.** A cut between two rows, or within the last value of `item_id,stock`, gives a file that someone may have meant.

**Cost.** A file whose short rows omit an empty `status` or `paused` cell is refused, with that cause.

**Tests.** `TestStageRefusesAnExportThatEndsWithinARow` cuts at every byte, and `TestStageRefusesARowThatMayHaveLostItsEnd`. One valid file of `TestStageRefusesItemsThatMustNotBeSold` had such a short row, which now has its delimiters.
