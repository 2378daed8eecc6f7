# A spare that cannot join keeps its shards at two voters (open)

**Found by** seed 92004743 of `TestSeeds`, which still fails.

**Symptom.** After `declare-lost`, every shard committed, but none got a third voter, although a server was free.

**Cause.** The recovery chose an empty server that had not joined. Its `--join` had one running server and one that had died before it registered, so it waited, and said so:
the silent one may belong to another cluster. `planRepair` takes a member that the directory lacks for lost, and only repeats its removal, which would leave one voter.

**Not fixed.** Correcting that server's `--join` ends the wait. `planRepair` could add a voter before it removes the unregistered one, which was not tried.
The server itself would still wait, and the simulated operator corrects no `--join`.

**Test.** `TestKnownBugSpareThatCannotJoinKeepsShardsAtTwoVoters` in `internal/node`.
