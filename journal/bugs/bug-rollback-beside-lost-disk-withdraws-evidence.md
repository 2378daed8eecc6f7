# After a rollback beside a lost disk, the gateway withdrew its evidence

**Found by** an independent check of the [stored evidence](../stored-rollback-evidence.md), before any release had it.

**Symptom.** Two servers returned on copies of a stopped cluster, and the third was empty or declared lost. The gateway took its own history for a test copy's, and 10 units were sold 20 times.

**Cause.** The rule assumed that a rolled-back group continues with a cold start. A recovery's forced entry has the next term, and so looked like the original's ordinary election.

**Fix.** Only more entries in the same term show that the cluster ran on after the copy. No restart can produce those.

**What remains.** Old disks may hold an entry that was uncommitted at the copy, and that the cluster discarded at its restart, as when it continued without that disk. The histories
then equal those of a test copy. `docs/guarantees.md` lists it.

**Test.** `TestRollbackBesideAnEmptyDiskIsNoCopy` in `internal/serving/node`.

**Cost.** None.
