# A lagging server formed a quorum with a copy that had run

**Found by** an independent check of the fixes to cluster identity and histories.

**Symptom.** Server 2 had been down since the disks were copied. The copy had demoted server 1. While the real server 1 was paused, server 0 ran on the copy
and elected a leader with server 2. 40 of 40 committed orders resolved as "aborted", and server 2 kept the copy's history.

**Cause.** Server 2's log was a prefix of both histories. It took the copy's membership, under which S15 no longer waited for server 1.

**Fix.** Both voters of a membership of two must have acknowledged its entry, unless a recovery forced it, and that leaves no learner. A voter that lacks the entry
therefore knows that one of the two disks is faulty, but not which. It waits for the learners too (`recovery.NeedsLearners`), and a running one returns to S15 for that. A
diverged learner never counts as a response. A recovery ends the wait if the learner is lost, damaged or declared.

A first version returned to S15 at every report of that membership, and so never caught up. `TestServerResumedFromImage` showed that. Only a newer membership does it now.

The model runs the new rule. The wait blocked the stored counterexamples of `never_mutes` and `asks_muted_voter`, and the search found new ones.

**A copy that had removed server 1** left no learner to ask. A wait for removed servers was designed: it needs the former voters in every survey, an exception for forced
memberships, and a second `declare-lost` for servers that are long gone, and it misses a copy with three voters. Instead, the copy's own replica now
[waits for a witness](bug-stopped-cluster-takes-commits-of-copy.md), whatever its membership.

**Cost.** An old copy of one of two voters waits for a silent learner, or for `declare-lost`.

**Tests.** In `internal/replica`: `TestLaggingVoterFormsNoQuorumWithACopy`, `TestRunningVoterFormsNoQuorumWithACopy`,
`TestOldCopyOfOneOfTwoVotersWaitsForTheLearner`, and `TestLaggingVoterJoinsNoCopyThatHasRemovedTheThird`.
