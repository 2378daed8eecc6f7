# Behind a balancer, the check for hold timeouts blocked all orders of a client

**Found by** an independent check of the clients with balancers.

**Symptom.** With one of two gateways paused, half of the new clients committed no order with a hold timeout for 25 s.

**Cause.** The check runs on the goroutine that sends orders, and lasted until the order's deadline. The balancer gave it to the paused gateway, and health checks to the other.

**Fix.** The check ends after 7 s, like a stalled stream. Its orders have not been sent, and are retried.

**Cost.** None.

**Test.** `TestUnansweredCheckOfHoldTimeoutSupportIsRepeated` in `client`.
