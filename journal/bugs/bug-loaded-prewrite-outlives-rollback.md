# A rollback overtook a prewrite that waited in the load queue

**Found by** a review of the [same fault in the queue for a timestamp](bug-pushed-prewrite-outlives-rollback.md). It was reproduced on one simulated leader.

**Symptom.** An attempt that had been rolled back kept a lock on a secondary key. No answer was wrong, because the primary settles the lock:
after the lock timeout, or only when the primary's shard returns if that is down.

**Cause.** A rollback queued behind the loads only while its row was not loaded. An earlier batch could load the row while the prewrite was still in the next one.

**Fix.** A row counts its prewrites in the load queue, and a secondary's rollback queues while there is one. Rollbacks at a primary leave a record,
and a withdrawal is followed by such a rollback, so neither needs the rule.

**Cost.** None was measured. The count fits in the row's padding.

**Test.** `TestRollbackDoesNotOvertakeAPrewriteWhoseRowAnEarlierBatchHasLoaded` in `internal/shard`.
