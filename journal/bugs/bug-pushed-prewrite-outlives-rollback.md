# A prewrite that waited for the oracle locked its item after its rollback

**Found by** an independent check of S30.

**Symptom.** An order near `closes_at` met an unavailable order shard and a failover of the oracle. Its item stayed locked for the whole outage.

**Cause.** A rollback removed the attempt's prewrites from the wait queue, but not from the queue for a timestamp.

**Fix.** The leader counts those by attempt, and a rollback deletes the count. A prewrite without one is answered as rolled back.

**What remains.** A rollback leaves no record at a secondary, so a prewrite that the network delivers after it still takes a lock, which the primary settles.

**Cost.** One map entry for each attempt that awaits a timestamp.

**Test.** `TestRollbackRemovesAPrewriteThatWaitsForTheOracle` in `internal/shard`.
