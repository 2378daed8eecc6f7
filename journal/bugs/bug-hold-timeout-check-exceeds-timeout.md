# An order with a hold timeout took twice Config.Timeout

**Found by** an independent check of the clients.

**Symptom.** With its only gateway paused, an order ended after 9.5 s instead of 5 s.

**Cause.** The check that the gateway applies hold timeouts had a timeout of its own, and meanwhile its orders were in no queue that expires them.

**Fix.** The check ends at the earliest deadline of its orders.

**Cost.** None.

**Test.** `TestCheckOfHoldTimeoutSupportKeepsTheOrdersDeadline`.
