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

- For a classic commit no fix exists: the other shards and the coordinator see the same whether the primary has committed or rolled back.
- A fast order's outcome is known, but committing its other keys first lets a recovery take them for keys that were never locked. That
  would need a durable record of each commit at every key, and was not tried.

**Cost.** A new command, from cluster version 3 on. A fast order that meets the failover of its order shard is retried as classic.

**Tests.** `internal/txn/withdrawal_test.go`, whose `TestKnownBugUnansweredCommitKeepsOtherKeysLocked` shows what remains, and `internal/shard/settlement_test.go`.
