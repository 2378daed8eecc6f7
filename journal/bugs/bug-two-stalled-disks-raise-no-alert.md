# Stalled disks on more than a third of the servers raised no alert

**Found by** an independent test of the guards and the deployment (`two_stalled_disks_raise_no_alert`).

**Symptom.** `status` had `DISK_FAULT`, and no alert was pending.

**Cause.** Only `JorvikServerDegraded` could fire, and at most a third of the servers are degraded. An fsync that never returns is in no histogram.

**Fix.** A voter with a disk fault is not counted, and `DISK_FAULT` is a metric ([design](../conditions.md)). A metadata leader that cannot confirm itself exports `NO_METADATA_LEADER`, which `JorvikNoMetadataLeader` now heeds.

**Cost.** None measured.

**Tests.** `TestVoterCountsOnlyWhileItStoresEntries`, `TestEachAlertFiresWithinASale`.
