# Intact replicas kept a stopped copy's membership, and advised `--accept-loss`

**Found by** an independent check of the fixes to cluster identity and histories.

**Symptom.** After the copy had stopped, some orders got no answer. Restarting the servers in turn changed nothing.

**Cause.** The copy's membership had removed one replica. Another had heard of it, and the two passed it to each other across their restarts.
`/readyz` preferred the recovery's advice to the removed replica's own.

**Fix.** Replicas drop what a [disputed](bug-idle-shard-takes-commits-of-copy.md) server has reported. A removal that the sender has only heard of stops no intact replica.
A stopped replica gives its own advice.

**Rejected.** Dropping every report whose source has stopped. R4 relies on those reports when the source's disk is lost.

**Cost.** A removed replica learns of its removal only from a member that has the entry. If no shard ever showed the divergence, the shard's servers need a restart.

**Tests.** In `internal/replica`: `TestIdleShardDropsTheReportsOfADisputedServer` and `TestRestartsInTurnDropTheMembershipOfAStoppedCopy`.
