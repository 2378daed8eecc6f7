# A few orders for an unavailable shard stopped their stream

**Found by** an independent test of real processes.

**Symptom.** With 256 MiB, 1% of a stream's orders for an unavailable shard delayed the others by over 10 s.

**Cause.** A batch keeps its memory until its last result, and nearly every batch had an order that queued for 2 s.

**Fix.** Rule 3 of [limits.md](../limits.md). Beyond 64 keys on a loop, such orders are refused after 0.2 s. Releasing a part of the reservation would be untrue, since one order retains its batch's slabs.

**Test.** `TestFewTransactionsWaitForAShardInAnOutage` in `flow`.

**Cost.** As in [the report on calls](bug-waiting-orders-take-all-call-slots.md).
