# An unquoted comma shifted the columns of an import

**Found by** an independent check of the data tools.

**Symptom.** `lamp,1,500,` under `item_id,stock,note` became a stock of 1.

**Cause.** Surplus cells were accepted if they were empty, and the cell that a comma pushes out is the row's empty last one.

**Fix.** A row with surplus empty cells is refused if the cells after its last required one could be a part of it: a number after
a value, or anything after an ID.

**Rejected.** Refusing every surplus cell would refuse files whose rows all end with a delimiter.

**Cost.** A row that has an unquoted comma and also omits its last cell still looks like a valid row.

**Test.** `TestStageRefusesShiftedCells` in `internal/csvimport`.
