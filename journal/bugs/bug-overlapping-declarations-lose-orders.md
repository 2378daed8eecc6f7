# Two declarations split the cluster

**Found by** an independent check of the documented limits, on real processes.

**How it showed.** One of two voters was erased. On one side of a partition, a command named the other voter and continued from a learner. On the
other side, a command named the erased one. Both exited with 0, and the two sides answered differently.

**Cause, fix and cost** are those of [declaring two voters](bug-declaring-two-voters-needs-no-accept-loss.md): the first command lacked both voters.

**Tests.** Commit ace911d had changed the model's accounting so that this schedule exceeded R1's limit. It is reverted. The counterexample
`declares_majority` has the 24 steps, which violate R1 under the former rules. It is written out, because a search of 5 million states does not reach that depth.

## Each of two running voters is declared lost

Each command sees one dead voter of two, and forces a membership with a spare from its side of a partition.

**Fixed for every shard but the metadata group.** On nine real servers, a command beside two of them forced 12 shards that the majority's command forced too.
A declaration of half of a shard's voters now needs the metadata group's leader. A partition leaves that on one side.
The cost is one more round of the command if it must recover the metadata group first. The test is `TestDeclarationOfHalfTheVotersNeedsTheMetadataLeader`.

**No fix is possible if the metadata group itself is split in half,** or if both commands reach its leader but only one of the two voters each.

1. B is dead, and an operator beside A declares it. R5 requires that A commits again.
2. The same, with A and B exchanged.
3. A partition separates A and B, and both operators act. Each side gets the same messages as in its own run above, so both commit.

`TestDeclarationCannotTellADeadVoterFromOneThatHasDeclaredItLost` compares the surveys of the first and the third run.

**Attempt: ask for `--accept-loss`** unless a majority of the members, learners included, answers. It stopped the model's counterexample. But it also refused the first run,
in which nothing is lost: on real processes, a cluster with one erased voter and a silent learner stayed down after the documented command.
Both operators would then add the flag, with the same split as before. It was discarded.

**What limits the damage.** On five real servers, both halves reported [another history](../../internal/replication/README.md#two-histories-s28) within 25 s of the partition's end, and stopped serving. No file was deleted.
`TestKnownBugMutualDeclarationsSplitAGroup` shows the split.
