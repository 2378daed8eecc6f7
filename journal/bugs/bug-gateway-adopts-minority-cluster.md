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
| One cluster, and other seeds are silent | That cluster, unless the silent seeds that it does not know as its nodes are at least as many as its own seeds. |

**Rejected.** Requiring answers from most seeds breaks the promise that one running seed is enough. Waiting a fixed time
for a contradiction fails whenever the right seeds are down for longer.

A tie at first waited only if another cluster had announced itself, so that a correct seed beside a mistyped one worked. Those answers equal the ones of a foreign seed
beside a dead correct one, so both now wait.

**Cost.** One more round trip at a start, and up to 2 s if most seeds are silent. A process waits if half of its
`--join` is silent and has never been in the cluster.

**Tests.** In `internal/node`: `TestProcessesSelectTheClusterOfMostSeeds` and `TestProcessesSelectNoClusterFromAmbiguousSeeds`.
`TestForeignSeedBesideOneSilentSeedIsNotSelected` has the tie. `TestOneRunningSeedIsEnough` guards the promise.
