# A repeated batch never passed the orders of a dead stock shard

**Found by** an independent check of the fixes for hangs.

**Symptom.** In each of four HTTP calls, the same 1,928 of 5,000 orders that needed only healthy shards were refused.

**Cause.** A transaction for a stalled shard holds one of a batch's 1,024 slots for 2 s, and the gateway started the orders in the
request's order. Only the Go client shuffled its repetitions.

**Fix.** A batch's transaction is refused after 200 ms if its shard has been down for longer than a failover. The gateway also starts the
orders in a random order, in place of the client. That alone left 111 orders after four calls.

**Cost.** None on the order's path.

**Test.** `TestRepeatedBatchReachesEveryHealthyOrder` in `internal/order`, and `TestBatchedTransactionDoesNotQueueBeyondAFailover` in `internal/txn`.
