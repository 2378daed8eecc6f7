# After a restore, a ledger filter may scan the whole table

**Found by** an independent test of the backup (`restored_ledger_filter_scans_whole_table`). **Open.**

**Symptom.** The filter of an account whose first deposit came during the backup took 570 to 960 ms instead of 6.

**Cause.** A counter that an adjustment creates has no creation mark, so an earlier snapshot reads it as 0 instead of absent.

**No fix was built.** Omitting counters of 0 would be wrong: adjustments of formats 1 to 3 can add up to 0, and their entries would no longer be listed. A creation mark must go to the lowest of several concurrent commits, which can apply in any order.

**Test.** `TestKnownBugBackupHasTheCounterOfALaterFirstAdjustment`.
