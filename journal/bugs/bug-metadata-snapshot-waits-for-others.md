# The metadata group's snapshot waited behind three large ones

**Found by** a reading of the code, and then shown in the simulator.

**Symptom.** A new replica of the metadata group stayed empty while its leader's server sent three other snapshots. After a forced membership that group cannot commit without it.

**Cause.** A server sends three snapshots at a time, and a free slot goes to whichever shard asks first.

**Fix.** The metadata group's snapshot starts regardless. It still shares the rate.

**Cost.** Further small transfers beside the three.

**Test.** `TestMetadataSnapshotDoesNotWaitForOtherSnapshots` in `internal/replica`.
