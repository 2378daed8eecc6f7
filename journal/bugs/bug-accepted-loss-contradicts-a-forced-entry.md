# An accepted loss continues from a log that a forced entry has superseded

**Found by** the recovery model's long walk `walks_move_replacements_cold_starts`, with `-long`. The trace has no replacement. Simulated servers show it too.

**Symptom.** B leads term 2 briefly, and sends one entry to the learner D. C loses its disk, and a recovery continues from A, whose log has only term 1.
A dies after B has copied that log up to, but without, the forced entry. `declare-lost --accept-loss` of A then continues from D, and chooses B's server as the second voter. The shard still has no leader.
No acknowledged commit is lost. A second command that also names B, with a third server as the spare, recovers it.

**Cause.** The plan compared last entries, and D's has the highest term. Raft's order implies that the newest log has every commit only if every commit followed an election.
A forced entry commits a log without one, and does not compare learners. B had committed A's entries of term 1 at the index of D's entry, so it took D's new membership for
[another history](../../internal/replication/README.md#two-histories-s28), kept its files, and created no replica. The first guess, that B refused because it had heard of the forced membership, was wrong: its own commit index decides.

**Fix.** In a plan that loses commits, a log that has the newest commit of the intact members is newer than any that lacks it (`compareLogs`). Those members' histories are consistent, or no plan exists,
so the member with that commit always qualifies. The forced history therefore continues that of every intact member, and none can refuse it.

| Option | Result |
|---|---|
| Ignore a log that contradicts the history of the newest known membership | Not built. A member forgets a history that it has only heard of when it restarts, but keeps its commit index. That history may also be a stopped copy's. |
| Remove the superseded logs from the candidates | Not built. Such a replica may be the only one that can copy a damaged member's newer log. |
| Use the new order in every plan | Not built. It would let a survivor write an unreplicated forced entry again in more states, without an operator. No such wait is known within R1. |
| **Use it only in a plan that loses commits** | Built. No plan without `--accept-loss` changes. |

**Tests.** `TestAcceptedLossKeepsTheCommitOfAnIntactMember` in `internal/replication/replica` fails without the fix: the command ends with a shard that has no leader.
In `test/recoverymodel`, `TestAcceptedLossIgnoresALogThatAForcedEntrySuperseded` replaces the known-bug test, on the same 26 steps, and the weakening `compares_only_last_entries` violates R5.
R4 is stricter in every case of the model: an accepted loss must keep each intact member's commit.
