# `--accept-loss` created a lost grandchild twice

**Found by** an independent check of the recovery commands, on real processes.

**Symptom.** A parent's survivor was from before its split, and its child's survivor from before the child's own split. No store of the grandchild remained.
One command created it from both. The two groups reported another history, which also stopped other shards on their servers.

**Cause.** `divideRange` took every descendant without a store for its own lost child, and both plans came from the same survey.

**Fix.** A plan skips a descendant within the committed range of a nearer shard's survivor. That shard's plan creates it, from newer rows.
The survivor is chosen as that plan would choose it: if only an older replica of the child has the range, the child would not create the grandchild, so the parent still does.

**Cost.** While the nearer shard's recovery waits, so does the descendant.

**Test.** `TestAcceptedLossCreatesALostDescendantOnceFromItsNearestAncestor` in `internal/recovery`, which fails without the fix.
