# Ten seconds on old disks remove confirmed orders from the continuous backup

**Found by** an independent test of the backup.

**Symptom.** The servers ran for 10 s on earlier copies of their directories, and then on the newest again. The latest time restored 200 of 1,100 orders, and a time that had restored 1,000 restored 100. `restore` and `audit` exited with 0.

**Cause.** The old record resumed the chain at its own end, with one long window without changes. Nothing looked for later windows, and a restore preferred the longest.

**Fix.** A leadership writes nothing if the archive goes on after its last claim, and each window needs a claim that only one history acquires. A restore joins only adjoining windows, and in an archive that has
already forked takes the first history or names the fork. [backup-lineage.md](../backup-lineage.md) has the options, the failed ones and the cost. A single server with `ACCEPT_LOSS` halts if it has lost a claim or a seal.

**Tests.** `TestOldDisksWriteNothingToTheBackup` and `TestShardThatHasLostBackedUpChangesHaltsTheBackup` in `test/sim`; `TestOldDisksDoNotReplaceTheOriginal` and the model in `internal/backup/archive`.
