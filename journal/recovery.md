# Recovery without stored declarations

## Problem

Release 71cff9e lost committed orders in five ways, all in code that had grown by patches (rejoin-handshake.md):

| Reproduction | Cause |
|---|---|
| An old disk brought back a declaration that had ended, and the last unit sold twice. | Declarations were stored, by address. |
| A commit rested on the leader and a removed voter. | Raft counts a voter until its removal *applies*, and the leader withheld entries only until it *committed*. |
| An old disk and an erased one completed an obsolete membership. | A new identity counted as a voter's answer. |
| A split's rows were left on one disk. | A snapshot or a removal discarded a follower's copy before the child had one. |
| A damaged log end and a damaged manifest lost an order. | A corrupt replica's readable log was never consulted. |

A group could also shrink to one voter, and the random test had been narrowed to take no disk copies of such groups.

## Design

The rules S14, S15, S26 and S27 (docs/recovery.md) came with a model check of one group. They left open where the code runs, splits,
the metadata group, and the wire format beside 71cff9e. Those decisions follow. None of the rejected options was built unless it says so.

**Decisions are functions of reported state**, in `internal/recovery`, so the model in `test/recoverymodel` calls the code that runs.
`declare-lost` and a server's own recovery share one driver. Its calls use the metadata channel, which any server answers without a
session or a quorum.

**A stop ends wherever Raft stops.** `stopRaft` clears the token, so a snapshot, a split's clone or a store failure voids a plan without
a rule for each. A stopped replica resumes by reloading its checkpoint. Resuming in place would be faster, but a split that was
interrupted between its steps would leave the machine ahead of or behind its store.

**A damaged log is copied into memory and written once.** Appending chunks as they arrive needs less memory, but a part of the newer log
can be older than the survivor's own, and that state was never checked.

**The commit travels in a new response.** Sending it as a second message would let the two be lost separately. The request cannot grow,
because 71cff9e refuses trailing bytes, but it echoes any sequence, so a high bit there asks for the new form.

**The forced term jumps by 2^20 when two voters are missing.** They may have elected leaders that no survey sees, and routes ignore a
leader with a lower term.

### Splits

| Option | Verdict |
|---|---|
| Split only when every voter has caught up | Placement already does. A follower can still fall behind between the check and the entry. |
| A follower with an unapplied split refuses snapshots and its removal | It cannot tell whether that entry committed, and would refuse forever. |
| List past splits in the membership | State records must stay readable by 71cff9e. |
| The parent's leader waits until its own replica of the child has committed | Chosen. It needs no replicated state: a leader has either applied the split, or passed it by a snapshot that waited. |

The wait alone deadlocks if the child needs a follower that needs the parent's snapshot. So that follower creates the child without a store.
This took four steps, each found by a test:

1. Any child replica announced itself to any absent member. A follower that was merely 800 ms behind then created the child and could be sent a whole
   snapshot that it did not need (`TestChildWaitsForLaggingParent`).
2. Only a parent's leader announced, and only while it withheld a snapshot. 5 of 1,000 seeds then needed an operator: a follower that skipped the
   split *later* was lost in the child with no disk fault, and one real fault made two.
3. The leader announced before every snapshot: 2 of 3,000 seeds. In both, the parent's replica was removed before it applied the split.
4. A removal announces too, and so does a child without a leader, also to a damaged parent. With longer faults added to the test, 6 of about 3,700 seeds
   still lose two voters before the last of those changes. No commit is lost, and one command ends the wait.

Seeds 543704 and 546708 of the cluster simulation then showed that no set of announcements is complete: a server that was down during the
removal, or whose old disk predates the split, hears none. The fault was in counting such a voter as a second lost disk.

| Option | Verdict |
|---|---|
| Any member of a child's first membership creates it without a store, and runs S15 | A server whose old disk has forgotten the child's tombstone would create it again for any later old disk. That is the counterexample `creates_lost_replica`, with a window as long as the parent's life. Not built. |
| More announcements | Each depends on a message that can be lost. |
| A voter of which its own disk has no record does not count toward the limit of one | Chosen. It has acknowledged nothing, or its disk is an old copy, which R1 already counts. Its server has joined, so the recovery surveys every server. |

Step 4 is deleted, and with it both simulated operators' permission to run `declare-lost` for two lost voters. Step 3 stays, because it
ends the deadlock without a recovery. The price: a child whose parent is damaged or removed has a lost voter where it used to get an empty one, so
a restart before that voter's demotion needs every server to answer (seed 610102, with a third server dead).

The model also showed that the parent's wait ended at the child's forced entry, which is on one disk. It now needs a leader's commit
(`TestForcedEntryDoesNotConfirmAChild`).

A later seed closed another cycle. One voter of the parent had an old disk, so the parent could not commit before that voter's snapshot. The snapshot
waited for the child, and the child for its third voter, which the parent had demoted. A learner gets no entry before that commit (S26), so the leader
never found that it needed a snapshot and announced nothing. Announcing before the snapshot's own S26 check, my first guess, changed nothing for that reason.
A leader whose snapshot waited for a child then announced it to such learners (`TestChildReachesAVoterThatItsParentHasDemoted`).

A further seed had the same cycle over three splits: only a great-grandparent's replica held the range, and each leader announces only its own children.
So that announcement is gone, and a child without a leader asks for its voter itself. Whichever replica holds the range creates it, and runs S15,
because an ancestor's floor says nothing about a later split (`TestGrandchildReachesAVoterThatSkippedBothSplits`).

### The metadata group

A recovery must survey every server in the directory if a member is damaged or the lost voter's server has rejoined. For the metadata group the directory is
always silent then, so a power loss and one corrupt metadata store would need an operator, where 71cff9e needed none.

| Option | Verdict |
|---|---|
| Wait for the operator | Safe, but a regression on a single fault. |
| Use the node list in the surviving replicas | An old disk's list lacks exactly the servers to which the group has moved. |
| Skip the wide survey if two intact voters answer and nothing is pending | An uncommitted removal on a disk that is later restored breaks it. |
| Keep a forced membership on the members' servers, and record the epoch at which an empty disk joins | Chosen. Some server of the obsolete membership then always knows better. recovery-model.md has its check. |

A server that starts on an empty disk joins as soon as the metadata group has recovered, and from then on every other group needs the wide survey. With the third of three servers
dead, that would leave them waiting. So one attempt covers all of a server's groups without a leader.

## Wrong guesses

- **"Without declarations, every leader is asked, so the check of a heartbeat's commit index can go."** One of about 3,700 seeds panicked in Raft. A leader sent a heartbeat to
  a restored disk, stepped down, and then responded without a match entry; the heartbeat arrived last. The model has no heartbeats. The old check tracked what each leader
  might believe. The new one has no state: it accepts only an index whose entry has the sender's term.
- **"A failed state machine stops Raft in a later task."** A checkpoint could stop it in the middle of the retry timer (1 of about 2,900 seeds).
- Stuck locks in the cluster simulation looked like a routing fault. Its injected splits and the planner had drawn the same shard IDs.

## What it removed

Stored declarations and their expiry, the survivor-of-two path and its fabricated append, the quorum of replaced identities, asking learners, the withholding of
entries from a leaving voter, placement's demotion, and the record of acknowledged entries. The messages that no peer sent are now built in `raft_node.go`, with a test each.

## A second fault before the promotion

`TestPauseLeaderWithGateway` failed once on a loaded machine. Its first pause lasted 5 s instead of the usual 2, so
the server was demoted. The test paused a second server 1.1 s after the first had resumed. Placement had promoted the
first in six shards by then, and not in four others, which stopped until the end of the test. No answer was wrong.

That is the stated price of S26: a shard stops if a second server fails between a demotion and the promotion. The
test meant one fault at a time, and took "orders commit" for the end of a fault. `forEachLeader` now requires that
every server is ready after each fault, which it did not check before. `TestRandomFaults` still overlaps faults.

Not tried: the leader could promote a returned voter itself, instead of waiting for a report to reach placement. That
would shorten the interval from about 1 s to a retry interval, but not remove it.

## Joining through a leader without a quorum

The independent check stopped a cluster for good in one of two runs: one server was dead and demoted, and a second came
back with an empty disk within 50 ms. The survivor still acted as the metadata leader and answered its first heartbeat,
so the empty server joined. A joined server means that the survivor may be an old copy, so S27 waited for the dead
server. The leader now confirms its quorum before the first reply to any process. Making the server join only after
its registration would be wrong: S27 relies on an unjoined server being absent from the directory.

The test for it, now `TestQuickDiskReplacementBesideDeadServerAwaitsADeclaration`, then found a second cause. An idle leader
checked its quorum only when an address became silent. A new identity that appeared within the failure timeout never
caused that, so the leader stayed, with `/readyz` at 200, and its shard missed the recovery. A new process now causes the check.

## Accepting a loss

`--accept-loss` compared only voters, as a plan without a loss must: a voter that resumes does not ask a learner. So it continued from entry 4/216
although a learner had committed 4/229. A plan that loses commits keeps no other replica anyway, and now takes the newest log of any member.

A survivor that had heard of a split, but lacked its entry, gave up the child's range and deleted those rows, even if they were the last copy.
The range then had no shard. A test had recorded that as the expected result.

| Option | Verdict |
|---|---|
| The parent always takes the range back | It would overlap a child that survives. |
| It does so if the child has no store | Neither the directory nor a replica without a store ever forgets a shard, so `declare-lost` would fail on that child forever. |
| Append the lost split entry again | The child would have its former members, whose real logs conflict with it if a declared server returns. |
| A forced entry that also creates the child, with the forced members and a higher epoch | Chosen for a child that anybody knows. Otherwise the parent keeps the range. |

The plan needs the range that the log really has, which is now reported. It also needs the directory, and the servers that could hold the child.
If the survivor's own server has a tombstone or a damaged replica of the child, the child is not created again, and says that it has no intact store.

## A command that made things worse

Seeds 542752 and 548330: one server was dead and not yet demoted, and another's disk stalled for 11 s, so the group had no leader. `declare-lost` stopped the two
live voters, could not confirm the stalled one's stop, and reached its timeout. Without the command the group would have resumed after the stall. Now both voters ran
S15, and waited for the dead one.

| Option | Verdict |
|---|---|
| The simulated operator repeats the command | It hides that a failed command leaves a group worse than it found it. |
| The command outlasts its timeout while replicas are stopped | Unbounded for a disk that stays stalled, and no help if the command is killed. |
| Sync in the first survey, so that a stalled server is not stopped | The stall can begin just after it. |
| A stopped replica that had rejoined does not wait for the one missing voter | Chosen. It has forgotten nothing, and only needs to know that no survivor relies on its stop. With one missing voter, the survivor is among the voters that it still asks. |

A replica that had not rejoined gets no such excuse: `excuses_before_rejoining` loses a commit in 11 steps.

## Voters that were never created

- Seed 546271 waited without a reason. Two replicas were damaged, and the third disk was a copy from before its first replica. A server learned of such a member only
  from a rejoin request, which damaged replicas do not send. The model had always let them. A survey that finds a member not ready now sends it the membership.
- Seeds 543704, 546708 and 700200 needed an operator after one disk fault, because another server had skipped a split, and so two voters were lost. A voter of which its own
  disk has no record no longer counts. That was too wide. The independent check erased one disk, restored a copy from before its replicas on a second, and let the
  third lag: the groups continued by themselves and lost acknowledged orders, where S27 waits. The exemption now covers only a split child's first
  voters, which the repair of two damaged parents needs. For those, two faulty disks still continue from the third, as they do beside any later copy.

## Cost to an order

`bench/run.sh --binary ./jorvik -- --workload zipf --rate 300000 --duration 40s`, alternately, on a 32-vCPU AMD EPYC virtual
machine whose host was busy. p99 follows the time that the virtual CPUs waited for the host, so only the last pair compares latency.

| Commit | CPU µs per order | Bytes written per order | p99 ms | Wait for the host, s |
|---|---|---|---|---|
| 71cff9e | 71.3, 72.8, 77.7 | 1,465, 1,475, 1,496 | 73.7, 47.9, 35.1 | 174, 142, 25 |
| 29a1f19 | 66.4, 73.7, 78.6 | 1,463, 1,478, 1,502 | 169.0, 68.6, 32.1 | 326, 122, 9 |

## A skipped split that no survivor knows of

Replica seeds 730194, 738033 and 739624 of 22e5650 waited for an operator after one disk fault. In each, a split's child had a voter that was away
from the split until its parent's replica was removed, and another voter's disk then failed. The surviving members had joined later, so none knew the
child's first voters, and both absent voters counted as lost.

| Option | Verdict |
|---|---|
| The test's operator runs `declare-lost` (9d01526, reverted) | It changed the test to fit the system, and one disk fault still stopped a shard. |
| Exempt every absent voter | It lost commits after two disk faults, where S27 waits (above). |
| Replicate the first voters | State records must stay readable by 71cff9e. Not built. |
| Ask only the absent voter's own disk (bba9635) | A registration already has the range at creation, and a tombstone now keeps it, also for the tombstones that it replaces. It passed 30,000 seeds and the model, but an independent check found the two regressions below. |
| Ask a member that the split created, and the disk if none is left | Chosen. The member's answer is exact, and the disk's lasts as long as the voter. |

A disk cannot tell a voter from a learner at a split that it never saw. So an old copy of a learner that the child had promoted was exempt, and
an erased disk beside it lost a commit where S27 waits. A tombstone of 71cff9e has no range, so one disk fault beside it needed an operator. Both cases
remain once every other first member has left. The first needs two faulty disks, which is outside R1, and `declare-lost` ends the second without loss.

The model had missed the seeds' fault, because it let every member know the first voters. Now only those that the split created do.

## Declaring a former member again

In seed 997125 of 81a1162 the operator named a dead server beside one that it had declared earlier, and that the directory had since dropped. The command
refused both, saying that no server knew the earlier address, while it listed that address as silent. A lost replica's obsolete membership still had it. Such an
address is now accepted, and names no identity. One that nothing lists is still refused, as a typing error.
