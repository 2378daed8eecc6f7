# `backup start` on a leader without its mount sends the backup to its own disk

**Found by** an independent test of the backup's fixes. Release c7968569 has it too.

**Symptom.** Only the metadata leader lacked the shared mount. `start` and `stop` exited with 0, and the destination restored 100 of 500 orders.

**Cause.** Only the leader opened the destination, and created an archive in its empty mount point. The other voters found another header, which counted as their own failure, so none [denied a manifest](bug-destination-copy-on-leader-takes-backup.md).

**Fix.** The header gets the same confirmation as a manifest: each `start` asks the other voters, and fails if those that answer all lack it. A voter that finds another archive's header now also denies a manifest.
One that finds no header still does not, because one working mount must keep a running backup going. So a first `start` at a URL, while no other voter answers, remains a known issue.

**Cost.** One more request for a `start`, or 2 s if all other voters block. It also fails if the leader is the only voter with the mount. A refused `start` leaves two small files beneath the leader's mount point.

**Tests.** `TestStartFailsOnAMetadataLeaderWithoutItsMount` and `TestHeaderOfAnotherArchiveDeniesAManifest` in `test/sim`.
