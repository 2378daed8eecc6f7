# An accepted loss continues from a log that a forced entry has superseded

**Found by** the recovery model's long walk `walks_move_replacements_cold_starts`, with `-long`. The trace has no replacement. Simulated servers show it too.

**Symptom.** B leads term 2 briefly, and sends one entry to the learner D. C loses its disk, and a recovery continues from A, whose log has only term 1.
A dies after B has copied that log up to, but without, the forced entry. `declare-lost --accept-loss` of A then continues from D, and chooses B's server as the second voter. The shard still has no leader.
No acknowledged commit is lost. A second command that also names B, with a third server as the spare, recovers it.

**Cause.** The plan compared last entries, and D's has the highest term. Raft's order implies that the newest log has every commit only if every commit followed an election.
A forced entry commits a log without one, and does not compare learners. B had committed A's entries of term 1 at the index of D's entry, so it took D's new membership for
[another history](../../internal/replication/README.md#two-histories-s28), kept its files, and created no replica. The first guess, that B refused because it had heard of the forced membership, was wrong: its own commit index decides.

**The kind.** The forced history contradicts the commits of an intact replica, whose server is then the spare. It has a second form, which also loses orders without need:
the only remaining member lags but has heard of a removal, and the removed replica has more commits. The plan never compared a removed replica with a member that has a store.
It continued from the lagging member, and the shard got no leader. R5 does not cover that form, because no member has every commit, so the model did not look for it.

**Fix.** A plan that loses commits keeps the newest commit of any intact store on a server that is not named (`log_order.go`). A log with that commit is newer than any without it,
and removed replicas take part if no member's store has it. The intact stores' histories are consistent, or no plan exists, so the forced history continues each of them.

| Option | Result |
|---|---|
| Ignore a log that contradicts the history of the newest known membership | Not built. A member forgets a history that it has only heard of when it restarts, but keeps its commit index. That history may also be a stopped copy's. |
| Remove the superseded logs from the candidates | Not built. Such a replica may be the only one that can copy a damaged member's newer log. |
| Use the new order in every plan | Not built. It would let a survivor write an unreplicated forced entry again in more states, without an operator. No such wait is known within R1. |
| **Use it only in a plan that loses commits** | Built. No plan without `--accept-loss` changes. |

**Errors of the first fix** (d55709a1), with which all 130 long cases passed:

- It covered members only. Reading the rules for the refusal's other triggers found the second form, and simulated servers confirmed it.
- `findSurvivingRange` predicts the survivor of another shard's plan, and kept the former order. With a superseded log in a child, no plan would have created that child's lost descendant again.
- Its new check in the model could not fail. It was part of R4, but the model accepts a loss only inside the reachability schedule, which discards R4.

**Model.** The new property *accepted loss* runs the command for every set of two or more remaining servers, and requires the forced log to have the commits of their intact replicas.
On the first fix it failed in 9 walks within 25,000 states each. In five walks with unlimited faults it also failed on the final rule, because two recoveries had committed different entries
and a declared server had returned. No log has both, so the property excludes states whose intact replicas contradict each other. They are limit 1 of the fault model.

**Tests.** Each fails without its part of the fix.

| Package | Test |
|---|---|
| `internal/replication/replica` | `TestAcceptedLossKeepsTheCommitOfAnIntactMember`, `TestAcceptedLossKeepsTheCommitOfARemovedReplica` |
| `internal/replication/recovery` | `TestAcceptedLossPrefersARemovedReplicaOnlyForItsCommits`, and a new case of `TestAcceptedLossCreatesALostDescendantOnceFromItsNearestAncestor` |
| `test/recoverymodel` | `TestAcceptedLossIgnoresALogThatAForcedEntrySuperseded`, which replaces the known-bug test on the same 26 steps. The weakenings `compares_only_last_entries` and `ignores_commit_of_removed`. |
