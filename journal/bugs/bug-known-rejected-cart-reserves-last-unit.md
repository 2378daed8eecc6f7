# Locks of decided orders rejected other orders

**Found by** an independent test of the transactions, and for second sends by a recorded check of calls.

**Symptom.** After its cart was answered `SOLD_OUT`, an item's only buyer got `STOCK_RESERVED` for the last unit, in 88 of 90 rounds. With duplicates,
up to 3 of 400,000 orders were rejected for another order's second send.

**Cause.** Every lock on a selling item counted as a reservation. A rejection is answered before its locks are released, and a repeat locks stock before it learns that its order has an outcome.

**Fix.** Rules 7 to 11 of S34. [reserving-locks.md](../reserving-locks.md) has the designs that were tried, and the cost.

**What remains.** A gateway can die after its fence is written and before its reservation is ended, although it sends both in one flush. A repeat of the order ends the
reservation, but a lookup cannot, because a fence names no key. Ending it before the fence would cost carts the fourth round that failed their trace.
`TestKnownBugLockOfADeadGatewayReservesAfterALookupOfItsRejection` shows it.

**Test.** `TestAnsweredRejectionRejectsNoOtherOrder`, `TestRepeatsOfCommittedOrdersRejectNoOtherOrder` and `TestConcurrentSendsOfEachOrderSellEveryUnit` in `test/sim`,
which failed on 20 of 20, 5 of 5 and 2 of 5 seeds before. `mvcc` and `txn` test each rule. The original script passes.
