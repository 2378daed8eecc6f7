# A lost child did not use its parent's rows

**Found by** the long model run. Commit 9ad6da0 then narrowed the model's R5, and an independent review objected.

**Symptom.** A server has a replica of a split's child, while its replica of the parent has yet to apply the split. That child becomes
unusable, and the child's other disks are lost. The split then discarded the last copy of the rows, and no command brought the range back.

A second form needs no split entry in the parent's log. `--accept-loss` created the child again under the survivor's replica ID. If the server had
a lost replica or a tombstone with that ID, it skipped the creation, and discarded the rows too.

**Cause.** A split gives no store to a lost replica, which may have acknowledged entries.

**Fix.** The split clones the rows into a directory beside the lost replica, whose store and log stay as they are. If no member has a store,
`--accept-loss` marks that replica's log as incomplete, retires its store and installs the rows. The next round continues from there as from any incomplete replica.
The rows are deleted with the replica, or once it runs under a leader.

In the second form the survivor gets a new replica ID in the child, and the lost replica is removed first. Its files are retired.

| Rejected option | Why |
|---|---|
| The split resets the lost replica | It destroys, with no operator, a log that may be repairable and has later commits. |
| The parent postpones the split | It cannot campaign meanwhile, so one damaged child could stop the parent's range too. |

**Cost.** One more directory of hard links, for as long as the lost replica exists. Its rows lack the child's commits, unless its log still starts at the split.

**Tests.** The model's R5 is strict again, and `drops_split_rows` has the steps that violated it. In `internal/replica`:
`TestLostChildContinuesFromTheRowsOfItsSplit`, `TestSplitRowsAreDeletedWithTheLostReplica` and `TestAcceptedLossOfASplitReplacesAUsedReplicaID`.
