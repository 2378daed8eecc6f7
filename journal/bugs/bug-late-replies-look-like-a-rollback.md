# Late replies of a deposed leader looked like a rollback

**Found by** a review of the [checks for a rollback](bug-gateway-hangs-after-rollback-of-all-disks.md). It was reproduced in the router's test.

**Symptom.** A gateway exited and reported lost orders, although none was lost. That needed a link with a backlog of over 5 s from a shard's former leader,
a directory that named that leader for as long, and no call for the shard after its new leader had answered.

**Cause.** The router counted replies of an older term until one of the newest term arrived. An idle shard's leader is not asked, so it sends none.

**Fix.** Each reply that counts sends a probe to the shard's other replicas. A leader of the newer term answers it, which resets the count.

**Failed.** Counting a reply only after a probe. Idle shards get none, so an independent check saw a real rollback of half of the servers reported in 1 of 19 runs instead of 16.

**What remained.** The false report was still possible if, in addition, the new leader answers once and then no leader among the replicas in the directory answers for 5 s.
An independent check showed that on real processes in 2 of 5 runs, with replies 8 s late (`TestKnownBugLateRepliesDuringAPartitionLookLikeARollback`). 838b2c3 has no such check.
A probe has no ID, so a reply does not show whether its request followed the newer election. Adding one changes the protocol, and was not tried. The check stays, because without it a gateway stays ready after a real rollback.

**Second fix.** A command has an ID, so the protocol needed no change. After the 5 s the router sends that leader `OpGetStatistics`, with the highest known term in its ID, and reports only an
answer to it in an earlier term. A quorum confirms a leader after a command has arrived (S5), so no delay can produce that answer. It costs a real rollback's report one round trip.
The known bug's test is now `TestLateRepliesDuringAPartitionAreNoRollback`. In the two tests of a real rollback, the mock leader now answers that command, as a real one does.

The review found no ordinary fault that triggers the other checks:

| Check | Why it needs a lost commit |
|---|---|
| A new leader's log ends before an acknowledged entry | A leader stops serving before it applies another term's entry, and starts once its whole log has applied. The router's term for a shard never falls, so a late reply is not checked. |
| The metadata history lacks a served term | The term is that of a committed entry. A history has no gap after its start, and earlier terms are not judged. |
| The directory's version falls within a term | The version is replicated. One fetch runs at a time, and goes to a leader of at least the cached term. |
| A metadata leader of a superseded term confirms itself | The request follows the newer election, and a replica changes its term and its leader together. |

**Cost.** Up to ten probes a second for each other replica, while replies of an older term arrive.

**Test.** `TestOlderTermOnAnIdleShardIsARollbackUnlessANewerLeaderAnswers` in `internal/router`.
