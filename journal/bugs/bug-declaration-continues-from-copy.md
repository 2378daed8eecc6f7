# `declare-lost` continued from a running copy, and overruled the intact voters

**Found by** a test of the advice that `/readyz` gave beside [a copy's membership](bug-excluded-replica-advises-accept-loss.md).

**Symptom.** A stopped cluster started with one server on a copy that had added or moved a replica. `/readyz` advised declaring the copy's other voter lost.
The command, even without `--accept-loss`, continued from the copy. The intact replicas applied its commits, and those that it had removed were told to delete their stores.

**Cause.** An operator's recovery needed no witness. The survey showed only the membership that the intact replicas had heard of, and missed those that it had removed.
The message for two lost voters preceded the comparison of histories.

**Fix.**

- A replica reports its own log's end and memberships beside what it has heard, and the servers outside the membership that contact it. The survey asks those too.
- No recovery proceeds if two or more intact replicas lack a cold start, and every quorum of their newest memberships includes one of them.
  If one server has the cold start, and silent voters of those memberships could complete that condition, they must answer or be named.
- A recovery without a majority, or from the only log, checks the server's other shards too, because only the copy may have split that shard off. It does not continue from the only log of a disputed server.
- A replica without a leader creates no child of a split from after a cold start that it lacks.

**Tried and narrowed.** Each of these first blocked a recovery that is promised, and now does not:

| Case | Shown by |
|---|---|
| A member with the cold start has rejoined. | The model, R5. |
| Only one replica lacks it: an old copy from a time with two voters. | The model's long walks, R5. |
| An accepted loss has left the replicas before any cold start, and their servers have returned. | The reproduction of [the removed replicas](bug-removed-replicas-deny-their-removal.md). |
| A declaration has left one of two voters before any cold start, and its server has returned. | An independent check of this fix: a whole cluster waited. |
| A damaged log has the cold start. | Reading R6. |

That check also showed that a late voter's silence had counted for the copy, and that a child with two voters was recovered from it.

A copy is still not recognized if it began with a recovery that could have left the intact replicas, unless a majority is missing, or if only one intact replica remains and the others are declared.

**Cost.** After a restart, an old copy beside a lagging or removed replica has the same disks. A recovery then waits until one of the two has stopped and is named.
The long model shows that as a second command for R5, so its operator names the old copy if the command reports no witness (`TestCommandBesideAnOldCopyAndALaggingVoterMustNameTheOldCopy`).
Version 3's membership messages have one more byte, and survey reports two more fields.

**Tests.** `TestDeclarationBesideACopyOverrulesNoIntactReplica`, `TestDeclarationBesideACopyAwaitsALateVoter`, `TestNoRecoveryContinuesAChildOfACopy` and
`TestDeclaredVoterOfTwoThatReturnsBlocksNoRecovery` in `internal/replica` each fail without their part of the fix. `TestDeclarationBesideAnOldCopyAndARemovedReplicaWaits` shows the cost,
and `TestDeclaredServersThatReturnBlockNoRecovery` the third case. The model has `run_copy_and_command` and `ignores_missed_cold_start`.

**A missed election.** A further independent check stopped one intact voter 2 s before the others. The election that it missed passed for a declaration, and the command continued from the copy.
The exemption now needs that the lagging and the silent voters together are no quorum. `TestMissedElectionIsNotTakenForADeclaration` shows it.
