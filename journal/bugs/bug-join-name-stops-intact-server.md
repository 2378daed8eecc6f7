# One foreign address of a name stopped an intact server

**Found by** an independent check of the fixes to cluster identity and histories.

**Symptom.** The first of a name's five addresses had joined another cluster. An intact server exited at its restart with "wrong cluster".

**Cause.** `verifyCluster` took the name for one seed, so the first server that answered was a majority.

**Fix.** It repeats the comparison once the name is resolved, with each address except the server's own.

**Cost.** One more round trip before such an exit.

**Test.** `TestServerComparesItsClusterWithEveryAddressOfAName` in `internal/node`.
