# Two concurrent decommissions passed the check that three nodes remain

**Found by** an independent check of membership changes.

**Symptom.** Two of four servers were decommissioned at the same time. Both requests were accepted, and neither command ended.

**Cause.** The leader counted the active nodes in its applied state, which lacks a decommission until its entry commits.

**Fix.** The leader also leaves out the nodes whose decommission it has proposed. A new leader has applied all earlier
entries before it answers. A pending `--cancel` or registration only adds nodes, so ignoring those is safe.

**Rejected.** Checking when the entry applies: servers of two releases would then apply it differently.

**Cost.** None.

**Test.** `TestConcurrentDecommissionsLeaveThreeNodes` in `internal/node`.
