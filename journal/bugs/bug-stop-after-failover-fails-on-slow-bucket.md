# After a change of the metadata leader, `backup stop` fails on a slow bucket

**Found by** an independent test of the [first fix](bug-backup-stop-fails-on-slow-bucket.md). Release c7968569 passes.

**Symptom.** At 400 ms a request, a `stop` 2 s after the leader's restart exited with 1 after 6 s, without the latest orders.

**Cause.** Only the former leader knew the duration of a round. The new one gave the stop 6 s, and its first check timed out on each voter in turn.

**Fix.** The record has that duration. If it exceeds the interval, the new leader also starts with it as the timeout of its checks and manifests, up to 6.7 s.
[Overlapping reads](bug-slow-destination-exceeds-the-backup-lag.md) had already made the script pass, but at 6.0 s. Waiting 20 s whenever the duration is unknown would delay every stop of a new backup whose destination is down.

**Cost.** One optional field in the record. After a slow round and a failover, a blocked server can be noticed later.

**Test.** `TestStopAfterAFailoverWaitsForASlowDestination` in `test/sim`. The simulation's requests cannot time out midway, so it does not cover the initial timeout.
