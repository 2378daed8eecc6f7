# A leader withheld the snapshot that its own split needed

**Found by** seed 94008114 of 10,000 new ones, on commit bac90b4.

**Symptom.** A shard with two voters had a leader and committed nothing. Its child reported that no replica has an intact store.

**Cause.** The leader had registered the child, and failed before it cloned the store. It restarted without the split's commit index, so the split had to commit again.
The other voter was an old copy and needed a snapshot for that. The leader withheld it until the child had committed, and the child had no rows until the split applied. A power loss during the split is enough on the leader.

**Fix.** `hasUnconfirmedChild` ignores a child whose range the leader still holds. Its snapshot precedes the split, and so contains the child's rows. A membership change waits for the split to apply anyway.

**Cost.** None.

**Test.** `TestInterruptedSplitCompletesBesideAnOldCopy` in `internal/replica`, which cuts the power at each disk operation of a split, and the seed.
