# Two overload traces failed with other seeds

**Found by** an independent review of the tests, which ran 30 seeds where CI ran one.

| Trace | Cause | Fix | That seed on 838b2c3, without and with the fix |
|---|---|---|---|
| `rejections`, seed 11 | An order queued at its first closed window, and was then refused at an overloaded one. | An overloaded window comes first. | Median refusal 516 ms; 0.08 ms |
| `TestBulkReadsYieldToOrders`, seed 28 | The number of scans rose until an eighth of the orders were slow. | It rises only while at most 1% are. | p99 52.9 ms; 39.7 ms |

A seed is exact for one version only, and both had come to pass by chance. The fixes were therefore checked on 838b2c3.

Every trace now runs seeds 1 to 30. The batching trace again includes a new cluster's first seconds, and the bulk trace again counts its first pages. Neither then failed.

**Cost.** An export speeds up later beside slow orders. Admission examines all windows of an order that it queues.

**Tests.** `TestOverloadedWindowRefusesBeforeAnotherOneQueues` in `internal/txn`, and `TestScanLimitDoesNotRiseWhileATenthOfTransactionsIsSlow` in `internal/flow`.
