# Expiring large carts took three times `--memory`

**Found by** an independent test of real processes.

**Symptom.** When 80,000 orders of 100 lines expired, servers with 1 GiB grew to 3.1 to 3.7 GiB, and expired under 1,000 a second.

**Cause.** Expiry bounded its open work in orders, whatever their size.

**Fix.** Rule 2 of [limits.md](../limits.md). Each queued key has a byte with the cost of its expiry, and a server's open batches may take an eighth of its budget, as may its retries. That replaces the limit of 128 retained batches. The peak is 856 MiB, at 2,400 expiries a second on four cores for all processes.

**Test.** `TestOpenExpiriesOfLargeCartsStayWithinTheMemoryBudget` in `expiry`.

**Cost.** One byte for each queued hold. A small server has fewer expiries open: about 10,000 usual ones at 256 MiB (calculated).
