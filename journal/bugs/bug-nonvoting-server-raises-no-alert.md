# A server that never voted counted as healthy

**Found by** an independent test of the guards and the deployment (`nonvoting_server_raises_no_alert`).

**Symptom.** Every shard ran on two disks. No alert fired, and `status` named only the two healthy servers.

**Cause.** The gauge counted every voter whose node sent heartbeats, and no report or metric had the cause of a node's unreadiness.

**Fix.** A lagging voter on an unready node is not counted. `status` names that node with its code, and every code is a metric ([design](../conditions.md)).

**Cost.** None measured.

**Tests.** `TestVoterCountsOnlyWhileItStoresEntries`, `TestUnreadyNodeHasOneWarningWithItsCode`, `TestEachAlertFiresWithinASale`.
