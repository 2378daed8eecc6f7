# Placement put replacements on a full disk, and waited for them forever

**Found by** an independent check of storage faults.

**Symptom.** `decommission` stayed at "4 replicas left", although two other servers had room.

**Cause.** A target needed only heartbeats, and a learner on a live node was awaited without a limit.

**Fix.** A target must have no disk fault. A lagging learner has stalled once its node has had a disk fault or a broken link for 10 s, or after
10 minutes for any cause. It is then replaced if another server can take it, and its node is the last choice for 30 s.

**Rejected.** Fixed limits: where every disk or link is slow, each copy would be discarded just before it finished. Each stall doubles the shard's
limits and the node's 30 s, up to 32 times as long.

**Cost.** The replacement may go to a zone that already has a voter, until balancing can move it back. A new metadata leader counts from zero.

**Test.** `TestDecommissionAvoidsAnUnusableSpare` in `internal/node`, `TestEachLearnerOfAShardHasTwiceTheTimeOfTheStalledOne` in `internal/meta`, and `usability_test.go` in `internal/meta/placement`.
