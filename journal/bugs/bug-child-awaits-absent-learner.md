# A child and its parent waited for each other

**Found by** seed 81000827 of `TestSeeds`. It was not reproduced on real processes.

**Symptom.** A server missed a split and was demoted in both shards. After a power loss another server started on a copy from before the demotion. Neither shard committed again, and neither named a cause.

**Cause.** The old copy's child waited for the learner in S15, which had yet to create that replica. The parent needed a snapshot to commit, which it withholds until the child has a leader.
It announces its children to a learner only once it has committed.

**Fix.** A child that awaits a learner announces its split to it, as it does to a member that a recovery awaits.

**Cost.** One more message for each repeated request of S15 to a learner.

**Test.** `TestChildAnnouncesItselfToAnAwaitedLearner` in `internal/replica`, which fails without the fix.
