# A distant zone never got its replicas back after an outage

**Found by** an independent test of membership changes.

**Symptom.** A zone at a round trip of 40 ms returned after `--dead-node-delay`. 100 s later, 21 or more of 25 shards still had two voters in one
near zone, whose failure then stopped nearly all orders.

**Cause.** Distant servers are always degraded, and so in backoff, and a server in backoff was no target of any data shard's move.

**Fix.** Backoff restricts leadership, not membership. Such a server is a target wherever that spreads a shard over more zones. For load it
takes over only from a server in backoff in its own zone, so no fast replica becomes a slow one. These moves keep the rate limits of balancing,
from which only the metadata group is exempt.

`status --wait-balanced` no longer waits for a zone of several servers that all answer and are all degraded, because that would never end.
It still waits for a degraded server that is alone in its zone: placement cannot tell its distance from a fault, and a wrong success is worse than a wait that names the server.

**Tests.** `TestDistantZoneGetsItsReplicasBack`, `TestSlowNodeTakesNoReplicaOfAFastNodeForLoad` and `TestDegradedNodeDelaysBalanceUnlessItsZoneIsDistant`
in `internal/cluster/placement`.

**Cost.** Snapshots go to slow servers.
