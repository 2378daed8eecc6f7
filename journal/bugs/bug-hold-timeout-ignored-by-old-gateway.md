# A 71cff9e gateway ignored `hold_timeout_ms` unnoticed

**Found by** an independent check of upgrades.

**Symptom.** The order committed, and its hold never expired.

**Cause.** Protobuf drops an unknown field.

**Fix.** Before a stream's first order with a timeout, the client sends an empty `RefundOrder`, a call of the same release and
role. After `UNIMPLEMENTED` it refuses the order with `FAILED_PRECONDITION`, unsent. Behind a balancer that picks a gateway for
each call, the check can reach another gateway than the stream. `Result.IsHoldTimeoutIgnored` then reports the commit without a
timeout.

**Cost.** One round trip for each stream that carries such orders.

**Tests.** `TestHoldTimeoutIsNotSentToAnOldGateway`.
