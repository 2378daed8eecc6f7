# A page of changes read every rejection

**Found by** an independent test of real processes.

**Symptom.** After 36 million rejections during a continuous backup, `ListOrders` with an earlier `changed_after_ts` failed after 12 s, and took 23 s of CPU.

**Cause.** A fence's date raises its block's commit bound, so the scan read those blocks. The store dropped their cells before the page counted them, and each resend ran beside the first.

**Fix.** Rule 6 of [limits.md](../limits.md). A page ends after 262,144 such cells, and a resent scan does not run while its original does. **The listing still reads every such block once**, in bounded pages. To skip them, a block needs separate bounds for commits and for fences, which changes the stored format.

**Test.** `TestScanForChangesEndsItsPageAmongCellsThatTheStoreFilters` in `mvcc`; `TestResentScanIsNotRunBesideItself` in `shard`. `TestKnownBugScanForChangesReadsRecentRejections` in `mvcc` passes while the rest exists.

**Cost.** One more round trip for each 262,144 filtered cells.
