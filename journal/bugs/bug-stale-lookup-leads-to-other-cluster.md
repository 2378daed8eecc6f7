# The former addresses of a `--join` name led to another cluster

**Found by** an independent check of the operator's tools, by reading, and then reproduced on real processes.

**Symptom.** A gateway with `--join pool,db4` waited for its cluster. The name `pool` was deleted, and another cluster took its three addresses.
When `db4` got a leader, the gateway selected the other cluster and served it. In the simulation, a metadata leader also kept
contacting an address that had left such a name, and an unrelated empty server there joined its cluster.

**Cause.** The transport kept a name's addresses through failed lookups without a limit. The leader wrote only to those addresses, so it never repeated the lookup.

**Fix.** A failed lookup drops addresses that are older than 5 s. The name then counts as one silent seed, as in a new process.
Dropping them at once could hide a name's other servers from `init` while a probe's answer is on its way. The leader also writes to the name itself.

**Disproved.** A gateway that has selected its cluster keeps it: every frame and metadata request has the cluster's ID. With all its names moved
to another cluster, it answered only 429 and 503, and `/readyz` named both clusters.

**Cost.** One lookup and connection a second on the metadata leader, for each name of several servers.

**Tests.** `TestNameThatNoLongerResolvesLosesItsAddresses` in `internal/transport`, and `TestLeaderContactsNoFormerAddressOfAName` in `internal/node`. Both fail without the fix.
