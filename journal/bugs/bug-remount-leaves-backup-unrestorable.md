# A remount during a base left a backup that could not be restored

**Found by** an independent test of the backup (`remount_leaves_backup_unrestorable`).

**Symptom.** The destination was unmounted for 1 s. About 90 objects went below the mount point, the manifest listed them, and `status` showed recoverable times.

**Cause.** A task checked the header once, and `Put` created missing directories, the root included. Nothing checked the objects before the manifest.

**Fix.** The check and the write share one open directory, and a manifest needs its objects in that directory ([design](../backup-requests.md)).

**Cost.** One read of the header for each object, and one check of each object for its manifest.

**Tests.** `TestPinnedWriteReachesTheDirectoryOfTheEarlierRead`, and `TestObjectsThatAServerWritesElsewhereAreWrittenAgain`. Each fails without its rule.
