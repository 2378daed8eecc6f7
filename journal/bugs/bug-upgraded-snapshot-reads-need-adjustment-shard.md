# After an upgrade from 71cff9e, reads at a snapshot needed the adjustment shard

**Found by** an independent check of the fixes for wrong answers.

**Symptom.** With that shard down, the repeat of a fresh read gave 429.

**Cause.** The [fix for version 1 restores](bug-version1-restore-accepts-invalid-cursor.md) read the restore marker at a gateway's
first call with any timestamp.

**Fix.** A gateway reads the marker at its start, and a timestamp from after that start needs none.

**Cost.** None on the order's path.

**Test.** `TestOnlyOldTimestampsNeedTheRestoreMarker` and `TestGatewayReadsTheRestoreMarkerBeforeACallNeedsIt` in `internal/gateway`.
