# A server without room for a snapshot reported no problem

**Found by** an independent check of storage faults.

**Symptom.** Three replicas stayed behind, and their snapshots failed seven times a second. `/readyz` was 200, and `status` had no warning.

**Cause.** A failed write or installation of a snapshot was only logged.

**Fix.** It is a disk fault until the replica has reached the snapshot's index or is removed. A leader waits 2 s between transfers
to a follower that keeps aborting them, which leaves its three transfer slots to other followers.

**Rejected.** A fault that lasts a few seconds, as after a failed checkpoint: a transfer of several GB needs longer to fail again,
so the warning would flicker.

**Cost.** Such a server is unready and gets no new replica. Its [other replicas keep working](bug-failed-snapshot-blocks-all-promotions.md). It still needs free space for a whole shard, because its old store is kept until the new one is complete.

**Test.** `TestSnapshotWithoutSpaceIsADiskFault` in `internal/replica`.
