# A cursor of an empty cluster could equal the restored backup's snapshot

**Found by** `TestRestoreInvalidatesCursors`, which hung now and then on a busy machine.

**Symptom.** An order feed that was opened before a restore stayed open after it, and never sent the restored orders.

**Cause.** A restored cluster accepts one earlier cursor, the backup's `snapshot_ts`. Source and target both count from the start of each millisecond.
If the feed polled the empty target in the millisecond in which the source took the backup, its cursor was that value.

**Fix.** An empty cluster has the same state at every timestamp. Its gateways therefore round the `resolved_ts` of a feed, and the `snapshot_ts` of a fresh read,
down to the last timestamp of a millisecond, but never below the request's cursor.

**Rejected.** Ending the streams that began on an empty cluster misses a consumer that reconnects or uses `ListOrders`. Refusing the backup's cursor on a cluster older than the backup breaks a promise.

**Cost.** An empty cluster reports one timestamp for all reads of a millisecond. A collision now needs a backup of the same millisecond whose counter is exactly 262,143.

**Test.** `TestCursorsOfAnEmptyClusterDifferFromBackupsOfTheSameMillisecond`.
