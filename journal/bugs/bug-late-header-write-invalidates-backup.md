# The late write of a timed-out `backup start` replaces the header

**Found by** an independent test of the backup, with a bucket that completed one write after 15 s.

**Symptom.** The repeated `start` succeeded. Once the first write took effect, the backup stopped, and every restore failed with `DATA_LOSS`.

**Cause.** Each attempt drew a new ID, and a timeout only stops the wait for a write.

**Fix.** The ID is replicated with its URL before the header is written, and every attempt at that URL uses it until one succeeds. The former archive's ID stays in the record. The temporary file of an interrupted header no longer
counts as foreign contents. The first fix left the late header of another cluster at the same empty URL, so the header now follows an object with the creator's ID, and a listing that shows no other.
An ID derived from the cluster and the URL would need no record, but an unmounted directory would then get a valid header from the next `start`.

**Cost.** One metadata entry and three requests for a new archive. A destination where another cluster's `start` has failed is refused. An archive whose header c7968569 has already replaced is still refused as damaged.

**Tests.** `TestLateHeaderWriteChangesNoBackup` in `test/sim`, `TestLateHeaderOfAnotherClusterReplacesNoArchive` and `TestCreateIgnoresTheFileOfAnInterruptedHeader`.
