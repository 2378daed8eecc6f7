# A batch never started the orders of healthy shards

**Found by** an independent check of the transactions and reads.

**Symptom.** With one order shard down, 3,940 of 8,004 orders of healthy shards were never captured.

**Cause.** Lookups of the dead shard held all 1,024 slots of the batch for 12 s, and the client repeated the IDs in the same
order.

**Fix.** Those lookups are [shed](bug-reads-of-unavailable-shard-refuse-other-orders.md), and the client shuffles the IDs that it
repeats.

**Cost.** None on the order's path.

**Test.** `TestFewCallsWaitForAShardBeyondAFailover` in `internal/txn`.
