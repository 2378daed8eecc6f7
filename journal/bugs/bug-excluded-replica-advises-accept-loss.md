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

**Second fix.** A replica that lacks a cold start takes no later membership from a peer whose log lacks it too. One restart of each server that has heard of the copy,
in any order, therefore ends the wait. Refusing a message cannot break R1, and neither peer could have led under that membership. A peer whose log has the cold start still relays, or a lagging
voter could block its group. `/readyz` and `declare-lost` name those servers and the restart, and do not advise `--accept-loss`.
Their former advice [overruled the intact voters](bug-declaration-continues-from-copy.md).

**What remains, and why no rule can end it.** Those restarts are still needed (`TestKnownBugMembershipOfAStoppedCopyNeedsARestart`, `TestKnownBugReportOfAStoppedCopyNeedsARestart`).
Let A and B restart together and commit while C lags, and then let B start on an old copy. A reports its commits to B, and then starts on an old copy or an empty disk.
B and C have the disks, and have received the messages, of a cluster whose A ran on a copy and was then put right. So any rule that ends one wait ends both.

| Rule when the source leaves its disk | The model's counterexample | Violates |
|---|---|---|
| Drop the membership and the commit. | `drops_report_of_gone_source`: B leads without a commit that was reported to it. | R4 |
| Drop the membership, and keep the commit. | `drops_membership_of_gone_source`: B elects A's old copy, which loses a confirmed commit. The present rule waits. | R1, with two faulty disks |

The second rule would also end no wait beside an empty disk, where every remaining log lacks the commit. A restart is the operator's statement that the source was a copy.

**Tests.** In `internal/replica`: `TestIdleShardDropsTheReportsOfADisputedServer`, `TestRestartsInTurnDropTheMembershipOfAStoppedCopy`, `TestCommitOfAStoppedCopyAdvisesARestart`,
`TestRemovalByTheLeaderOfACopyEndsWithThatCopy` and `TestRemovalByAnAcceptedLossOutlastsItsSource`. The two known-bug tests require the advice, and that restarts in turn suffice.
