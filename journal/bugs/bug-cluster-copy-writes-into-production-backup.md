# A test copy writes a base into the original's backup

**Found by** an independent test of the backup.

**Symptom.** A copy that had got its own ID with `declare-lost --accept-loss` could reach the destination. The original's latest time then restored the copy's 50 test orders, and lacked 100 of its own.

**Cause.** The copy inherited the running backup. A changed ID only started a new base in the same archive, and a restore joined the newest base with anyone's windows.

**Fix.** A changed ID halts the backup until `backup start`, and so does another history's claim, because a copy runs under the old ID first. A base counts only for the windows that adjoin it, and `prune` keeps none that another history spans
([backup-lineage.md](../backup-lineage.md)). The record also keeps the IDs of earlier archives, so a backup to a second URL after an accepted loss no longer locks the first one out.

**Cost.** An accepted loss needs `backup start`. So does the original, if a copy from its last window writes first.

**Tests.** `TestCopiesLeaveOneHistoryInTheBackup` and `TestAcceptedLossHaltsTheBackupUntilItIsStarted` in `test/sim`; `TestBaseOfACopyIsNeitherRestoredNorKept` in `internal/backup/archive`.
