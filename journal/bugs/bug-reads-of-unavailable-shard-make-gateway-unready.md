# Reads of an unavailable shard made the gateway unready

**Found by** an independent check of the transactions and reads.

**Symptom.** Twenty callers that read 5,000 items got all other reads refused, and the readiness probe too.

**Cause.** A read counted all its keys against the limit until its last key was answered.

**Fix.** An answered key is released at once, a read without keys is always admitted, and large reads are
[shed](bug-reads-of-unavailable-shard-refuse-other-orders.md).

**Cost.** None on the order's path.

**Test.** `TestReadsOfASilentShardLeaveRoomForOthers` in `internal/txn`.
