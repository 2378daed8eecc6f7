# An order with 50,000 refunds stopped its shard's expiry

**Found by** an independent check of the transactions and reads.

**Symptom.** Holds stayed held, and the server used a whole core.

**Cause.** Each version outside the window counted as a skipped key, so the page ended at that key, and the next began there
again.

**Fix.** The page builder remembers the last skipped key, and ends only between keys.

**Cost.** None on the order's path.

**Test.** `TestScanByExpiryPassesAKeyWithManyVersions` in `internal/mvcc`.
