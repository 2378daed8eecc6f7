# A survivor with a deleted store loses its forced entry

Open. The shard waits, and `/readyz` names the remedy.

**Found by** seed 913083 of the simulation, on 9b4c6fe.

**Symptom.** One server's directory was deleted while it ran. A split's child then waited for good with "no intact replica has or can copy every commit",
although another voter had every order.

**Cause.** One voter had skipped the split, so the child needed a recovery. Its plan removed no replica that had files, so the survivor did not
[verify its store](bug-survivor-with-unnoticed-damage.md). The survivor was the server with the deleted directory. It wrote the forced entry to an open, deleted file,
announced the membership, failed to open its store, and exited. The third voter had restarted and not rejoined, so it could not show that nothing had followed that entry.

From there on, no rule can continue safely: an old copy that has acknowledged later commits looks the same (`TestRestartedVoterCannotShowThatAForcedEntryWasUnreplicated`).
The simulated operator accepts this loss only in seeds that damage several stores, so the seed failed. With that condition removed, `declare-lost --accept-loss`
continued from the third voter, and the checker found every confirmed order.

**Attempt.** If the survivor verifies its store in every recovery with a missing voter, the seed passes without an operator. That is not adopted.
It adds a read of the whole store to the outage after each lost disk, and a disk that fails just after the read leaves the same wait. The directed test
also still needs an operator then, because its skipped voter has restarted and counts as a second loss.

**Test.** `TestKnownBugSurvivorWithADeletedStoreLosesItsForcedEntry` requires the wait, and every commit after `--accept-loss`.
