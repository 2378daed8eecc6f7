# A read accepted another cluster's `snapshot_ts`

**Found by** an independent test of sales and exports.

**Symptom.** An export's snapshot from production, passed to staging, gave staging's figures under the same number.

**Cause.** Only cursors were compared with the cluster's tag.

**Fix.** `checkSnapshot`, through which every read passes, refuses a foreign tag, except the restored backup's own. It does so on an empty cluster too, and below the cluster's first tagged timestamp,
where a younger cluster would show its empty state.

**What cannot be fixed.** A `commit_ts` has no tag and must work as a snapshot, so another cluster accepts it unless the call has the header `jorvik-cluster-id`. One pair of clusters in about 1,400 shares a tag.

**Cost.** A snapshot from before an upgrade from 838b2c3 or earlier is refused if its counter looks like a tag, which takes over 61,000 timestamps in its millisecond.

**Test.** `TestEveryReadRefusesASnapshotWithAnotherTag`.
