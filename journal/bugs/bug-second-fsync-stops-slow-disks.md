# The second fsync stopped a cluster whose disks were all slow

**Found by** an independent check of the fix for [lost log ends](bug-two-lost-log-ends-lose-orders.md), which caused it.

**Symptom.** With fsyncs of 250 to 450 ms on every server, no order committed.

**Cause.** A disk counted as stalled once a write had waited for 1 s. A write waits for the round in progress and for its own, which had become four fsyncs.
Every server then refused appends and votes. 838b2c3 does that from 500 ms on. With that fixed, 2 of 10 runs still stopped: the rounds of equally slow disks are out of phase, so a
leader trailed its followers by up to one round, and took its disk for the slow one.

**Fix.** A stall counts from the last finished fsync. The histogram `jorvik_raftlog_sync_duration_seconds` also has the fsyncs of `END`.
A leader's lag counts only if its write has waited for more than twice the time of a commit.
The detection of degraded servers still uses the whole wait, because its baseline has doubled too.

**Cost.** Where commits take over 100 ms, a leader's disk must be slower than before to cause a handover. An order still takes twice as long as with one fsync:
at 400 ms and above, up to two thirds of the orders time out, where `85df1d1` answered all at 400 ms. An independent check on a busy machine saw up to 28% time out at 300 ms.

**Tests.** `TestStallIsMeasuredFromTheLastFinishedSync` in `internal/raftlog` and `TestCommitLatencyExplainsAWaitOfTwoRounds` in `internal/replica`. The simulated disk has no rounds that
take time, so only real processes with delayed fsyncs have shown the stop.
