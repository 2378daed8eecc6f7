# Intact replicas kept a stopped copy's membership, and advised `--accept-loss`

**Found by** two independent checks of the fixes to cluster identity and histories.

**Symptom.** After the copy had stopped, some orders got no answer. Restarting the servers in turn changed nothing. `/readyz` advised `declare-lost` or `--accept-loss`, also on the copy's server.

**Cause.**

- The copy's membership had removed one replica. Another had heard of it, and the two passed it to each other across their restarts.
- After a first fix they still passed on any other membership. A voter that exists only in the copy never denies the cold start, so the copy's server was never disputed. Its tombstones needed no witness.
- A removal by a diverged history with a leader blocked a replica until its restart, even if that history was evidently the copy.

**Fix.**

- Replicas drop what a [disputed](bug-idle-shard-takes-commits-of-copy.md) server has reported. A removal that the sender has only heard of stops no intact replica. A stopped replica gives its own advice.
- A diverged leader's removal ends with that peer if only its history has diverged by a cold start. If both have, it ends when the peer has another directory. An accepted loss's removal still lasts.

**Rejected.** Dropping every report whose source has stopped, or has no witness. R4 relies on those reports when the source's disk is lost.

**Tried and undone** (0dd2203, 6b0f142). A replica that lacked a cold start took no later membership from a peer without a witness, or from a tombstone. If its own voters all lacked
the cold start too, it dropped the reported commit and told the peer, which was then disputed. Eight kinds of copy then needed no restart. But it
[kept a cluster down](bug-erased-old-copy-still-denies-witness.md) and [revived an obsolete membership](bug-removed-replicas-deny-their-removal.md), which is worse than the wait.

**What remains.** The others take the membership of a copy whose voters never respond, and relay it to each other across restarts in turn. They need a restart together, and the advice
on every server can be `--accept-loss`. It looks like a cluster that has lost commits, where R4 requires the wait
(`TestKnownBugMembershipOfAStoppedCopyNeedsARestart`, `TestKnownBugReportOfAStoppedCopyNeedsARestart`). Not relaying such a membership, while keeping the reported commit, is left to try.

**Tests.** In `internal/replica`: `TestIdleShardDropsTheReportsOfADisputedServer`, `TestRestartsInTurnDropTheMembershipOfAStoppedCopy`,
`TestRemovalByTheLeaderOfACopyEndsWithThatCopy` and `TestRemovalByAnAcceptedLossOutlastsItsSource`.
