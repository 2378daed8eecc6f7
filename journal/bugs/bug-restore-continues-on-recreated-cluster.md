# A restore opened a recreated cluster with half the rows

**Found by** an independent check of backup and restore.

**Symptom.** The target was erased and initialized again while `restore` retried. The command sent the remaining batches, opened
the cluster and exited with 0.

**Cause.** Any `Restore` call may claim an empty cluster, and none named the cluster that had received the earlier ones.

**Fix.** [A client stays with one cluster](bug-foreign-gateway-halves-backup.md), so `finish` reaches only the cluster that has
acknowledged every batch. Before `finish`, the command also compares the cluster ID again, for released gateways, and the rows
that it sent with those that it verified.

**Rejected.** Counting the rows at `finish`: one call cannot scan terabytes.

**Cost.** Two `GetStatus` calls. A caller of the plain API must send the header itself.

**Tests.** `TestClientDoesNotContinueOnAReplacedCluster`.
