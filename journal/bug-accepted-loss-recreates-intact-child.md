# `--accept-loss` created an intact child again

**Found by** an independent check of the [recovery from a removed replica](bug-removed-replica-cannot-survive.md), which added a way to reach it. The faulty code is in 838b2c3 too.

**Symptom.** A parent had lost its three disks, and continued from a replica from before its split. The command said that the child had no store left, although
that had two intact voters and a leader. It forced a second group of the child from the old rows, and the intact one stopped with another history.

**Cause.** The second survey covered only the shards without a leader. The child was in the directory but in no report, so it counted as lost.

**Fix.** With `--accept-loss`, the second survey covers every shard.

**Cost.** A larger survey in that command.

**Test.** `TestAcceptedLossOfAParentKeepsItsIntactChild` in `internal/recovery`, which fails without the fix.
