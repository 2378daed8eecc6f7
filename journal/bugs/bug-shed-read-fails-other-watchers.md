# One watch of many items ended other clients' watches

**Found by** an independent check of the fixes for hangs.

**Symptom.** With a stock shard down, a watch of 100 items ended another client's watch of a healthy item with `UNAVAILABLE`, up
to 36 times in 20 s.

**Cause.** The router shed the watchers' shared read before the 250 ms after which it is divided, and every watcher got that
error.

**Fix.** A shared read that fails is divided too.

**Cost.** None on the order's path.

**Test.** `TestWatcherDoesNotFailForAnotherWatchersItem` in `internal/order`.
