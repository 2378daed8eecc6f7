# A split removed a shard that release 838b2c3 had listed

**Found by** a reading of the [record of accepted losses](bug-second-accepted-loss-recovers-given-up-child.md), and shown on the directory's state.

**Symptom.** Release 838b2c3 had listed a given-up grandchild inside the range of a shard with an accepted loss, and gateways sent it the orders for its keys.
After the upgrade that shard split. The directory removed the grandchild, and the new child served those keys without its orders.

**Cause.** The first report of a child with such a term records its range as reclaimed, which removes every listed shard with a lower term there.
A given-up child was safe, because it starts in the middle of the range as the new child does, and no two listed shards have one start.

**Fix.** Placement plans no split whose child would contain the start of a listed shard. A parent's report lists no child over one.

**Cost.** Such a shard is not split. It needs a restore into a new cluster anyway.

**Limits.** A split that a leader has begun before the metadata leader is upgraded is not held back.

**Test.** `TestSplitUnlistsNoShardThatAnEarlierReleaseListed`, which fails without the fix, and `TestParentsReportListsNoChildOverAListedShard`.
