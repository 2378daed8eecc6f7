# A spare that could not join kept its shards at two voters

**Found by** seed 92004743 of `TestSeeds`.

**Symptom.** After `declare-lost`, every shard committed, but none got a third voter, although a server was free.

**Cause.** The recovery chose an empty server that had not joined. Its `--join` had one running server and one that had died before it registered, so it waited, and said so:
the silent one may belong to another cluster. `planRepair` took a member that the directory lacks for lost, and only repeated its removal, which would leave one voter.

**Fix.** Placement keeps a voter that the directory lacks until the shard has enough other voters, and then removes it. It still removes it first if the leader reports it lost,
if it lags and is one of three or more voters, or if another disk runs at its address.

That alone failed after a restart of the survivor: the spare won an election, and a server that has not joined reports no leadership, so placement skipped the shard.
Such a server now hands over each leadership after a second.

The server itself still waits, as it must. The simulated operator follows its message and corrects its `--join`, but only after every shard has three voters and if the directory lacks the silent address, so the seed fails without the fix.

**Cost.** If all voters of a shard are on servers that have not joined, its leader changes once a second.

**Test.** `TestSpareThatCannotJoinStaysAVoterUntilItIsReplaced` in `internal/node`, which fails without either part. `TestUnregisteredVoterIsRemovedFirstOnlyIfItDoesNotWork` in `internal/meta/placement`.

**The first fix was incomplete.** An independent check saw 6 to 10 of 14 groups drop the running spare within 45 s, because one report of lag made it count as lost.
Lag now counts only at cluster version 1, since later leaders demote a silent voter themselves. The lagging case of `TestUnregisteredVoterIsRemovedFirstOnlyIfItDoesNotWork` is now two cases.
