# A single read of nine keys did not wait for an unavailable shard

**Found by** a comparison of the documents with the code.

**Symptom.** The read failed after 2 s of an outage, although 64 keys may wait.

**Cause.** Each key's request was charged the key count of the whole read, so nine keys on one shard weighed 81.

**Fix.** The requests of a call share a `router.SheddingGroup`, which is charged once.

**Rejected.** A weight of 1 for each request would let 64 large reads wait, each for one key, and hold the rows of all their other keys.

**Cost.** One pointer in each router request.

**Test.** `TestWaitingReadCountsEachKeyOnce` in `internal/txn`.
