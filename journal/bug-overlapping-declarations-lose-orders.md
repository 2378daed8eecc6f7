# Two declarations split the cluster

**Found by** an independent check of the documented limits, on real processes.

**How it showed.** One of two voters was erased. On one side of a partition, a command named the other voter and continued from a learner. On the
other side, a command named the erased one. Both exited with 0, and the two sides answered differently.

**Cause, fix and cost** are those of [declaring two voters](bug-declaring-two-voters-needs-no-accept-loss.md): the first command lacked both voters.

**Tests.** Commit ace911d had changed the model's accounting so that this schedule exceeded R1's limit. It is reverted. The counterexample
`declares_majority` has the 24 steps, which violate R1 under the former rules. It is written out, because a search of 5 million states does not reach that depth.

**What remains.** If each of two running voters is declared lost on the other's side, each command sees exactly one dead voter of two, which
R5 must recover. That is two declared disks, and the manual says to stop a node first.
