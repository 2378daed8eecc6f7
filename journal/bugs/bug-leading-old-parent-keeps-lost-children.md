# `--accept-loss` did not create the lost children of a parent that had a leader

**Found by** an independent check of the recovery commands.

**Symptom.** All three voters of a parent ran on copies from before its split, and the directory listed the child. The copies elected a leader.
The child had no store, and every command advised a backup, although the parent had its rows.

**Cause.** Only the parent's plan creates a child again, and a shard with a leader had no plan.

**Fix.** For an operator, a leader whose range has a listed child counts as none. The directory is read before the survey, and a confirmed leader has applied every committed split,
so no intact group looks like that. The command asks for `--accept-loss`, and then stops the voters. Such a stop accepts a log that has grown within its term, or a busy parent would never stop.

**Cost.** `declare-lost` without `--accept-loss` exits with 1 beside such a parent, also if the child is intact.

**Test.** `TestAcceptedLossCreatesTheChildOfALeadingOldParentAgain` in `internal/replica`, which fails without the fix.
