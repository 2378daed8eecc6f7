# An erased old copy still denied the witness, and the cluster stayed down

**Found by** an independent check of the [fix for a stopped copy's membership](bug-excluded-replica-advises-accept-loss.md), which had caused it.
Seeds 81100737 and 81107952 of `TestRandomFaults` showed it too.

**Symptom.** One server had missed its demotion and a restart of the other two. One of those then started on an old copy, and the shards waited for a witness.
After the operator had erased the old copy they still waited, `declare-lost` failed, and `/readyz` named the only server with every order.

**Cause.** The lagging replica remembered the old copy's denial for good, and so kept the current server disputed. If its membership had only
itself and that server as voters, it needed no denial at all.

**Fix.** A denial holds only while every other member, learners included, runs under its node ID.

**Cost.** A copy's report beside a silent learner counts as reported commits, as it does beside a silent voter (`TestKnownBugReportOfAStoppedCopyNeedsARestart`).

**Test.** `TestDenialOfAWitnessEndsWithTheOldCopy` in `internal/replica`. Its four cases fail without the fix. The recovery model does not drop denied commits, and so did not show it.
