# The change feed read all orders that 71cff9e had stored

**Found by** an independent check of the upgrade.

**Symptom.** Each pass read the whole order table, up to 141 MB/s for one idle stream.

**Cause.** A version 1 fence has the highest version, so its partition's footer bounds no commit time.

**Fix.** The first scan by time reads such a partition once, and keeps its real bound in memory.

**Cost.** One full read after each start of a server.

**Test.** `TestScanByTimePrunesVersion1PartitionsWithFences` in `internal/storage`.
