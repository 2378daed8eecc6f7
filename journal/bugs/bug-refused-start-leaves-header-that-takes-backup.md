# A refused `backup start` left a header that later took the backup

**Found by** an independent test of [an earlier fix](bug-start-on-unmounted-leader-takes-backup.md).

**Symptom.** A `start` was refused on a leader without its mount, and repeated after the repair. When all metadata voters later lacked the mount,
that server continued the backup on its own disk. `stop` exited with 0, and the destination restored 100 of 400 orders.

**Cause.** The refused attempt's ID stayed pending, so the real archive got the same one as the header beneath the mount point.

**Fix.** An ID is pending only until its header has been written. A late header of a still earlier attempt stays harmless, because its `creator-` file keeps any other ID out of that destination.

**Still open.** If the leader dies between that write and its record, the ID stays pending. The effect is that of `TestKnownBugUnconfirmedManifestInACopyOfTheDestinationCounts`.

**Cost.** One more metadata entry for the first `start` at a destination.

**Test.** `TestHeaderOfARefusedStartTakesNoLaterBackup`.
