# Simulating the whole cluster

## Problem

Most safety rules exist for orderings that real processes rarely produce: a prewrite that arrives after its
own rollback, a power loss between two directory operations, a deposed leader that one gateway still
reaches. SIGKILL also keeps unsynced writes, so it cannot test an fsync.

## Decisions

The alternatives here were not built.

- **The production code runs, not a model.** Every core package takes its clock, randomness, network and
  disk from `loop`. The price is that it may not use goroutines or map order;
  `TestSeedReplaysIdentically` compares a hash of every event and message of two runs.
- **The checker is exact.** Each commit has a timestamp, so it replays them and compares every answer,
  where a linearizability search would have to guess the order.
- **Each seed omits some faults and calls, and favors others.** A burst of calls precedes each fault, so
  that the fault finds transactions at every step.
- **The disk is our own.** Pebble's crashable file system depends on map order. Sharing pages between
  copies of a disk took ten parallel seeds from 7 GB to 1.2 GB.
- **Rare paths are counted, and required.** A fault mix that stops reaching one fails the test.

## Runs

`go test ./test/sim -v -timeout 0 -run TestSeeds -seed FIRST -seeds 10000`, on a shared 32-vCPU virtual
machine. 10,000 seeds took 380 to 660 s on 12 cores. The code changed between the rows.

| Seeds | Result |
|---|---|
| 1 to 10,000 | 2 failed, both through an error in the checker (1 below) |
| 10,001 to 20,000, with splits and moves as faults | All passed |
| 1 to 1,500, with slow disks | 1 failed (2 below) |
| 20,001 to 30,000 | All passed |
| 100,001 to 110,000, on commit 4bb0bfb | All passed |
| 200,001 to 210,000, on commit 3235179 | 1 failed: the leaders waited for a dead voter's copy of an uncommitted demotion, and no status named that voter. Fixed in 666090d, with `TestServerLossWhileDemotionIsUncommitted`. |
| 200,001 to 220,000, on commit 666090d | 2 failed: repair took over a minute. Each dropped proposal restarted the metadata leader's failure detector, which stopped repairs for another dead-node delay. Fixed, with `TestRepairContinuesAfterADroppedProposal`. |
| 210,001 to 220,000, with both fixes | All passed |

On commit 8c33b4f, all of 10,000 seeds pass (`-seed 840001 -seeds 10000`: 21 minutes on 5 cores of a busy 32-vCPU
virtual machine). The run reaches these paths, counted over all replicas:

| Path | Count | Path | Count |
|---|---|---|---|
| Fast commit | 95,506 | Old disk lacks an acknowledged entry | 2,834 |
| Fast attempt falls back to S1 | 26,352 | Vote below the floor dropped (S15) | 1,730 |
| Fast attempt recovered as committed | 12,012 | Snapshot installed | 71,178 |
| Fast attempt recovered as rolled back | 30,509 | Split | 106,172 |
| Attempt abandoned after its answer | 1,230 | Split with a fast primary | 4,250 |
| Upgrade during faults | 1,633 | Voter added by a move or repair | 59,372 |
| Lock rolled forward | 134,144 | Merge that collects garbage | 130,902 |
| Stale lock rolled back | 566,167 | Stores damaged under R6 | 2,839 |
| Prewrite after its rollback | 45,712 | Replica lost | 13,694 |
| Repeated delta refused (S9) | 27,457 | Membership forced (S27) | 18,035 |
| Bit flipped | 4,195 | Part of a damaged replica's log copied | 235 |
| Block zeroed | 2,042 | `declare-lost` | 1,644 |
| File truncated | 1,651 | Server judged degraded | 7,659 |
| File or directory misplaced | 6,166 | Capture after `expires_at` | 25,286 |
| Sector unreadable | 2,060 | Refunds in conflict | 20,134 |

## What it found

No run in this table gave a wrong answer. [rejoin-handshake.md](rejoin-handshake.md) has the earlier finds.

1. **The checker was wrong.** A reused order ID had by chance the same lines in another order. The API
   ignores that order, and the checker did not. It now compares sorted lines, which also makes it reject
   `ALREADY_EXISTS` for such a request, and the workload shuffles the lines of every duplicate.
2. **A shard waited for an operator without saying so.** One voter was paused and demoted, and one of the
   other two was then lost for good. That needs `declare-lost`, but the survivor named no awaited server,
   so the simulated operator did nothing. Teaching that operator the case would have hidden the same gap
   from real ones. The survivor now names its silent partner.
3. **A capture or cancellation retried without pause for 3 s** if the order's gateway had died before
   committing the secondaries. Its prewrite yielded to the older lock without waiting, so nothing settled
   that lock before the sweep. Every seed passed, because the answer was right. The sign was in the counts
   all along, 30 conflicts a seed, but I noticed only when a script took 3 s. A retry now reads its keys,
   which settles them: conflicts in 400 seeds fell from 12,170 to 1,984.

I had assumed that the planner's splits and moves sufficed, and the first run did count 53,310 splits. But
a split's child had to rejoin (S15 rule 6) only 66 times. With splits requested in the middle of bursts that
became 681, and 16,318 times a child opened with live locks.

## Damaged files

With file damage, and each disk fault following the last as soon as R1 allows, about 1 seed in 500 failed. None gave a
wrong answer before it failed, but a seed that stalls never reaches the history check.

| Seed | Fault in the product | Fix and test |
|---|---|---|
| 516281 | An old disk knew the present leader as a learner, so it never asked that leader, and waited for an erased voter. | It asks any sender that is not a required voter. `TestOldDiskAsksALearnerThatHasBecomeLeader` |
| 514748, 514991, 518756 | A server whose log directory was deleted retried its writes forever. It answered surveys, so its groups waited and named nobody. The simulated operator had hidden most cases with a restart. | The server exits with the remedy. `TestServerExitsWithoutItsLogDirectory` |
| 510951 | A failure to record the cluster's ID named no remedy. | `TestFailureToJoinNamesTheRemedy` |
| 530613 | A restarted learner still counted as caught up while it waited for a dead voter. Its promotion made a quorum of three with two voters in Raft. | A new process must answer first. `TestRestartedLearnerIsNotPromotedBeforeItRejoins` |
| 534301 | Transient read errors at a start were reported as a corrupt log, with the advice to empty the directory. | The error keeps its cause. `TestUnreadableLogIsNotReportedAsCorrupt` |

The other failures were waits that docs/recovery.md allows, in which the simulated operator did nothing. It now follows the
printed remedy in these cases, and every check then runs as usual:

- A server is lost while another voter's demotion is uncommitted.
- `declare-lost` names a second dead server, which the wide survey needs.
- Two voters are lost, in a seed that damages several stores. A damaged parent never creates its replica of a split's child.
- A corrupt store and a faulty disk together leave no complete replica (R6). The operator returns the disk, because
  `--accept-loss` would leave nothing exact to check.

Three weaknesses remain. A damaged replica deletes its log when it hears of a forced membership, which may still be on one
disk only (516499, 533082). A store that a recovery has recorded as damaged stays unusable after its files are repaired (510637).
And a log that stays unwritable in an existing directory is retried forever, as for a full disk.

## Seeds that left a shard unavailable

None gave a wrong answer. The first six are from 540,001 to 550,000 on commit 4b911b4, the next three from 800,001 to 810,000 on 93cd1ad,
and the last two from 810,001 to 820,000 on cd81ed0.

| Seed | Cause | Fix |
|---|---|---|
| 543704, 546708 | A split's child had two lost voters after one disk fault: the other server never created its replica. | Absent children were redesigned ([recovery.md](recovery.md)). |
| 546271, 542752, 548330 | A group waited after an abandoned recovery, or for a voter that was never created. | 4c0f1eb |
| 544275 | `declare-lost` refused two dead servers because only the directory, which waited for that command, knew one of them. | The command no longer needs it. |
| 808070 | A server had a corrupt store and a gap in its log. The destroyed entries appeared as truncated, so an uncommitted one was reported as a commit that no one could copy. | Such a log is not readable, and its replica is lost. A checkpoint now logs the commit index, so that damage which it covers is not mistaken for that. |
| 801117, 808413 | One store was corrupt, and the survivor's disk failed before its forced entry had a second copy. The protocol lists that wait, and its remedy is `--accept-loss`, which the simulated operator never used. | It now does in that case alone, and the checker still requires every commit. |
| 828, 814317 (later commits) | A documented wait that the simulated operator did not recognize: two voters were still rejoining when the third was lost; or repaired replicas, which count as damaged, needed a survey of a lost server. | The operator knows both. |
| 814608 | All three stores were corrupt, one of them unnoticed. It became the survivor, and then its log was damaged. No promise covers that, and the shard said so. | The operator can return a disk as it was before its damage, so the history is still checked. |
| 823414 (780768f) | A checkpoint was deleted, written again and deleted again. The simulated repair restored the first. | It restores the newest. |
| 833748 (f348cc5) | Two shards asked for `--accept-loss` of a forced entry. The simulated operator held it back, because an old command had named a third shard, which had long recovered. | It ignores shards that commit. |
| 834782 (f348cc5) | A server was lost and another restarted during `init`. Two shards were created only afterwards and named the lost server, but the operator had recorded the second failure only for the shards that existed. | A shard that never had a leader inherits the metadata group's failures. |

For seeds 801117 and 808413, the forced membership could also name the entry before it, so that a voter with that entry recovers by itself. That is a further
special case in the plan, the model and the stored membership, for two faults within milliseconds. It was not built.

The operator's first version surveyed every unavailable shard, which changed the schedule: all three seeds passed without reaching the new code.
A seed proves a fix only together with its coverage path, and a script keeps it.

A fault test found that the metadata group never checkpointed in an idle cluster, because the oracle logs a bound every second or so. Its whole log
was live, so one bad bit on each of two servers could stop the cluster. Batch records made that likely: 1 run in 30 failed. It now checkpoints every 10 s.

## What it missed

Three stalls showed only on real machines, since computing and reading take no simulated time and slow
answers are not failures here ([raft-hosting.md](raft-hosting.md#slow-nodes)). `storage_merge_abandoned` is
never reached, because merges are synchronous; the store's own tests cover it.

## The Raft library's obligations

| Obligation | How it is met |
|---|---|
| Responses and vote requests follow the fsync | `TestVoteRequestWaitsForDurableTerm`, and the mutation that acknowledges early |
| Snapshots and applies have no order; each snapshot must be reported | Snapshots bypass Raft, and restart the replica |
| Proposals are lost silently, or forwarded | Forwarding is off, and a dropped proposal ends the leader's view |
| A single voter confirms reads before it has committed in its term | No leader serves before its whole log has applied |
| A second pending membership change becomes an empty entry | A change waits for the last one to apply |
| `Applied` may not exceed the stored commit index | The start raises the commit index to the checkpoint's |
| Limits default to unlimited; election jitter cannot be seeded | All limits are set, and Raft is never ticked |

Pebble's obligations do not apply: the product uses only its file system interface.
