# A restarted child without a leader blocked its parent's snapshots and changes

**Found by** a simulation of a [disk that returns after an accepted loss](bug-returned-disk-disputed-after-accepted-loss.md), and repeated in a directed test.

**Symptom.** While a shard had no leader after a restart, the shard from which it was once split could not add, remove or rebuild a replica.

**Cause.** A parent waits until a leader of the child has committed. A forced membership does not show that, and without a leader `hasReplicatedCommit` took every command at the end of the log for one.

**Fix.** It looks for a normal entry in the last commit's term. A leader's term begins with one, and a forced term has none.

**Cost.** None.

**Test.** `TestChildWhoseLastCommitIsAMembershipChangeDoesNotBlockItsParent`. `TestForcedEntryDoesNotConfirmAChild` still covers the forced entry.
