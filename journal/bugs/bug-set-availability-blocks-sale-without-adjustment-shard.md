# SetAvailability stopped the sale of its items while the adjustment shard was down

**Found by** an independent check of the order lifecycle.

**Symptom.** No order for the item committed for 12 s, or until the shard returned if the call's gateway died.

**Cause.** The exclusive locks were sent beside the primary's, and only the primary can settle them. A classic attempt never gave up on a silent shard.

**Fix.** Changes of availability and adjustments lock their primary first. Every classic attempt, such as a cancellation or an expiry,
releases its locks after 200 ms without an answer to its primary's prewrite, and then waits for the primary alone.

**What remains.** A shard that fails between the call's lock and its commit ([the same limit as for orders](bug-order-shard-outage-locks-other-shards.md)).

**Cost.** Those three calls take one more round trip and fsync. A classic attempt whose primary stays silent is refused after about 3 s,
where it used to wait for 12 s.

**Tests.** `TestLocksPrimaryFirstSendsNoOtherPrewriteUntilThen` and `TestSilentPrimaryLeavesNoOtherKeyLocked` in `internal/txn`.
