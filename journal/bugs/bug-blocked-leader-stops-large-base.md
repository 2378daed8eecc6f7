# The metadata leader's blocked destination stops every large base

**Found by** an independent test of the backup's fixes.

**Symptom.** With only the leader's requests blocked, the other servers wrote all 4,200 objects of a base, and nobody its manifest.

**Cause.** Each poll carries its task, so a manifest of over 4,096 objects ran only on the coordinator. The progress was also saved and read only there.

**Fix.** Any metadata voter saves and reads the progress. The task of a large manifest names the saved progress, and carries only the rest.

**Test.** `TestLargeBaseFinishesWithoutTheLeadersDestination` in `test/sim`.
