# A stopped cluster took over the commits of its copy

**Found by** an independent check of the fixes to cluster identity and histories.

**Symptom.** A cluster was stopped and copied, and the copy ran a recovery exercise. The cluster then started with one server on the copy's directory,
and served the exercise's orders as its own.

**Cause.** The copy's history continues the others'. The three disks equal those of a cluster in which one voter is an old copy and another has lagged since
before a restart, so no rule can choose the right history. S15 chose the longer one.

**Fix.** Both cases wait ([S28](../../internal/replication/README.md#confirming-peers)). Two disks sync every commit (R2), so a commit that no other member has shows a faulty disk or a copy. A copy
always begins with a cold start, and the size of the term skip now marks that. A restarted replica stays in S15 until another member has an entry from the term of its last cold start on. While all
other voters respond without one, it counts as disputed, so they drop what it has reported, and its server's other shards wait too.

**Attempts that failed.**

- Every skip counted, also that of one restarted voter. 4 of 600 seeds of `TestRandomFaults` then needed an operator for one old disk. With cold starts alone, 6 of 2,100 do.
- A copy that had replaced a disk listed a voter that the cluster lacks, and the automatic recovery forced the copy's history. It now refuses if the missing voter's server shows an
  earlier state. An empty or corrupt disk still recovers by itself, which is how the wait ends.
- The recovery's announcement of a copy's split left children without stores on the other servers. A disputed replica announces none.

**What remains, and why no fix exists.** Two of a shard's three servers start on the copy. Run A is that. In run B the cluster itself restarted and committed, and the third server
missed the first election or is an old copy. All disks and messages are equal, and B has an intact majority, which must serve. The same holds for one server
on the copy beside an erased disk and a third that has missed every commit since: that is a replaced disk beside a lagging voter, and the only way to end the wait above.

**Cost.** An old copy needs an operator if every other member but one has missed all commits since a restart of all voters, and that one restarts too. One byte of evidence.

**Tests.** `internal/replica/witness_test.go`, with `TestKnownBugTwoServersOnACopyOverruleTheStoppedThird` for what remains. The operators of `TestRandomFaults` and `test/sim` erase the
old copy once a replica reports this wait, and every commit is still required. `test/recoverymodel` has no term skips, so the rule never applies there. It only delays S15 and
refuses plans, which the model's schedules already allow.
