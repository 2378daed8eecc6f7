# `declare-lost` continued from a running copy, and overruled the intact voters

**Found by** a test of the advice that `/readyz` gave beside [a copy's membership](bug-excluded-replica-advises-accept-loss.md).

**Symptom.** A stopped cluster started with one server on a copy that had added or moved a replica. `/readyz` advised declaring the copy's other voter lost.
The command, even without `--accept-loss`, continued from the copy. The intact replicas applied its commits, and those that it had removed were told to delete their stores.

**Cause.** An operator's recovery needed no witness. The survey showed only the membership that the intact replicas had heard of, and missed those that it had removed.
The message for two lost voters preceded the comparison of histories.

**Fix.**

- A replica reports its own log's end and memberships beside what it has heard, and the servers outside the membership that contact it. The survey asks those too.
- No recovery proceeds if two or more intact replicas lack a cold start, and every quorum of their newest memberships includes one of them.
  A recovery without a majority checks the server's other shards too, because only the copy may have split that shard off.
- A replica without a leader creates no child of a split from after a cold start that it lacks.

**Tried and narrowed.** Each of these first blocked a recovery that is promised, and now does not:

| Case | Shown by |
|---|---|
| A member with the cold start has rejoined. | The model, R5. |
| Only one replica lacks it: an old copy from a time with two voters. | The model's long walks, R5. |
| An accepted loss has left the replicas before any cold start, and their servers have returned. | The reproduction of [the removed replicas](bug-removed-replicas-deny-their-removal.md). |
| A damaged log has the cold start. | Reading R6. |

So a copy is not recognized if it began with `--accept-loss`, unless the recovery lacks a majority, or if only one intact replica answers.

**Cost.** After a restart, an old copy beside a lagging or removed replica has the same disks. A recovery then waits until one of the two has stopped.
The long model shows that as a second command for R5, so its operator names the old copy if the command reports no witness (`TestCommandBesideAnOldCopyAndALaggingVoterMustNameTheOldCopy`).
Version 3's membership messages have one more byte, and survey reports two more fields.

**Tests.** `TestDeclarationBesideACopyOverrulesNoIntactReplica` in `internal/replica` fails without the fix. `TestDeclarationBesideAnOldCopyAndARemovedReplicaWaits` shows the cost,
and `TestDeclaredServersThatReturnBlockNoRecovery` the third case. The model has `run_copy_and_command` and `ignores_missed_cold_start`.
