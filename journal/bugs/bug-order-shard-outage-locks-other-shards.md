# An order shard without a majority locked healthy shards

**Found by** an independent check of transactions.

**Symptom.** An order that was sent just after its order shard had failed kept its item locked for the whole outage, although its gateway ran.

**Cause.** S22. The primary may have the lock, and a recovery may have committed the attempt, so the coordinator could release nothing.

**Fix.** S30. A recovery commits only after it has closed the attempt at every other shard. So any one of those shards can tell that no recovery
has, and can prevent it. The coordinator asks them once its primary is silent.

The rule was added to the exhaustive model of the protocol first. Its 19 scenarios with failovers, splits, restocks, garbage collection and
lost batch records had no violation in 164 million states. The largest scenarios were not run again. Without any one of the rule's four parts (not closed, above the
start floor, a leader that has its timestamp, closing the attempt), the model found a half-applied order within 11 steps.

**What remains.** The locks stay if the shard fails after it has granted the lock and before it acknowledges the commit. In a busy sale some orders are always in that
window. They also stay if all other shards of the order have changed leaders meanwhile, because a new leader cannot know what was closed.

For a classic commit no fix exists. Take two executions in which the coordinator has sent the commit, and the primary's shard then falls silent. In one the commit
has applied, and a lookup has reported it. In the other it was lost, and `ResolveOrder` has answered "aborted". The coordinator and the other shards have the
same state in both, so committing their keys is wrong in one, and rolling them back in the other. That covers every retry, capture, cancellation, expiry and adjustment.

A fast order's outcome is known, but a recovery would take a committed key for one that was never locked. The order's hold can be the record that prevents this,
because its version has the `start_ts`: the coordinator commits and closes the hold first, and the other keys after that. Three such rules were added to the model.

| Rule | Result |
|---|---|
| A recovery asks the hold only after a "none". | After a lost batch record, the order commits at two timestamps, in 13 steps. |
| Every recovery waits for the hold's check, which reports that commit or prevents it. | After a change of the hold's leader, an answered order is rolled back, in 13 steps. |
| The same, but only above the start floor, as in S30. | No violation in 47 million states of eight scenarios, with failovers, a split, garbage collection, cancellation and lost batch records. |

The last rule is not implemented, and was not modelled together with S30 or in the largest scenarios. It needs a new command, makes each recovery's rollback depend on the shopper's shard,
and ends S2's rule that the primary commits first. It would still leave the classic attempts' locks, and one of those on an item blocks the same reads.

**Cost.** A new command, from cluster version 3 on. A fast order that meets the failover of its order shard is retried as classic.

**Tests.** `internal/txn/withdrawal_test.go`, whose `TestKnownBugUnansweredCommitKeepsOtherKeysLocked` shows what remains, and `internal/shard/settlement_test.go`.
