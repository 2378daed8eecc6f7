# Health reports blocked the timestamp oracle

**Found by** an independent test of wide clusters (`health_reports_block_timestamp_oracle`).

**Symptom.** After a paused zone of 249 servers resumed, no timestamp was issued for 10 to 25 s.

**Cause.** Each changed report started a classification under a mutex that the metadata loop and Raft's heartbeats need.

**Fix.** Classifications are bounded, run outside that mutex, and publish an immutable view ([design](../monitor-bounds.md)).

**Cost.** From the third changed report of a tick on, a degradation is found up to 100 ms later.

**Tests.** `TestManyChangedReportsStartFewClassificationsAndBlockNoReader`.

**Reruns.** On six idle cores the longest gap was 2.4, 1.1 and 2.0 s, against 33.0, 5.9 and 2.2 s for c7968569. One run on a heavily loaded machine failed, with 4.8 s.
