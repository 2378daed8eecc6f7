# A replaced disk that returns can be the survivor

**Problem.** Both followers of a shard had an unnoticed corrupt block, and the leader's disk was replaced. The followers removed its replica, and found their damage
when they sent the snapshot. `status` advised bringing back a disk that has the shard. That disk's replica learned of its removal and kept its files, but no recovery used it,
not even with `--accept-loss`. `status` also advised declaring the two running followers lost, because the new learner waited for them in S15.

| Option | Result |
|---|---|
| Use the disk only with `--accept-loss` | Gives up commits that the damaged logs still have, and restarts the cluster under a new ID. It remains for truncated logs. |
| Send the removed store to a damaged member, which then counts as repaired | Needs a snapshot without a leader. It also fails if the store's checkpoint precedes the damaged log, although the removed replica's own log closes that gap. |
| The removed replica copies a damaged log, and forces a membership that lists it again | Chosen. It reuses S27. |

The copied log contains the survivor's own removal. So the registration records the epoch of the forced membership, in the same write, and no earlier membership removes the replica.
Without that, a restart between the two entries would delete the only store.

S27 excludes a second plan because every member must ask the survivor, and nobody asks a removed replica. The model has a counterexample for each of the two rules that this needs:

- `never_stops_removed_stores`: the damaged stores read again, and a second plan continues from one of them beside the first.
- `ignores_named_removed_store`: the removed replica has forced its membership, and is declared lost while it runs.

## Tests

`RemovedReplicaDoesNotReplaceADamagedMember` required the old refusal, even with `--accept-loss`. `RemovedReplicaSurvivesOnlyWithEveryCommit` and
`MemberWithAStorePrecedesARemovedReplica` replace it.

`ReturnedDiskKeepsEveryWriteThroughRandomRestarts` restarts or isolates a node just after each step of the recovery. Seeds 1 to 1,000 pass.

**Not covered.** If the shard still has a leader when the disk returns, its replica is deleted as before, even if that leader's store has unnoticed damage.
