# A cluster that 71cff9e restored accepted invalid cursors

**Found by** an independent check of upgrades.

**Symptom.** After the upgrade, a cursor that the source had issued between the backup and the restore gave no change and no
error.

**Cause.** The fence of version 1 has one field, the backup's snapshot. It was read as the start of the history of a cluster that
was never restored.

**Fix.** For such a fence, the gateway reads the restore marker. If it has a value, the history starts at the marker's commit.
Release 71cff9e recorded nothing later, so a timestamp that the source issued after the start of that restore is still accepted.

**Cost.** In a cluster that 71cff9e opened, a gateway's first watch, or read with a timestamp, needs the marker's shard. Orders
and fresh reads do not.

**Tests.** `TestRestoreByFirstReleaseInvalidatesSnapshots`.
