# No command recovered a shard whose only store was that of a removed replica

**Found by** seed 81001891 of the simulation.

**Symptom.** Two stores of a shard are corrupt. The third replica forces a membership, and its disk is erased before the spare exists. One damaged replica
has its tombstone. The other loses its own in a power loss, and its store is then repaired, so it has every commit. The shard said "more than one voter is lost",
and the command that this names ended with "no replica has an intact store", even with `--accept-loss`. Only the erased disk brought the shard back.

**Cause.** A recovery considered only the replicas of the newest membership, which the tombstone reports. 203dff5 does the same.

**Fix.** If no member has a log or a split's rows, the damaged and repaired replicas that the membership has removed take part in a plan that accepts a loss.
The shard reports that no intact replica has every commit. Its remedies are the survivor's disk and `--accept-loss`, and both work.
A forced entry now also takes a term above that of the known membership's entry, which its log may lack.

The wait for the operator is necessary, as for [any forced entry without a second copy](bug-unreplicated-forced-entry-needs-accept-loss.md): the removed
replica's disk may be a copy from before the spare on that server acknowledged commits.

**Limit.** A replica that has recorded its removal has retired its store, and cannot be the survivor. If all have, only the survivor's disk or a backup helps.

**Cost.** None.

**Tests.** `TestAcceptedLossContinuesFromARemovedReplica`, `TestRemovedSurvivorSupersedesTheLostEntry`, `TestRemovedReplicaDoesNotReplaceADamagedMember`,
and the model's `TestCommandContinuesFromARemovedReplica`.
