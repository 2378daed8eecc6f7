# The metadata leader claimed a former address of a seed, and another cluster's servers there joined it

**Found by** an independent check of name resolution, on real processes. 838b2c3 contacts no seeds, and does not have it.

**Symptom.** A server moved to another IP address, and a new server of an unrelated cluster got the former one. Its `init` printed `already initialized`, and its orders committed in the first cluster.
With three such servers, half of the shards moved to them, and deleting them lost 51 of 100 confirmed orders.

**Cause.** The leader announces itself to a node's `--join` if that has no live node. It compared the entries with advertised addresses,
so a name of several servers, or an IP address of a server that advertises a name, never counted as live.

**Fix.** If a list has such an entry, the leader first asks all its addresses. It announces itself only if none of them knows it within 3 s, and the lookups have not changed meanwhile.

| Rejected option | Why |
|---|---|
| Only [repeat the lookup](bug-stale-lookup-leads-to-other-cluster.md) | On real processes a stale record, and a former IP address in `--join`, still showed the bug. |
| The receiver requires the entry in its own `--join` | An erased seed that spells its address differently would allow a second cluster. |

**Cost.** Beside a silent address, the announcements to such a list start up to 3 s later after its last live node has stopped.

**Limits.** An empty server still joins if it advertises the address of a node that is not decommissioned, or if it is in a node's `--join` in which no server of the cluster runs.
It looks like a replaced disk, and a second cluster there would get the first one's gateways. `TestKnownBugNewClusterAtTheAddressOfASilentNodeJoinsItsCluster` shows it.
An erased seed and an unrelated new server have the same address, flags and empty disk, so no rule can separate them without a cluster name in the flags.

**Tests.** In `internal/node`: `TestLeaderClaimsNoFormerAddressBesideALiveSeed`, which fails without the fix, and `TestInitializeThroughAnAliasOfADecommissionedAndErasedSeedFindsTheCluster`.
