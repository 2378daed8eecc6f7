# A repeated `init` on a replaced disk created a second cluster

**Found by** an independent check of membership changes.

**Symptom.** `--join` listed one server. Its disk was replaced, and `jorvik server` and `jorvik init` ran again within a
second. `init` created a cluster of one node, and a restarted gateway answered "aborted" for 20 of 20 committed orders.

**Cause.** `init` created a cluster as soon as every seed answered without one. The empty server had not yet received
the leader's announcement, which comes once a second. A server with other seeds discarded announcements, and a
decommissioned seed got none.

**Fix.** An empty server that nobody can reach looks exactly like a first start, so no check in `init` alone can be
complete. There are two parts.

1. `init` uses all evidence that a running cluster gives.
   - A server remembers each announcement of a cluster that it does not belong to (`addressClaim`). If one cluster
     claims most of the seeds, `init` creates nothing, and the empty seeds join that cluster.
   - Servers report their `--join` to the leader, which announces itself to the seeds of every node that has no live one. `init`
     refuses empty seeds through which other servers join.
   - The seeds must have run for 2.5 heartbeat intervals, so that these messages have arrived.
2. Evidence that comes after `init` still counts. The only server of a cluster stops serving once another cluster
   claims its address. It issues no timestamp and no directory, and its `/readyz` and the gateways' name both clusters.
   After a power loss the first cluster has no leader, so each of its servers sends the claim before it exits under
   the rule about a foreign `--join`.

**Rejected.**

- Exiting on a claim: a supervisor restarts the server, and each start serves until the next claim.
- Stopping any claimed server: a cluster would stop the servers of another that reuse its dead nodes' addresses.
- Counting gateways as evidence: they keep running while a lost cluster is created again for a restore.
- Every server checks its seeds each second: this doubled the idle control traffic, and
  `TestIdleControlPlaneSendsOnlyShortMessages` failed.

**What remains.** If all seeds are empty and no other server can reach them, `init` creates a cluster, which serves until
one does. For a cluster of several servers, see [bug-claimed-cluster-keeps-serving.md](bug-claimed-cluster-keeps-serving.md). Three servers in `--join` exclude this with
one faulty disk. No fix exists: the command's flags, the seeds' disks and all their messages equal those of a first `init`, which must create a cluster. A claim that a slow
nameserver or link delays by more than 2.5 s is the same case for any finite wait. It stops the second cluster when it arrives, and [a restart keeps it](bug-restart-forgets-address-claim.md).

**Cost.** The first `init` returns no sooner than 2.5 s after the seeds' start. A one-server cluster at the address of
another running cluster's dead node serves nothing until that node is decommissioned.

**Tests.** In `internal/node`: `TestInitializeThroughTheOnlySeedAfterItsErasureFindsTheCluster`,
`TestInitializeThroughADecommissionedAndErasedSeedFindsTheCluster`,
`TestInitializeWaitsForTheClusterThatHasClaimedItsEmptySeeds` and `TestOneServerClusterStopsServingOnceAnotherClaimsItsAddress`.
`TestKnownBugInitializeThroughEmptySeedsOfAStoppedClusterCreatesAnother` shows what remains.
