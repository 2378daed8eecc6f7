# A shard with only retired stores advised repairing them

**Found by** an independent check of the [recovery from a removed replica](bug-removed-replica-cannot-survive.md).

**Symptom.** Two stores of a shard were corrupt, and both replicas had recorded their removal when the survivor's disk was erased. `/readyz` and `declare-lost` advised repairing
a damaged replica's files. That has no effect, because no server opens a retired store.

**Cause.** Every shard without an intact store got the same remedy.

**Fix.** If only removed replicas have files, the message names the missing voters, and advises their disks or a backup.

**Not built.** A retired store still cannot be the survivor. Its tombstone is what stops a removed replica ID from running again, and all three stores are damaged or gone in this case.

**Cost.** None.

**Test.** `TestRemedyForRetiredStoresIsTheSurvivorsDisk` in `internal/replica`.
