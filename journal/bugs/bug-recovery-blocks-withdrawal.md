# One read kept an order from withdrawing

**Found by** an independent check of S30.

**Symptom.** An order reached a leader that had just lost both followers. If its item was read in the next 200 ms, the item stayed locked for the whole outage.

**Cause.** The leader had the primary lock in memory only, and the read made it start a recovery. That closed the attempt at every other shard,
so each refused the withdrawal, and its own result could never apply.

**Fix.** A recovery starts only once the primary lock has applied. Until then the order cannot have been answered.

**What remains.** A lock that applied just before the loss falls under [the known limit](bug-order-shard-outage-locks-other-shards.md).

**Cost.** A status request that arrives before the lock has applied starts its recovery after the lock timeout, and not at once.

**Tests.** `TestRecoveryStartsOnlyOnceThePrimaryLockHasApplied` in `internal/shard`. `TestRecoveryResultEndsWithTheLeadershipThatSawTheLock`
began with such a recovery, and now uses an applied lock.
