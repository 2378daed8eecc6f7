# The second fsync stopped a cluster whose disks were all slow

**Found by** an independent check of the fix for [lost log ends](bug-two-lost-log-ends-lose-orders.md), which caused it.

**Symptom.** With fsyncs of 250 to 450 ms on every server, no order committed.

**Cause.** A disk counted as stalled once a write had waited for 1 s. A write waits for the round in progress and for its own, which had become four fsyncs.
Every server then refused appends and votes. 838b2c3 does that from 500 ms on.

**Fix.** A stall counts from the last finished fsync. The histogram `jorvik_raftlog_sync_duration_seconds` also has the fsyncs of `END`.
The comparisons with followers and with other servers still use the whole wait, because both sides have doubled.

**Cost.** None.

**Test.** `TestStallIsMeasuredFromTheLastFinishedSync` in `internal/raftlog`.
