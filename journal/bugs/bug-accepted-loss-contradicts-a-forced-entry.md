# An accepted loss continues from a log that a forced entry has superseded

**Found by** the recovery model's long walk `walks_move_replacements_cold_starts`, which therefore fails with `-long`. The trace has no replacement. It has not been shown on servers, which use the same plan.

**Symptom.** B leads term 2 briefly, and sends one entry to the learner D. C loses its disk, and a recovery continues from A, whose log has only term 1.
A dies after B has copied that log up to, but without, the forced entry. `declare-lost --accept-loss` of A then continues from D, and chooses B's server as the second voter. The shard still has no leader.
No acknowledged commit is lost. A second command that also names B, with a third server as the spare, recovers it.

**Cause.** The plan compares last entries, and D's has the highest term. But B has heard of the forced membership, whose history has term 1 at that index. B takes D's new membership for
[another history](../../internal/replication/README.md#two-histories-s28), keeps its files, and creates no replica. The model shows that B never adopts the membership; the reason is inferred from the rules.

**Not fixed.** The plan could ignore a log that contradicts the history of the newest known membership. That changes a recovery rule, and was found too late for the model and new seeds. No change was built.

**Test.** `TestKnownBugAcceptedLossContinuesFromALogThatAForcedEntrySuperseded` in `test/recoverymodel`.
