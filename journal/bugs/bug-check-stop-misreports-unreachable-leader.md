# `check-stop` reported "no leader" for a server with an expired certificate

**Found by** an independent check of a secured cluster.

**Symptom.** The server kept its connections and its leaderships, and `status` showed them. `check-stop` refused its restart with "no leader".

**Cause.** The command needs a new connection to each leader, and took an unreachable leader for none.

**Fix.** It says that no server that answers is the leader. The refusal stays, because exit status 0 promises a just-confirmed leader for every group.
The manual says how to renew expired certificates. Its first version restarted the servers one at a time, and an independent check showed that the first then waits for the others.

**Cost.** None.

**Test.** `TestListStopObstacles` in `internal/meta`.
