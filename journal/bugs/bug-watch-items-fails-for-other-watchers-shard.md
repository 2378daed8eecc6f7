# One watcher's unavailable item stopped every item watch

**Found by** an independent check of the transactions and reads.

**Symptom.** A watch of a healthy item showed old stock for 12 s, and then failed.

**Cause.** All watchers shared one read, its delay and its error.

**Fix.** If that read takes 250 ms, each item is read on its own at one fresh snapshot, and each watcher is answered when its
items are.

**Rejected.** A read for each watcher would multiply the load by their number just when the cluster is slow.

**Cost.** A slow poll reads its items twice.

**Test.** `TestWatcherDoesNotWaitForAnotherWatchersItem` in `internal/order`.
