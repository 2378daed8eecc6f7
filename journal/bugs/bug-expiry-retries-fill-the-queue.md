# Retries for one unavailable shard stopped the expiry of other holds

**Found by** a review of the expiry queue, and reproduced in a unit test.

**Symptom.** Once 32 MiB of an order shard's due holds needed an unavailable shard, no other hold of it expired until that shard returned.

**Cause.** Retries counted against the queue's limit, and a queue that is full of due orders pauses the scans.

**Fix.** Retries have 8 MiB of their own. A retry that finds half of that in use is dropped, and only its expiry is kept as a lower bound, which also holds back
the cursor. A third scan reloads the due orders from that bound. It may fill the other half, so it always advances.

**Cost.** Up to 8 MiB more for each order shard. During such an outage the due orders are scanned repeatedly.

**Test.** `TestRetriesThatExceedTheQueueDelayNoOtherHold` in `internal/order`.
