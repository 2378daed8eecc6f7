# A leader demoted a healthy voter beside a full disk

**Found by** an independent check of storage faults.

**Symptom.** One of three disks was full, and another server was away for 6 s. Idle shards stayed down after its return.

**Cause.** In an idle shard a full disk is live and has every entry, so the leader counted it toward the majority after the
demotion. The demotion could commit only on that disk, and the leader sends the leaving voter nothing meanwhile.

**Fix.** A voter that may return is demoted or removed only if a majority of the rest, the leader included, reports no disk
fault. A removal also counts no server that is shutting down. Neither kind of server gets a learner or a promotion.

**Rejected.** Counting a faulty disk toward no change at all: one slow disk would block the replacement of a lost voter,
which the shard cannot use anyway.

**Cost.** Beside a faulty disk a dead voter stays a voter until its replacement is promoted, so a restart then waits for it.
A disk that is full, but whose log still has room in its segment, reports no fault and is still counted.

**Test.** `TestSilentVoterIsNotDemotedBesideAFullDisk` and `TestChangesDoNotRelyOnAnUnusableNode` in `internal/replica`.
