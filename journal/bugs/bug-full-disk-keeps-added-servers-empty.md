# Beside one full disk, added servers got no replica

**Found by** an independent test of membership changes.

**Symptom.** One of three servers had a full disk, and three were added. They stayed empty, and every shard depended on the two voters that could write.

**Cause.** A move needs every voter to be healthy, and a repair replaced only voters on dead or decommissioning nodes.

**Fix.** A node whose disk has been full, stalled or failing for `--dead-node-delay` is replaced like a dead one. The node times that itself, so a change of the metadata
leader does not restart the delay. A disk that is only slow, or that has refused one snapshot, does not count, because its replicas still acknowledge entries.

Before that delay, and for those other faults, a move [needs only a caught-up majority](bug-added-servers-stay-empty-beside-distant-zone.md), and takes the faulty
disk's replica first. It starts only if the shard keeps its spread over the zones, since the fault may be brief. A shard does not split while it has such a voter.

**Tests.** `TestReplicasLeaveAFullDiskForAddedServers` in `internal/serving/node`, and `TestReplicasLeaveAFaultyDiskBeforeTheySplitAndKeepTheirZones` in `internal/cluster/placement`.

**Cost.** A disk that is unwritable for over a minute now causes a rebuild, if there is a spare.
