# A watch kept the gateway's only overdraft

**Found by** an independent check on real processes.

**Symptom.** While a consumer followed the feed in 32 partitions, every read of 10,000 orders gave 429.

**Cause.** Only the end of a call returned the overdraft, and a watch does not end.

**Fix.** `endRead` returns it with each response, or leaves it to that response or to the unsent rows if the pool has no room for them. A stream whose request only the
overdraft could hold is refused. Waiters get the overdraft in order of arrival, writers and readers in turn, since a busy watch would otherwise take it again at once.

**Rejected.** Returning it after every response, whatever the pool's state, leaves the unsent rows and unread replies of hundreds of watches without a bound.

**Cost.** A large `WatchItems` on a nearly full gateway gets `RESOURCE_EXHAUSTED`.

**Tests.** The tests of `overdraft_test.go`.
