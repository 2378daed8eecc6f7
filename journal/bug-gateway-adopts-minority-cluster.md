# One server with a wrong `--join` made gateways serve another cluster

**Found by** an independent check of the paths that delete data.

**Symptom.** One of three seeds had joined another cluster. At about one start in three, a gateway served that cluster:
it answered "aborted" for committed orders, and confirmed orders that its own cluster never saw. Empty servers
joined the wrong cluster as often.

**Cause.** The locator adopted the cluster of the first reply that named a leader.

**Fix.** A reply no longer selects a cluster. It starts a probe of all seeds (`meta/cluster_selection.go`), which gateways,
empty servers and commands share.

| Answers | Result |
|---|---|
| Most seeds belong to one cluster | That cluster, at once |
| Two clusters, and neither has most seeds | A wait that names each cluster's seeds |
| One cluster, and other seeds are silent | That cluster, unless the silent seeds that it does not know as its nodes outnumber its own seeds. A tie waits only if another cluster has announced itself to a seed. |

**Rejected.** Requiring answers from most seeds breaks the promise that one running seed is enough. Waiting a fixed time
for a contradiction fails whenever the right seeds are down for longer.

**What remains.** With two seeds, one of another cluster and one silent since before that server started, the answers
equal those of a correct seed beside a mistyped one, which has to work.

**Cost.** One more round trip at a start, and up to 2 s if most seeds are silent. A process waits if most of its
`--join` is silent and has never been in the cluster.

**Tests.** In `internal/node`: `TestProcessesSelectTheClusterOfMostSeeds` and `TestProcessesSelectNoClusterFromAmbiguousSeeds`.
`TestOneRunningSeedIsEnough` guards the promise.
