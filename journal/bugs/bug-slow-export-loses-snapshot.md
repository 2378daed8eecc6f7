# An export into a slow consumer lost its snapshot

**Found by** an independent check of the API.

**Symptom.** At 2 rows a second, `export coupons` failed with `OUT_OF_RANGE` after 230,000 of 400,000 rows.

**Cause.** Only the request for a page holds a snapshot, and the client sent none while its caller consumed a page.

**Fix.** An iterator reads one row of its snapshot every minute until it ends.

**Rejected.** `ReadSnapshot` without keys, which the role `stock` may not call.

**Cost.** That read. An iterator whose caller never continues delays garbage collection until its context ends.

**Tests.** `TestIteratorHoldsItsSnapshotForASlowCaller`.
