# `backup start` succeeds on an emptied destination

**Found by** an independent test of the operator's commands.

**Symptom.** The repeated command exited with 0, nothing was written, and `status` showed the deleted times as recoverable. It did so after a `stop` too, after a prune of a stopped backup, and after the deletion of one manifest.

**Cause.** The repeat returned without reading the destination. Only a running round followed deletions, and only those of bases.

**Fix.** A repeated `start` runs a round's check, and advises `stop` and `start` if the header is missing. It creates no archive itself, because an unmounted directory looks the same, and a periodic `start` would then abandon the real one.
`status` omits the times once no server finds the header. A running backup lists its manifests periodically, and writes a base if one is missing. A stopped or halted one is checked by each `status`.

**Cost.** The listing takes at most 1% of one server's time. The `status` of a stopped backup takes up to 2 s.

**Tests.** `TestStartAndStatusNoticeAnEmptiedDestination`, `TestDeletedManifestMakesABaseDue` and `TestStatusOfAStoppedBackupFollowsAPrune` in `test/sim`.
