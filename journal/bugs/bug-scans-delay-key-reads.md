# Slow scans delayed the key reads of their shard

**Found by** a review of the read queue, and reproduced in a unit test.

**Symptom.** A key read was answered only after all 200 scans that had arrived before it.

**Cause.** Scans and key reads shared one queue and one limit, which eight scans filled. A page of items at an old snapshot can take long.

**Fix.** Scans have their own queue, and eight run at a time beside the key reads.

**Cost.** A shard's running reads can hold twice as much memory (calculated).

**Test.** `TestKeyReadPassesQueuedScans` in `internal/shard`.
