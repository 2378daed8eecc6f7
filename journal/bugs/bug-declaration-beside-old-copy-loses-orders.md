# Declaring one voter beside an old copy lost orders

**Found by** an independent check of the documented limits, on real processes.

**How it showed.** One server lagged, a second died, and the third started on an old copy. `declare-lost` of the second exited with 0, and advised
erasing the only disk with 24 confirmed orders. They resolved as "aborted".

**Cause.** The plan trusts the logs of replicas that have not finished S15.

**No rule of the servers alone can fix it.** Take a second run in which all three lose power at the moment of the copy, and the second stays dead.
The two remaining disks, and so every answer to the command, are the same. No commit is missing there, and R5 requires the command to succeed.
Demanding `--accept-loss` in both runs would demand it after every power loss with a dead server, and would save no order. Only a process that saw the later commits can tell the runs apart.

**Fix.** The gateways are such processes.

- A leader's reply carries its applied index, and each router keeps the newest that answered a write. While it knows no leader of that shard, it reports the entry to the replicas, and R4 applies.
- That alone still let the metadata group and idle shards continue from the same disks, which the simulation showed as a divergence. A shard that lacks a
  reported commit now also stops every recovery whose quorum could rest on one of its voters' disks (`ErrOldCopy`).
- A reply also carries the entry from which its leader continued. A router drops the replies of a new leader that lacks its last write, and its gateway exits.
- The command says to keep the declared directory, since it can never show that disk to be redundant.

The first version also counted the commits of secondaries, which follow the answer and are repeated after a restart. A rollback that had lost no order
then stopped shards in 3 of 3 runs. Only the writes that an answer depends on count now.

**What remains.** If every gateway that saw the commits has restarted, they are lost without notice, by the argument above. A gateway that misses the first
leader after the loss may not notice it either, because later logs have grown past its entry.

**Cost.** After a deliberate rollback of all disks, a shard needs `--accept-loss` if a running gateway has confirmed later orders. 10 to 20 bytes and one map update for each reply message, which were not measured. No version gate is needed: older routers ignore that field of a leader's
reply, and an older server takes a report for a probe.

**Tests.** `TestGatewayReportsCommitsThatOnlyTheDeclaredDiskHas` in the simulation, which also requires every order once the declared disk is back,
`TestLastAcknowledgedWriteIsReportedWhileTheShardHasNoLeader` and `TestLeaderWithoutAnAcknowledgedWriteAnswersNothing`.
`TestKnownBugDeclarationBesideOldCopyLosesACommit` shows what remains.
