# Idle change feeds got other reads refused

**Found by** an independent check of the change feed.

**Symptom.** With over 64 shards and 64 idle `WatchOrders` streams on one gateway, 7% to 17% of sequential `GetItem` calls gave `RESOURCE_EXHAUSTED`.

**Cause.** A live pass starts up to 32 scans, each charged with its row limit of 256 to 16,384. They bypass the limiter of bulk scans, and filled the budget of all reads of a coordinator loop.

**Fix.** Those scans no longer count against other reads. They are admitted as before, by the sum of both, and a watch repeats a refused scan. The original case then refused no read.

**Cost.** A loop can have twice `flow.MaxReadKeys` open, if feeds fill it first.

**Test.** `TestUrgentScansAreBoundedAndGetNoOtherReadRefused` in `internal/txn`.
