# A lost log end on every server cannot be recovered

**Found by** an independent check of the fix for [lost log ends](bug-two-lost-log-ends-lose-orders.md), which causes it.

**Symptom.** With the last frame zeroed on all three servers, every replica was lost, and neither `--accept-loss` nor
`ACCEPT_LOSS` helped. 838b2c3 served every order. A cluster's only server also started, and lost everything, if its newest segment
was empty.

**Cause.** A server with peers discards its entries at its first start, before any peer has shown that it has them. A seal without
its successor did not count as a lost end.

**Fix.** That seal is a lost end, so the only server refuses to start. The case of three servers is **open**: it needs a recovery
rule that lets `--accept-loss` choose a log's prefix, which has not been attempted.

**Rejected.** Undoing the detection. Two such disks then lose confirmed orders silently.

**Cost.** None on the order's path.

**Test.** `TestEmptyNewestSegmentIsALostEnd` in `internal/raftlog`. `TestKnownBugDamagedLogEndsOfAllVotersNeedABackup` shows the
open case.
