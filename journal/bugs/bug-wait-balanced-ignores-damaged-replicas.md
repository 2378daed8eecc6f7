# `status --wait-balanced` exited with 0 beside damaged replicas

**Found by** an independent test of the operator's guards.

**Symptom.** All three replicas of a shard had damage that `node verify` had found. The command printed `REPLICA_DAMAGED` three times, and exited with 0.

**Cause.** A replica in which scrubbing has found damage keeps running and voting, and the list of waits looked only at the planner's view, which had no damage.

**Fix.** That view has the damage, by the same definition as the warning, and a node with a damaged replica is a wait.

**Tests.** `TestDamagedReplicaIsNotBalanced` in `internal/cluster/placement`, and a new assertion of `TestVerifyFailsWhileDamageRemains` in `test/fault`.

**Cost.** None.
