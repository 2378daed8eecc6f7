# Reads at an old snapshot blocked a shard's reads

**Found by** an independent check of the transactions and reads.

**Symptom.** After one read that named a hot item 10,000 times had failed, fresh reads of its shard failed for minutes.

**Cause.** Each copy undid all later deltas by itself, and every resend was queued and never dropped.

**Fix.** Equal reads of one part share their row. A queued read is dropped after 2.5 s, like a waiter, because the router repeats
those that are still needed.

**Cost.** One map entry for each key that is read.

**Test.** `TestEqualCommandsReadTheirRowOnce` and `TestReadThatIsNoLongerRepeatedIsDropped` in `internal/shard`.

**Second round.** A later check reported 62% of `UNAVAILABLE` for 3,000 concurrent reads. Reads that arrived in different rounds still undid the deltas
separately, so a read now joins an equal one that is running (`TestReadSharesTheRowOfAnEqualReadThatIsRunning`: 2 cells instead of 101).
With 240,000 later commits and real processes, 3,000 reads at one snapshot all succeeded within 3 s, before and after. The 62% appeared with 3,000
different snapshots, which share nothing and exceed what a shard can read in a call's 12 s. Fresh reads succeeded 2 s later. That overload is not changed.
