# A restart during a decommission deleted the third replica of every shard

**Found by** an independent test of membership changes.

**Symptom.** One of four servers was dead, and another was being decommissioned. That one restarted, as `check-stop` allowed, and lost all its replicas. Every group
kept two voters on three running servers, and one more failure stopped all orders.

**Cause.** The restart demoted its voters, and placement removed every learner of a decommissioning node at once.

**Fix.** Such a learner is removed only once the shard has all its voters on live nodes. Until then it is promoted if it has caught up, and a replacement is added beside it
without waiting for it. A dead or stalled one is still removed when a spare exists, and so is one that blocks its own snapshot.

**Tests.** `TestDecommissioningServerVotesAgainWhileThereIsNoSpare` in `internal/serving/node`, and `TestDemotedReplicaOfADecommissioningNodeStaysUntilItsReplacementVotes`
in `internal/cluster/placement`.

**Cost.** The decommission of a dead node now waits while no other node can take its replicas. It used to finish with two voters.
