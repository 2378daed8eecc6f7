# A base and the length of an outage restart with the metadata leader

**Found by** reading, after a run on 90 shared hosts had changed that leader every 30 s.

**Symptom.** In the simulation, a base of two minutes never finished, and an outage of the destination never reached its limit. A backup whose calls blocked showed no error.

**Cause.** The finished ranges and the time of the last progress were only in the leader's memory. `status` reported only steps that had failed.

**Fix.** Both are saved, and a task covers at most 5 s of a shard ([backup-resumption.md](../backup-resumption.md) has the failed attempt and the cost). `status` names what a late round or base waits for.

**Tests.** `TestBaseFinishesThroughChangesOfTheMetadataLeader`, `TestLongestOutageCountsThroughChangesOfTheLeaderButNotThroughAStop` and `TestStatusSaysWhatABlockedBackupWaitsFor` in `test/sim`.
