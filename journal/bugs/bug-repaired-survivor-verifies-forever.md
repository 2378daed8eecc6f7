# A repaired store that took a minute to read never became the survivor

**Found by** an independent check of recovery, on real processes.

**Symptom.** A shard's store was damaged on all three servers, and the operator repaired one. With a read of that store taking 70 s, the shard had
no leader after seven minutes, and the store had been read six times.

**Cause.** The survivor's read outlasted its stop, so its result counted for the next attempt for one minute. But the end of the stop opened the store
again, which read a repaired store once more, and that minute passed.

**Fix.** Opening a repaired store skips the read while an earlier one counts, and its own read counts too. An incomplete replica, whose store was never
found damaged, is read only as the survivor.

**Cost.** Damage that arises within a minute after the read at a start goes unnoticed by the recovery, as it did after the survivor's read.

**Tests.** `TestRepairedStoreThatIsSlowToReadSurvives` and `TestIncompleteStoreThatIsSlowToReadSurvives`.
