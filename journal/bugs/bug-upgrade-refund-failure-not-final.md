# A committed refund got a final failure at the end of an upgrade

**Found by** an independent check of upgrades.

**Symptom.** One request got `FAILED_PRECONDITION`, committed, and got `FAILED_PRECONDITION` again from other gateways.

**Cause.** A gateway refused from its cached version, with a code that is final for a `request_id`. The simulation hid this: its
caller converted that error to a retryable one.

**Fix.** `RefundOrder` and `SetAvailability` give `RESOURCE_EXHAUSTED` until the upgrade has finished, and the simulation's
conversion is gone. An order with `hold_timeout_ms` keeps its documented code, but the gateway first looks up its ID, and returns
any outcome that it has.

**Cost.** During an upgrade, the Go client repeats those two calls until its timeout.

**Tests.** `TestUpgradeGivesNoFinalFailure`.
