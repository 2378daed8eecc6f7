# Carts with a paused item queued for another item's last unit

**Found by** an independent check of transactions.

**Symptom.** Of 3,000 carts with a paused item, over two thirds were refused, and so was the only valid order.

**Cause.** Only a grantable prewrite consulted the gate. A check passed it, and a prewrite that had to wait did so first.

**Fix.** `applyGate` serves checks and prewrites alike, also before a wait, unless a change of the gate is locked.

**Cost.** A check that needs a new timestamp takes two more round trips: before `opens_at`, near `closes_at`, and for any `closes_at` if
its order has no `start_ts` yet. A check that finds the item sold out takes none.

**Tests.** `TestClosedGateFailsChecksAndWaiters` and `TestCheckPassesAGateThatMayHaveOpened` in `internal/shard`.
