# A muted voter's pre-votes kept an obsolete leader from stepping down

**Found by** seed 62003829 of `TestRandomFaults`, one of 10,000 new seeds. It was not reproduced on real processes.

**How it showed.** A shard with three running, connected voters committed nothing. One led in term 4, while the others had
committed in term 6. One of those had restarted and waited for the obsolete leader in S15. No commit was lost.

**Cause.** The leader had an uncommitted demotion of the third voter, so it sent that voter nothing (S26), and got no response with
the later term. The restarted voter ignores a leader from before its own commits (S28), and relies on that leader stepping down
when no quorum answers. But every Raft message counted as an answer, so the muted voter's pre-votes completed the quorum forever.

**Fix.** `countUnansweredHeartbeat` does not count a muted voter. `checkLiveness` still does, which only leaves the step-down to the former.

**Discarded attempt.** A leader stepped down if it had no quorum without the voters that reported later commits. That passed the
seed, but duplicated the existing check.

**Cost.** None. Such a leader could not commit.

**Test.** `TestObsoleteLeaderYieldsToRejoiningVoters`. Its case with a demotion fails without the fix. The other two are controls.
