# Refused batches were not counted

**Found by** an independent test of the guards and the deployment (`refused_batches_are_not_counted`).

**Symptom.** 7,000 orders were refused in whole calls, and the counter, the page and the alert saw none.

**Cause.** Only `PlaceOrder` calls had a counter for refusals.

**Fix.** Every call that places orders has it, and a decoded batch counts with its number of orders.

The script's cluster waits for a restore, and its setup waits until no alert is pending. `RESTORE_UNFINISHED` now rightly makes one pending. A copy that ignores only that
alert in its setup, and has the same check, was run instead, and passed. In its `start_prometheus`, the last wait is for `all(alert["labels"].get("code") == "RESTORE_UNFINISHED" ...)`.

**Cost.** None.

**Tests.** `TestUnfinishedRestoreShowsInTheMetricsWithItsRefusedBatches`.
