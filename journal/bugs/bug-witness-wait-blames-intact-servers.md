# Beside one old copy, `/readyz` said that two intact servers contradict each other

**Found by** an independent check with random faults on real processes.

**Symptom.** During the documented wait for a witness, most servers named two intact ones, and with four servers none named the old copy. An operator who erased the first
server in that message lost 80 of 100 confirmed orders. One server logged a dropped membership 27,500 times in 90 s.

**Cause.** A survey said only that a replica is disputed. The plan gave that the text of a real divergence, between whichever two servers it had compared. The remedy was that of two histories.

**Fix.** A disputed replica reports the shard and the error that cause the dispute, and every server's `/readyz` and log repeat them. A divergence in another shard names that shard.
A missing witness has its own remedy, which says that the server with the commits may hold their only copy. A dropped membership is logged once.

**Cost.** None.

**Tests.** `TestEveryServerNamesTheVoterThatIsNoWitness` in `internal/replica`, which fails without the fix, and `TestWaitForAnotherShardSaysSo` in `internal/recovery`.

**What remains.** The wait itself, also in the disputed server's other shards that have a lagging voter (`TestKnownBugOldCopyBesideALaggingServerNeedsAnOperator`).
The disks are those of a cluster in which that server runs on a copy that has run. Sparing the shards in which it has a witness was considered and not built: with a second server on the copy,
the missing witness elsewhere is all that protects them.
