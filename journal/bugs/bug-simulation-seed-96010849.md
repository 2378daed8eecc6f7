# The simulated operator did not take an old Raft log for an old copy

**Found by** seed 96010849 of `TestSeeds`, on commits bac90b4 and 6d7d106.

**Symptom.** Two shards with two voters had no leader, and reported that a server runs on an old copy and needs a new directory. The operator did nothing.

**Cause.** One server's log directory had been replaced by its own copy from before a restart of all voters, and the other server had restarted. Those shards had no later checkpoint,
so their replicas were exactly old copies. That is the documented wait for a [witness](../../internal/replication/README.md#confirming-peers), which the servers cannot end: the other server could be a copy that has run.
The simulation recorded an old copy only if the whole data directory was replaced.

**Fix.** It also records one if the whole log, or a directory that contains it, returns from the same server's past. The operator then follows the message. The servers are unchanged, and every commit is still required.

**Cost.** None.

**Test.** Only the seed, which passes with the change on 6d7d106.
