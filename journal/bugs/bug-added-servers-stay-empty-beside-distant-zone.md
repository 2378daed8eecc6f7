# Added servers stayed empty beside a distant zone

**Found by** an independent test of membership changes.

**Symptom.** With one of three zones at a round trip of 40 ms, servers that were added to the near zones had no replica after 100 s of orders, and no shard had split.

**Cause.** A shard split or moved only if none of its voters was in backoff or lagged, and every shard had a distant voter.

**Fix.** A split or a move needs a caught-up majority of the voters. A voter that is down, or takes part in other balancing, still delays it, because both end by themselves.

**Tests.** `TestAddedNodesGetReplicasBesideADistantZone` and `TestSplitNeedsOnlyACaughtUpQuorum` in `internal/cluster/placement`.

**Cost.** A voter that lags through a split gets its replica of the child late.
