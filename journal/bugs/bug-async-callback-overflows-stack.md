# A callback that repeated a refused order overflowed the stack

**Found by** a review of the Go client.

**Symptom.** At `MaxPendingOrders`, or after `Close`, each `PlaceOrderAsync` from a callback added to the stack without bound.

**Cause.** Those refusals call the callback before the call returns.

**Fix.** Beyond 1,000 such callbacks in progress, the next gets a goroutine. No callback runs under a lock, so the suspected deadlock does not exist.

**Cost.** `Close` does not wait for a callback on such a goroutine.

**Test.** `TestCallbackThatRepeatsARefusedOrderHasABoundedStack`.
