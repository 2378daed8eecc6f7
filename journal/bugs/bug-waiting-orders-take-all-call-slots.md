# Orders for an unavailable shard took all calls

**Found by** an independent test of real processes.

**Symptom.** One token's 6,000 orders a second for an unavailable shard got 36% of another token's orders refused.

**Cause.** Each order queued for 2 s at a shard that had long been down, and the limit on calls had no shares.

**Fix.** Rule 3 of [limits.md](../limits.md). Beyond 64 keys on a loop, such orders are refused after 0.2 s. A writer with less than an equal share of the calls may exceed their limit by a quarter.

**Test.** `TestFewTransactionsWaitForAShardInAnOutage` in `flow`; `TestCallerThatHoldsEveryCallGetsNoOtherWriterRefused` in `budget`.

**Cost.** In an outage of over 2 s, fewer orders are still queued when the shard returns. Their clients retry them.
