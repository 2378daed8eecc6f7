# A running decommissioned or empty server of 71cff9e blocked `check-stop` and `declare-lost`

**Found by** an independent check of the operator's tools, on real processes.

**Symptom.** Every server with replicas was upgraded. Both commands refused, named the old server, and asked for its upgrade.

**Cause.** That release answers no survey, so a command cannot learn that it has no replica.

**Fix.** The refusal stays, since the directory may be unavailable or older than the server's replicas. It now also names the other step, stopping that server.
On real processes, either step let both commands run, for a decommissioned and for an empty server.

**Cost.** None.

**Test.** `TestDecommissionedReleasedServerBlocksNodeCommandsOnlyWhileItRuns` in `test/fault`.
