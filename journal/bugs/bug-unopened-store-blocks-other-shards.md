# One store that did not open kept other shards from rejoining

**Found by** an independent check that read the code of the [disputes](bug-idle-shard-takes-commits-of-copy.md), and reproduced in the replica simulation.

**Symptom.** After a restart of all servers, one could not open one store, with an error that is no damage. Each other shard in which that server had missed a term stayed without a leader.

**Cause.** A restarted server shares later terms with a peer only once it has heard from that peer in every shard. A replica without an open store sent nothing.

**Fix.** A replica whose store has failed to open answers a rejoin request by asking for the membership. That counts as no response in its own shard, which still waits.

**Cost.** That replica compares histories by its Raft log alone, as a corrupt one does.

**Test.** `TestStoreThatDoesNotOpenBlocksNoOtherShard` in `internal/replica`, which fails without the fix.
