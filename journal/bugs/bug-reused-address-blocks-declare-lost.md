# A former node's address in another cluster disabled `declare-lost`, `check-stop` and `init`

**Found by** an independent check of membership changes.

**Symptom.** A decommissioned and erased server was used in another cluster at the same address. All three commands
then failed with "wrong cluster", so an outage that needed `declare-lost` could not be ended.

**Cause.** The metadata group names every node that it ever had. The survey probed them all, and failed if any two
answers had different clusters.

**Fix.** A probe carries the cluster of the server that named the address. Another cluster's server refuses it, so the
address counts as silent, as it was before its reuse, and the survey does not continue into that cluster. Two clusters
among the command's own seeds are still an error.

**Cost.** None.

**Test.** `TestCommandsIgnoreAnotherClusterAtAFormerNodesAddress` in `internal/node`.
