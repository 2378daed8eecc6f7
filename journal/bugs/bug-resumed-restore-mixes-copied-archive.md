# A resumed restore mixes a test copy's archive with the original's

**Found by** an independent test of the backup's fixes. Release c7968569 has it too.

**Symptom.** A test copy had continued a copy of the archive. After an interrupted restore of that, the restore of the original's exited with 0, with the copy's stock and 400 of 450 orders.

**Cause.** The restore's marker had only the archive's ID and the timestamp. Both archives have one ID, and cover the same times.

**Fix.** The marker also has the end of the manifest that holds the snapshot, and the token of its claim, which each manifest now repeats. The end alone is not enough, because a copy inherits the end of an unfinished window.
The manifest's digest would refuse a valid repeat after a late write, or after a fallback to an earlier base. A restore that c7968569 began has no history, and still resumes by the ID.

**Test.** `TestRestoreResumesOnlyFromTheSameHistory` in `test/sim`. The literals of `Claim` in `orders/restore`'s tests have the new field.
