# A reduction behind a stuck lock stopped its item's sale

**Found by** an independent test of real processes.

**Symptom.** Each `AdjustStock` with `allow_shortfall` stopped the item's orders for 3 s, and was then refused.

**Cause.** A waiting exclusive change held back all younger prewrites, even behind a lock that could not settle.

**Fix.** Rule 5 of [limits.md](../limits.md). It loses that priority while the row's oldest lock is stuck, and regains it when that lock settles.

**Test.** `TestExclusiveChangeBehindAStuckLockHoldsBackNoPrewriteUntilThatSettles` in `shard`.

**Cost.** None.
