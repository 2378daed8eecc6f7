# Intact replicas kept a stopped copy's membership, and advised `--accept-loss`

**Found by** two independent checks of the fixes to cluster identity and histories.

**Symptom.** After the copy had stopped, some orders got no answer. Restarting the servers in turn changed nothing. `/readyz` advised `declare-lost` or `--accept-loss`, also on the copy's server.

**Cause.**

- The copy's membership had removed one replica. Another had heard of it, and the two passed it to each other across their restarts.
- After a first fix they still passed on any other membership. A voter that exists only in the copy never denies the cold start, so the copy's server was never disputed. Its tombstones needed no witness.
- A removal by a diverged history with a leader blocked a replica until its restart, even if that history was evidently the copy.

**Fix.**

- Replicas drop what a [disputed](bug-idle-shard-takes-commits-of-copy.md) server has reported. A removal that the sender has only heard of stops no intact replica. A stopped replica gives its own advice.
- A replica that lacks a cold start takes no later membership from a peer without a witness, or from a tombstone. It asks the voters of its own membership. If none has the cold start,
  it drops the reported commit and tells the peer, which is then disputed. No recovery continues from that peer, with or without `--accept-loss`.
- A diverged leader's removal ends with that peer if only its history has diverged by a cold start. If both have, it ends when the peer has another directory. An accepted loss's removal still lasts.

**Rejected.** Dropping every report whose source has stopped, or has no witness. R4 relies on those reports when the source's disk is lost.

**Cost.** A replica that has missed a cold start learns a membership only once a member has a witness. Each membership message has two more fields.
If two servers ran on the copy without a leader, they are each other's witnesses, and the shard's other servers still need a restart together.
If a voter was down until the copy had stopped, a replica that heard the copy does not lead until its restart.
Both look like a cluster that has lost commits, where R4 requires the wait (`TestKnownBugReportOfAStoppedCopyNeedsARestart`).

**Tests.** In `internal/replica`: `TestIdleShardDropsTheReportsOfADisputedServer`, `TestRestartsInTurnDropTheMembershipOfAStoppedCopy`, `TestMembershipOfAStoppedCopyNeedsNoRestart`,
`TestRemovalByTheLeaderOfACopyEndsWithThatCopy` and `TestRemovalByAnAcceptedLossOutlastsItsSource`. In `test/recoverymodel`: `takes_unwitnessed_membership`.
