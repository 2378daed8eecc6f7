# A copy that had run as a cluster of one server passed for the real history

**Found by** an independent check of the rule for sole voters. Release c7968569 has it too.

**Symptom.** A cluster of one server was copied, and the copy took an order. After the original had grown, its first server started on that copy, appended the leader's entries to the
forked log, and panicked. With a shorter exercise than the original's own term, nothing noticed the fork at all.

**Cause.** A sole voter skipped no terms, so the copy and the original both led the same term, and Raft took their different entries for the same.

**Fix.** A sole voter skips a random number of terms too, up to 2^12. Before its first promotion it elects itself again, 2^18 terms later.

**Failed.** The ordinary skip of a cold start. An old copy then outranked the grown group in routes, which `TestCopyFromThePeriodWithOneVoterStopsLeading` forbids. The skip at the growth
keeps the group above any copy that has not restarted at least 64 times.

**What remains.** Two histories of a shard draw the same term once in 4,096 times. Any other shard or the metadata group still shows the fork.

**Test.** `TestCopyThatHasRunAsASoleVoterHasDiverged` in `internal/replication/replica`. `TestCopyFromThePeriodWithOneVoterStopsLeading` required the copy's term to be below 10.
It now requires the term in which the copy leads to be below the group's, which is what that number stood for.

On real processes the server now reports `HISTORY_DIVERGED` and keeps running. The reproduction then restarts a second server, which waits for the diverged voter as documented, so it ends with a timeout.

**Cost.** The first growth of a group has one more election, and its promotion is repeated about 2 s later.
