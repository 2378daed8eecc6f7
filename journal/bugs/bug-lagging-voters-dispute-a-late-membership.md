# Two lagging voters dispute the cold start that committed their membership

**Found by** a long run of the recovery model, with five voters and cold starts. It has not been shown on servers, which use the same plan.

**Symptom.** A proposes the removal of E, and only B gets the entry. After a cold start B, D and E commit it, while A and C lag. B dies and D restarts.
`declare-lost` of B reports another history, even with `--accept-loss`, although no disk is a copy. An automatic recovery of an empty disk waits likewise. Nothing is lost. Stopping A and naming it too keeps every commit.

**Cause.** A hears that its last entry has committed, and so reports only the four voters. Every quorum of those has A or C, so the
[witness rule](../../internal/replication/README.md#confirming-peers) concludes that the cold start ran in a copy. But the five earlier voters have committed it.

**Not fixed.** A could report the earlier voters too until a leader has confirmed the commit. A disk's commit index may lag, so that would also admit the earlier voters
in a cluster that had committed the change. A command could then continue from a copy that has run, which trades a wait with a remedy for a wrong answer. No change was built.

**Test.** `TestKnownBugLaggingVotersDisputeAColdStartThatCommittedTheirMembership` in `test/recoverymodel`. The model's operator names the lagging
voter in this case only (`findLaggingVoterWithLateCommit`), and both R5 and the automatic recovery still require every commit afterwards.
