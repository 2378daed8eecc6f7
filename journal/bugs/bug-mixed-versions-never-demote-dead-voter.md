# During an upgrade from 71cff9e nobody demoted a dead voter

**Found by** an independent check of upgrades.

**Symptom.** A dead server stayed a voter of the shards that a 71cff9e server led, and one later restart stopped them.

**Cause.** Demotion had moved from placement to the shard's leader. A 71cff9e leader demotes only on request, and a new metadata leader sent none.

**Fix.** At cluster version 1, placement requests the demotion of a dead voter that it cannot replace, as 71cff9e did, unless another voter lags or has a disk fault.

**Cost.** As under 71cff9e, this takes `--dead-node-delay`. A restart before then waits for the dead server, and `declare-lost` needs the remaining servers upgraded first.

**Test.** `TestDeadVoterIsDemotedForLeadersOfVersion1` in `internal/meta/placement`.
