# The upgrade steps no longer named the commands that need the new binary

**Found by** an independent test of the upgrade (`refund_breaks_old_reconciliation`).

**Symptom.** After a refund or a release, the `audit` of an earlier release reported violations in a consistent cluster. The `backup` and `audit` of 09c3f79 failed, so a scheduled backup wrote nothing.

**Cause.** A cut of the changelog (8361c798) deleted the step that had fixed this once.

**Fix.** Step 6 names both effects.

**Cost.** None.

**Tests.** The script, which runs the earlier `audit` after a refund and reads the steps.
