# A gateway adopted another cluster through a claimed seed

**Found by** an independent check of the fixes to cluster identity and histories.

**Symptom.** The only seed joined another cluster on a replaced disk. A restarted gateway answered "aborted" for 40 of 40 committed orders.

**Cause.** The seed reported its first cluster's claim, but the selection read claims only to break a tie. `init`, `check-stop` and
`declare-lost` applied no such rule, and took a foreign seed's cluster if the others were silent.

**Fix.** A claimed seed counts against its own cluster (`checkSeeds`), for those commands too. A decommissioned seed reports a claim
while another cluster's nodes join through it. A selection that rests on one server waits until that has run for 2.5 s, in which a claim arrives.

**What remains, and why no fix exists.** The only seed has joined another cluster, and the first cluster has had no metadata leader since, so it has claimed nothing. A gateway has no disk. Its flags, and
every answer that it gets, equal those of a gateway that is meant for the other cluster and names one of its servers. That one must start, or no cluster could be reached through one seed.

**Cost.** Up to 2.5 s at a start. No process starts through claimed addresses alone.

**Tests.** In `internal/node`: `TestProcessesSelectNoClusterThroughAClaimedSeed`, `TestCommandsRefuseTheClusterOfAMinorityOfSeeds`, and
`TestKnownBugOnlySeedLeadsToAnotherClusterWhileItsOwnIsDown` for what remains.
