# A slow clock on the metadata leader hides a stopped backup from its alert

**Found by** an independent test with wrong clocks.

**Symptom.** With the leader's clock an hour slow, `lag_ms` and `jorvik_backup_lag_seconds` were 0 after 40 s without the destination.

**Cause.** The lag subtracted a timestamp's date, which follows the majority of the clocks, from the leader's own clock.

**Fix.** The present is the oracle's last date, advanced on the monotonic clock. Dates stand still while they are ahead of all clocks, so the lag is also at least the time since the last window.

**Cost.** One timestamp a second while a backup runs.

**Test.** `TestLagIgnoresTheClockOfTheMetadataLeader` in `test/sim`, with a fast and a slow clock.
