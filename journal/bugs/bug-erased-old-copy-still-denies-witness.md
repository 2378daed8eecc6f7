# An erased old copy still denied the witness, and the cluster stayed down

**Found by** an independent check of the [fix for a stopped copy's membership](bug-excluded-replica-advises-accept-loss.md), which had caused it.
Seeds 81100737 and 81107952 of `TestRandomFaults` showed it too.

**Symptom.** One server had missed its demotion and a restart of the other two. One of those then started on an old copy, and the shards waited for a witness.
After the operator had erased the old copy they still waited, `declare-lost` failed, and `/readyz` named the only server with every order.

**Cause.** The lagging replica remembered the old copy's denial for good, and so kept the current server disputed. If its membership had only
itself and that server as voters, it needed no denial at all.

**Fix.** At first a denial held only while every other member ran under its node ID (6b0f142). The mechanism was then [deleted](bug-removed-replicas-deny-their-removal.md).

**Cost.** That of the deletion.

**Test.** `TestWaitBesideALaggingVoterEndsWithTheOldCopy` in `internal/replica`. Its four cases fail on 0dd2203. The recovery model did not drop denied commits, and so did not show it.
