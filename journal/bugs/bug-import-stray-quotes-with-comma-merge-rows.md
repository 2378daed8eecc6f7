# Stray quotes around a comma still merged rows

**Found by** an independent check of the fixes for wrong answers.

**Symptom.** `alice,"Smith, Al,100` above `bob,Jones, Bob",200` gave alice 200. `lamp,1,500 pcs,` stored 1, and a shifted `paused`
was ignored.

**Cause.** The first fixes expected each value at its header's index, and a whole number after a shift.

**Fix.** A line is also read with its surplus delimiters inside the quoted cell, a short row counts, three digits start a shifted
group, and columns with marks count as required.

**Cost.** None on the order's path.

**Test.** `TestStageRefusesRowsThatStrayQuotesMerge` and `TestStageRefusesShiftedCells`.
