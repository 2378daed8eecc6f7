# `--accept-loss` created an intact child again

**Found by** an independent check of the [recovery from a removed replica](bug-removed-replica-cannot-survive.md), which added a way to reach it. The faulty code is in 838b2c3 too.

**Symptom.** A parent had lost its three disks, and continued from a replica from before its split. The command said that the child had no store left, although
that had two intact voters and a leader. It forced a second group of the child from the old rows, and the intact one stopped with another history.

**Cause.** The second survey covered only the shards without a leader. The child was in the directory but in no report, so it counted as lost.

**Fix.** With `--accept-loss`, the second survey covers every shard.

**Cost.** A larger survey in that command.

**Test.** `TestAcceptedLossOfAParentKeepsItsIntactChild` in `internal/recovery`, which fails without the fix.

## The child's store is on a silent server

**Found by** a second reading of that fix, and shown on simulated servers. An independent check then showed a second form on real processes.

**Symptom.** Two voters were declared lost, and the third was from before the split. The child's only store was on a learner that was down, and that the command did not name.
The command created the child again from the parent's old rows, without its later commits.
In the second form the same command had also rolled the directory back, so nothing listed the children. The parents took their keys back, and 60 of 60 orders were gone.

**Cause.** Only the child's voters had to answer before it counted as lost, and no further server for a child that nothing listed.

**Fix.** Every server of the directory must answer or be named before any shard but the metadata group gives up commits. So must a lost child's learners and pending members.
The metadata group awaits every address that the survey has asked.
A first attempt required that only for a known child, which left the second form. A second exempted the metadata group, which stopped with another history when the server returned.

**Cost.** A command that accepts a loss must name every dead server.

**Limit.** The metadata group does not await a server that no membership and no empty server's `--join` lists.

**Test.** `TestAcceptedLossCreatesNoChildAgainWhileAServerIsSilent` in `internal/replica`, which fails without the fix.
`TestAcceptedLossOfTheDirectoryAwaitsEveryServerThatIsNotNamed` in `internal/recovery` covers the metadata group.
