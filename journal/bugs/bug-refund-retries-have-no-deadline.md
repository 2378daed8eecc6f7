# Concurrent refunds of one order retried without a deadline

**Found by** an independent check of the transactions and reads.

**Symptom.** 1,500 refunds were still committing 40 s after their callers had left.

**Cause.** Each conflict started a new transaction with a new timeout.

**Fix.** After 3 s a refund that has conflicted, and that a fresh read shows as not applied, is refused.

**Cost.** None on the order's path.

**Test.** `TestContendedRefundIsRefusedWithinTheTimeout` in `internal/order`.
