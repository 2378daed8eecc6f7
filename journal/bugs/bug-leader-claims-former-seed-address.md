# The metadata leader claimed a former address of a seed, and another cluster's servers there joined it

**Found by** an independent check of name resolution, on real processes. 838b2c3 contacts no seeds, and does not have it.

**Symptom.** A server moved to another IP address, and a new server of an unrelated cluster got the former one. Its `init` printed `already initialized`, and its orders committed in the first cluster.
With three such servers, half of the shards moved to them, and deleting them lost 51 of 100 confirmed orders.

**Cause.** The leader announces itself to a node's `--join` if that has no live node. It compared the entries with advertised addresses,
so a name of several servers, or an IP address of a server that advertises a name, never counted as live.

**Fix.** If a list has such an entry, the leader first asks all its addresses. After 0.5 s it announces itself, unless the lookups have changed, one address knows it,
or a silent one last led to a node whose heartbeat is at most 1.25 s old. A new leader starts after 0.5 s, so its first announcement is not delayed.
An independent check then showed that a leader resumed from a 2 s pause took every live seed for silent. So a round that ends over 0.25 s late announces nothing,
and a deposed leader measures a heartbeat's age from the round's start. `TestPausedLeaderClaimsNoFormerAddressBesideALiveSeed` fails without the first rule, and in 2 of 40 seeds without the second.
`maxSeedClaimHeartbeats` in `internal/meta/seed_check.go` is the worst delay, and the build fails unless it is below the 2.5 s for which `init` waits.

| Rejected option | Why |
|---|---|
| Only [repeat the lookup](bug-stale-lookup-leads-to-other-cluster.md) | On real processes a stale record, and a former IP address in `--join`, still showed the bug. |
| Wait 3 s for every answer (d638f47) | An independent check found two faults. Beside a silent address the claim came after `init` had created a second cluster. With lookups of 4 s, live seeds counted as silent. |
| Only the last dial's target, without probes | Nothing would dial a name again once it leads to another server. |
| Accept a heartbeat for the 3.5 s of liveness | After a power loss of the last live seed, the claim came too late. |
| A longer wait in `init` | Every new cluster would pay for it. |
| The receiver requires the entry in its own `--join` | An erased seed that spells its address differently would allow a second cluster. |

**Cost.** The announcements to such a list start up to 1.5 s after its last live node has exited, instead of 1 s, and up to 2.25 s after it has become silent. Each late round adds 1 s.

**Limits.** An empty server still joins if it advertises the address of a node that is not decommissioned, or if it is in a node's `--join` in which no server of the cluster runs.
It looks like a replaced disk, and a second cluster there would get the first one's gateways. `TestKnownBugNewClusterAtTheAddressOfASilentNodeJoinsItsCluster` shows it.
An erased seed and an unrelated new server have the same address, flags and empty disk, so no rule can separate them without a cluster name in the flags.
A list also counts as without a server if its names lead only to former addresses, or if its live nodes all miss both the probe and a heartbeat.

`init` still creates a second cluster through an erased, decommissioned seed that names only itself, while another entry of the nodes' `--join` is live:
`TestKnownBugInitializeThroughAnErasedDecommissionedSeedBesideALiveOneCreatesAnother`. A claim there would recruit every reused address.
An advertised address counts as live for 3.5 s after a power loss, and a metadata group without a leader claims no seed.

The bound covers only when an announcement is queued. An independent check showed a second cluster on real processes with lookups of 1.5 to 2 s (5 of 5 runs), and with a 3 s pause of
the leader (3 of 5). The code before these changes has both triggers. No finite wait in `init` excludes them, because an empty server cannot tell a slow cluster from none.
`TestKnownBugSlowLookupDelaysAClaimUntilInitializeHasCreatedAnother` shows the first.

**Tests.** In `internal/node`: `TestLeaderClaimsNoFormerAddressBesideALiveSeed` and `TestClaimOfAnErasedSeedBesideASilentAliasPrecedesInitialize`, which fail without the fix, and `TestInitializeThroughAnAliasOfADecommissionedAndErasedSeedFindsTheCluster`.
