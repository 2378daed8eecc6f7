# `check-stop` did not know a voter that had not joined

**Found by** an independent reading of the code, and reproduced in a simulated test.

**Symptom.** For a server that a recovery had made a voter before it could join, `check-stop` said that the cluster has no node at that address,
and named no shard. A check of that server's zone left its shards out, and so could exit with 0 although they needed it.

**Cause.** The address and the zone were looked up only among the registered nodes.

**Fix.** The address of any member is accepted. The zone of a server that has not joined is unknown, so a check of any zone includes its shards, and fails.
The first fix relied on that server being unready, and an independent check showed that it can join during the check.

**Cost.** No zone passes the check until that server has joined or has been replaced.

**Tests.** `TestCheckStopCountsAVoterThatHasNotJoined` in `internal/node`, and `TestListStopObstacles` in `internal/meta`.
