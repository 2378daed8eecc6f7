# A restore onto 71cff9e servers lost availability, or whole items

**Found by** an independent check of backup and restore.

**Symptom.** Paused items sold after the restore, or were rejected as not found.

**Cause.** The gateway's check of the version knew only flagged orders. It also ran after the restore had claimed the cluster.

**Fix.** The gateway and the command use [`getRowVersion`](bug-backup-keeps-format-version-1.md), before the claim. It also covers
gates, expired holds, refund records and the rejection `NOT_ON_SALE`.

**Cost.** Such a restore is refused until the target is upgraded.

**Tests.** `TestRowsOfVersion2AreMarkedAndRefusedByVersion1`.
