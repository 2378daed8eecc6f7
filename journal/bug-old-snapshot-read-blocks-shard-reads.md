# Reads at an old snapshot blocked a shard's reads

**Found by** an independent check of the transactions and reads.

**Symptom.** After one read that named a hot item 10,000 times had failed, fresh reads of its shard failed for minutes.

**Cause.** Each copy undid all later deltas by itself, and every resend was queued and never dropped.

**Fix.** Equal reads of one part share their row. A queued read is dropped after 2.5 s, like a waiter, because the router repeats
those that are still needed.

**Cost.** One map entry for each key that is read.

**Test.** `TestEqualCommandsReadTheirRowOnce` and `TestReadThatIsNoLongerRepeatedIsDropped` in `internal/shard`.
