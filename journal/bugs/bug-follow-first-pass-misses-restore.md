# A watch in its first pass did not notice a restore

**Found by** an independent check of backup and restore.

**Symptom.** `export orders --follow` continued on a restored copy without an error. Orders went from captured back to held.

**Cause.** Until the first pass ends, the cursor is 0, which every cluster accepts.

**Fix.** [A client stays with one cluster](bug-foreign-gateway-halves-backup.md), and its watch ends with `OUT_OF_RANGE` if only
another remains.

**Rejected.** A small cursor of the cluster's own during the first pass. Consumers take a cursor above 0 to mean that they have
every order.

**Cost.** A consumer that restarts with the stored cursor 0 must begin with an empty copy, as `docs/changes.md` now says.

**Tests.** `TestClientDoesNotContinueOnAReplacedCluster`.
