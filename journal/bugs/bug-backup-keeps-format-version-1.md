# A backup with rows of version 2 claimed version 1

**Found by** an independent check of upgrades.

**Symptom.** Release 71cff9e restored a backup with hold timeouts and refunds, and then answered `DATA_LOSS` for those orders.

**Cause.** The versions of the file and of its rows were constants, which nobody raised when the rows changed.

**Fix.** `getRowVersion` derives the version from a row's contents. The gateway marks each row with it, `backup` puts the highest
in the file's header, and `restore` compares it with the target's gateway version before it writes. `restore` goes by the
contents, so that covers the files of 838b2c3 too. That release reads such rows only with the mark 1, which they get while the
gateway version is below 3.

**Rejected.** Marking every backup with the cluster's version, which would close the only way back to an earlier release.

**Cost.** `backup` reads a file of version 2 once more, because the digest covers the header. The `restore` command of 838b2c3
refuses such a file; the current command restores it into an 838b2c3 cluster.

**Tests.** `TestRowsOfVersion2AreMarkedAndRefusedByVersion1`, `TestFirstReleaseRefusesABackupOfVersion2` and
`TestBackupMovesWholeToAndFromEachRelease`.
