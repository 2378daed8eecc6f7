# A repeated `backup stop` exits with 0 without the latest changes

**Found by** an independent test of the backup, which restarted the gateway during the command.

**Symptom.** The destination was unavailable. The command exited with 0, and the backup lacked 100 of 200 orders.

**Cause.** The failure was only in the reply to the first call. The repeat found a stopped backup.

**Fix.** The entry that stops the backup has the failure, and `stop` and `status` report it until the next `start`.

**Cost.** A script that runs `stop` twice now gets 1 twice. `TestStopOfABackupThatLacksChangesFails` had required the 0.

**Test.** `TestRepeatedStopReportsTheMissingChanges` in `test/sim`, through a restart of the metadata leader.
