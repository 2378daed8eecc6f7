# A repeated `init` ignored the silent addresses of a name

**Found by** an independent check of the fixes to cluster identity and histories.

**Symptom.** Every `--join` was one name for three servers. One started first on a replaced disk, and `init` created a second
cluster. A gateway answered "aborted" for 10 of 10 committed orders, even after the server had said that it serves nothing.

**Cause.** The survey probed a name's addresses, but did not count them as seeds. The selection took every address of a name in a server's own
`--join` for a node. A claimed server still answered shard requests.

**Fix.** `init` waits for each address. A `--join` list accounts for no more silent seeds than the cluster has other nodes. A claimed cluster drops shard requests.
The same omission was in the leader's announcements to seeds, and in the seeds that an empty server reports to a recovery. Both expand names now, and have no test of their own.

**Cost.** `init` waits for a stale address of a name. It ignores an IP family that is silent throughout, and the other addresses of a name that its server advertises.

**Tests.** In `internal/node`: `TestInitializeWaitsForEveryAddressOfAName`, `TestJoinListShowsNoMoreNodesThanTheClusterHas` and
`TestClusterStopsServingWhileAnotherClaimsMostOfItsNodes`.
