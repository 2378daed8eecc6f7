# A test copy's gateway stopped the original (fixed in part)

**Found by** an independent check of the [stored evidence](../stored-rollback-evidence.md), which caused it.

**Symptom.** A gateway had served a copy of a running cluster, and then reached the original, which reported `COMMITS_MISSING` until an accepted loss. There were two triggers.

1. The copy had run from two disks. It began with a forced entry, which is no cold start, so the gateway did not recognize it.
   **Fixed:** a forced entry that a cold start follows counts too. The test is `TestGatewayOfACopyDoesNotStopTheOriginal` in `internal/serving/node`.
2. The gateway was stopped after a replica had stored its report, and before the original had a metadata leader to compare histories with. **Open**, with
   `TestKnownBugStoppedGatewayOfACopyLeavesItsReports`.

**Why the second is open.** Storing a report only after that comparison would lose the evidence where it matters most: beside a dead, an old and a lagging server there is no
metadata leader until `declare-lost`. A replica's own history cannot judge an idle shard. Not tried: storing the metadata history with each report, so that the servers compare it later.
The wait loses nothing, and the restart that used to end it also erased real evidence, so the fix stays.
