# The independent check under faults

The promises of the README and `docs/` are listed in [guarantees.md](../docs/guarantees.md). They were
checked independently of the work on the product: `jorvik verify` recorded calls and replies while
`jorvik bench` supplied load and faults were injected from outside. **No run gave a wrong answer.** Four
availability faults were found. All are fixed, although
[stalls remain](#the-lock-timeout-fed-on-itself) while a fifth of all attempts are abandoned.
The check was repeated [on the release](#the-release) and [on commit 30db006](#commit-30db006).

## Separate virtual machines

Six servers of 4 cores with `--memory 4GiB`, and two machines of 8 cores, each with a gateway,
`jorvik verify --rate 700` and one of two `jorvik bench` workers. The network was tunnelled, and the
healthy p50 was 30 to 45 ms. The servers were commit b9d022b, before the fixes below.

| Run | Load | Faults | Committed | Recorded calls |
|---|---|---|---|---|
| A | `zipf`, 40,000/s, 150 s | Power loss, pauses, partitions, a kill | 5.7 M | 462,000 |
| B | `zipf`, 40,000/s, 170 s | Clock jumps; slow, full and erased disks | 6.7 M | 524,000 |
| C | `sellout`, 40,000/s, 170 s | Power loss during a partition and with a full disk; a replaced machine | 2.2 M | 514,000 |
| D | `zipf`, 30,000/s, 240 s | 25 random faults, among them packet loss and killed gateways; 19 splits, 176 moves | 6.2 M | 694,000 |
| E | `zipf`, 15,000/s, 860 s | Three disks full for 110 s, an old disk, power loss; about 110 splits; garbage collection | 12.4 M | 2,621,000 |

Every checker passed in each run. `jorvik audit` was clean after C (15.0 million orders) and after E
(19.0 million). D and E ran on a new cluster, with `--split-size 48MiB --dead-node-delay 8s
--fault-abandon-rate 0.001`.

Each figure is one observation, from runs A to C. The slowest order includes the drain of the backlog,
so commits resumed somewhat earlier.

| Fault | Slowest order | Start until ready |
|---|---|---|
| The oracle's leader is killed | 0.4 s | 1.2 s |
| One server loses power | 0.9 s | 1.2 s |
| The oracle's leader is paused | 1.3 s | |
| A shard leader is paused | 1.8 s | |
| A server is cut off: both ways, outbound, inbound | 1.4, 1.3, 1.2 s | |
| Clocks jump by +1 h and −2 h on the oracle's leader, ±1 day on servers, −10 and +15 min on gateways | no stall attributed to them, but see below | |
| A disk is limited to 2 MiB/s | 1.5 s | |
| A disk is limited to 20 operations/s | slow throughout | |
| A disk is full | 2.0 s | |
| A disk is erased under load | 0.7 s | 12.6 s |
| All servers lose power | 9.4 s, 12.3 s | up to 4.8 s, 7.8 s |

Both one-way partitions, and the oracle's pause, also refused about 25,000 orders each.

**What these runs do not show.** Their power loss discards the page cache, but keeps direct I/O, which
the Raft log uses. So they test the syncs of the stores and directories, and not the log's. That one is
tested only on the simulated disk.

## Faults found

| Symptom | Cause | Fix | Confirmed by |
|---|---|---|---|
| One disk with 400 to 500 ms fsyncs raised the cluster's p50 from 31 to about 500 ms for all 15 s. | It stayed under the 1 s stall timeout, and Raft applies only what the leader's own disk has. | b81dc4c: a leader hands over when its disk trails the followers'. | `internal/replica/slow_node_test.go` |
| Orders stalled for 0.5 to 3 s, about 7 s after a restart. | Leadership returned to a server that had the log but had not applied it. | b81dc4c: no handover to a server with an apply backlog. | the same |
| After all servers lost power, they were ready after up to 68 s with 80 replicas each. One alone took 2 s. | Every campaign read the whole unapplied log ([library-review.md](library-review.md)). | c365e59: no campaign during a replay. | the table below |

The first guess for the third was that each replica rereads the entries of all others, since they are
interleaved. The bytes read did not support that. On one machine (32 shared cores, six servers, `zipf` at
100,000/s, all killed once; one run each):

| Build | Stall | Ready | Refused | Log read per server |
|---|---|---|---|---|
| de90b3b | 8.9 s | 4.2 s | 321,240 | 392 to 787 MiB |
| The same, without campaigns during a replay | 2.9 s | 2.3 s | 9,255 | 198 to 242 MiB |
| a1aba38, with the fix and other changes | 2.4 s | 1.8 s | 0 | 237 to 315 MiB |

A clock that went back 15 minutes made gRPC close a client's healthy connections once. 20,000 orders
were unknown, and all resolved. It is a defect of the library, and stays.

## The lock timeout fed on itself

`TestAbandonedAttempts -long -seed 9102` failed at 39f0af6: with 20% of attempts abandoned, an order for a
nearly sold-out item got no answer in 90 s. Other work stalled the disk at the time, but seed 9101 had
also waited up to 71 s, and a quieter machine still shows the effect.

The timeout is twice the 99th percentile of healthy lock lifetimes. A lifetime included the time that its
attempt waited behind an orphan on another key, so a few such waits can double the timeout in each window.
A trial build used four times the median instead. The two builds ran that test side by side, twice:

| Timeout | Highest timeout | Longest wait for 64 orders |
|---|---|---|
| 2 × p99 | 1,432 ms, 1,840 ms | 8.2 s, 1.8 s |
| 4 × median | 112 ms, 128 ms | 0.57 s, 0.63 s |

The median only moves the threshold: the loop returns once half of the attempts wait. The fix removes
the loop instead. A shard marks the reply to a prewrite that waited, the coordinator marks that attempt's
commits, and no shard samples them. With seed 9102 the longest wait was then 0.33 s.

With `jorvik verify --rate 1500` alone, both builds had stalls of 7 to 8 s at 20% abandoned, so the timeout
may not be the only cause. At 1% the stalls were no more frequent than at 0%. The median is untested at
peak load, where it could roll back healthy locks.

## One machine

32 cores, shared with other work, so only the verdicts count. Every run passed with a clean audit, except
`TestAbandonedAttempts` with seed 9102, which is the lock timeout fault above.

| Run | Commit |
|---|---|
| `go test ./test/fault -long`, with `-seed 9101` and with `-seed 9102` | 204bc1d, 39f0af6 |
| `zipf` and `hot` at 120,000/s for 60 s each: random kills, pauses, SIGTERM, old and erased disks, splits | de90b3b |
| `carts` at 100,000/s for 55 s: the same kinds, and all servers killed; 22 splits, 37 moves | a1aba38 |
| `zipf` at 3,000/s for 16 minutes, with faults on all but the metadata voters. The safe point passed the first 5 minutes of the recording. | de90b3b |
| A backup during kills and pauses, restored while two servers were killed. All four exports were equal. | 39f0af6 |

Garbage collection was not combined with 100,000 orders/s here: it starts after 11 minutes, and the shared
machine allowed two at that rate.

## Can the checks fail?

The checkers replay every commit and compare each read exactly, which held up in review. The traffic had
gaps, now closed: `GetItem`, `GetOrder`, a partitioned table scan, reordered lines, contents that differ in
anything but the amount, old snapshots, and the Go client under faults.

The first attempt to read old snapshots defeated itself. A read extends its snapshot's lifetime, so in run
E it held the safe point at the recording's start, and only earlier history was collected. Old reads are
now repeated once, at the end.

Binaries with one rule broken, from `test/mutation`, were then given to `go test ./test/fault -binary`, once each:

| Broken rule | Result |
|---|---|
| S1: `commit_ts` is requested with the prewrites | `snapshot_reads` in 22 scenarios |
| S3: rollback after an unanswered commit | `TestOutageLongerThanGatewayTimeout` |
| S5: reads without a quorum round | **Missed.** Under traffic a pending entry always delays the reply. `TestDeposedLeaderAnswersNoRead` was added, and catches it in 8 of 8 runs. |
| S7: rejection without a fence | `one_outcome` in 23 scenarios |
| S8: the fingerprint omits the lines | `linearizable_orders` in 23 scenarios |
| S9: no check for a repeated delta | **Missed.** It needs a prewrite that arrives again after its commit, which TCP rarely produces. |
| S11: reads ignore locks | `snapshot_reads` in 23 scenarios |
| S12: timestamps without a quorum round | `TestPauseLeaderWithGateway` |
| S15: no handshake | The cluster did not recover in the old-disk scenario; no wrong answer was recorded. |
| S15: the leader keeps a forgotten acknowledgement | A server panics in both old-disk scenarios. |
| S15: votes below the floor | **Missed.** It needs a leader to fail between a handshake and the catch-up. |

The two that remain depend on message timing. The simulation catches both: S9 in 13 of 36 seeds, and the
votes below the floor in 10 of 366.

## The release

Commit 4bb0bfb was checked again with new seeds, independently of the first check. **No run gave a wrong
answer.** Three tests failed on a timeout while the machine was overloaded. These runs do not cover
the later commit 3235179, which replaces the map of a hot key's locks.

### On separate virtual machines

As above, but the servers had 8 cores, `--split-size 64MiB --dead-node-delay 8s`, and the gateways
`--fault-abandon-rate 0.001`. Runs F to J shared a cluster, which split 182 times and rebuilt or moved
112 replicas. Every checker passed in each run, and the audit was clean at 45.5 million orders.

| Run | Load | Faults | Committed | Recorded calls |
|---|---|---|---|---|
| F | `zipf`, 50,000/s, 150 s | As in A | 7.4 M | 468,000 |
| G | `zipf`, 50,000/s, 170 s | As in B | 8.5 M | 535,000 |
| H | `zipf`, 50,000/s, 180 s | 20 random faults, among them three power losses of all servers | 7.9 M | 533,000 |
| I | `zipf`, 250,000/s, 80 s | Power loss of one server and of all; two partitions | 18.9 M | 251,000 |
| J | `sellout`, 200,000/s, 45 s | Power loss during a partition, a killed gateway, power loss of all | 2.3 M | 116,000 |
| K | `zipf`, 50,000/s for 100 s, then 150,000/s for 130 s | A pause, a kill, partitions, power loss of one server and of all; garbage collection | 18.9 M at 150,000/s | 2,919,000 |

K had its own cluster, and its recording lasted 13 minutes. The safe point advanced twice during the faults at
150,000/s, past the recording's first minute and a half. The audit was clean at 24.6 million orders.

| Earlier fault | Now |
|---|---|
| A disk limited to 20 operations/s slowed all 15 s | One stall of 1.5 s. No disk was called slow at 250,000/s. |
| A second stall about 7 s after a restart | At most 0.24 s, after four restarts of one server in F and G. |
| Up to 68 s until ready after all servers lost power | 3.7 s in F, 4.1 s in H, 3.1 s in I and 5.5 s in K. But 12.4 s in H after a second power loss 6 s after the restart, and 10.5 s in J with about 100 replicas a server. |

J was still recovering when it ended: 17 s after the restart it refused nothing, but its p50 was 450 ms,
against 68 ms before. The cause was not examined.

### On one machine

The 32 cores were shared with a simulation and, for three minutes, with a cluster of 1,000 processes.

| Run | Result |
|---|---|
| `go test ./test/fault -long -seed 7713`, four tests at a time | 17 of 20 passed. `TestAbandonedAttempts` passed, but waited up to 24 s for its orders. |
| `zipf` at 250,000/s for 55 s: kills, a pause, SIGTERM, an old and an erased disk, splits | Passed: 13.75 million orders, none refused, a clean audit. |
| The same rate beside other load: kills of one server and of all, pauses, splits | Passed, with a clean audit. Only 90,000/s committed; the rest were refused. |
| A cluster that waited for garbage collection | Stopped unchecked: the overload cost it its metadata leader. Run K replaced it. |

`TestClientResultsAreTrue` and the `old` cases of `TestReplaceDisksOfLeaders` and
`TestReplacedDiskFormsNoMajorityWithLaggingReplica` got no answer within 90 s, so their histories were not
checked. All three waits fell in the two minutes in which the 1,000 processes raised the load average to
as much as 1,700. The tests ran at `nice -n 10`, and each of their clusters logged 83 to 244 stalled writes.
The other clusters on the machine stalled at the same time, and recovered when that load ended. Each test was
repeated once, with the same binary and seed, and passed. That points to starvation, but does not prove it.

## Two clusters on one port

One CI run failed because two parallel tests had drawn overlapping port ranges. Each had checked that its
ports were free, but neither's processes listened yet. The same gap was open whenever a test had killed a
process, and in the tests that reopen, or expect a refusal from, a port that the kernel had selected.

`internal/freeport` now holds the UDP port of the same number as a lock for as long as the cluster exists. It
works across test binaries and needs no cleanup. Retrying the start would not have covered restarts, inherited
listeners would accept connections for a killed process, and an IP address per cluster works only on Linux.

## A hang in the power loss test, and other rare test failures

A later CI run timed out in `TestPowerLossAtEveryWrite`. Pebble's `vfs.MemFS.Link` read-locks its clone lock
twice, so a merge's `CrashClone` between the two deadlocked. The product does not use that file system. A dozen
whole-suite runs had missed it; 24 copies of the one test under `-race` hung in 12 of 192 runs. With `Link` under the
checker's mutex, none of 384 did. An independent review counted the same crash points as before, and the test
caught its four new mutations.

So every test was then repeated by itself, in 22 to 24 processes at once, with and without `-race`, and with
`GOMAXPROCS` from 2 to 32. The tests were also read for races, and run with injected delays.

| Finding | Found by | Fix |
|---|---|---|
| The workload checker reported orders that committed before they were sent. A test that retries against a stopped store had reached another test's store on the reused port. Forcing the reuse gave the same report, 4 of 4. | Repetition, and review | Every listener that closes before its clients has a reserved port. |
| A Go client call that timed out could report `DeadlineExceeded` in place of the gateway's last error: gRPC sees the deadline before the context's timer fires. 9 of 3,600 calls. | Review | In the client, with a deterministic test. |
| Slow reads filled the report's 100 violations before the expected one. | Injected delay | Those cases make no reads. |
| `http.Transport` discarded the connection that a drain test needs. | Injected delay | The test owns the connection. |
| Four tests assumed that a health tick or a status reply had happened, or could loop forever. | Review | They wait for the condition, with a timeout. |
| `declare-lost` succeeds without a restarted server that misses its 3 s survey, and that server then keeps waiting. No run showed it; the test's margin was about 7 s. | Review | None. A wait before the command was added and removed again, because it changed a fault test's timing. |

Before these fixes 376,000 test runs had one failure. After them 405,000 had none, with at least 35 of each test.

## Commit 30db006

A third independent check, with new seeds except 7713. **No run gave a wrong answer, and no test failed.**

On one machine (32 cores, no other load), each run once:

| Run | Result |
|---|---|
| `go test ./test/fault -long -seed 7713` | All 20 passed in 590 s, including the three that had timed out. |
| `zipf` at 250,000/s for 55 s: two paused gateways, a killed gateway and server, an old disk; 54 splits | Passed: 13.7 million orders, 36,941 refused, a clean audit. |
| The same load; all servers killed | Passed, with a clean audit. Ready after 7.0 s; 1.2 million refused. |
| Simulation seeds 220,001 to 230,000 | All passed in 238 s. |

The separate virtual machines were set up as for the release. Runs L to O shared one cluster (126 splits, 439 replicas
moved or rebuilt), and P to T another with `--split-size 96MiB` (104 and 128). Every checker passed in each
run, and the audits were clean at 39.5 and 43.6 million orders. Gateways killed in S restarted without
`--fault-abandon-rate`.

| Run | Load | Faults | Committed | Recorded calls |
|---|---|---|---|---|
| L | `zipf`, 50,000/s, 185 s | Seven partitions of one server, 10 s each | 9.3 M | 581,000 |
| M | `hot`, 80,000/s, 100 s | One power loss, two such partitions | 8.0 M | 316,000 |
| N | `zipf`, 50,000/s, 130 s | Partitions of 10, 10, 6 and 25 s | 6.5 M | 412,000 |
| O | `zipf`, 80,000/s, 190 s | A kill, pauses, partitions, power loss of one server and of all; garbage collection | 14.7 M | 584,000 |
| P | `zipf`, 250,000/s, 65 s | Power loss of one server, a partition, power loss of all | 14.3 M | 185,000 |
| Q | `zipf`, 40,000/s, 135 s | As in A | 5.3 M | 419,000 |
| R | `hot`, 40,000/s, 180 s | As in B; the hot item's leader paused and killed | 7.2 M | 566,000 |
| S | `zipf`, 40,000/s, 180 s | 19 random faults, among them two power losses of all servers | 6.4 M | 528,000 |
| T | `zipf`, 200,000/s, 50 s | A partition of 6 s | 10.0 M | 159,000 |

Two more recordings of 13 minutes, with 2,465,000 calls, spanned L to O. During O the safe point passed
their first 28 s.

### Stalls after a 10 s partition

An earlier run had a stall of 4.6 s around the end of such a partition. It did not recur in L, but did in M
(4.8 s) and N (16 s), which had more data. **Commits do not stop.** `verify` merges overlapping orders of 200 ms or
more into one stall, so a lasting slow tail looks like an outage. In those 16 s at least 44,900 of 50,000
orders a second committed. p50 rose from 48 to 129 ms, and the slowest order took 1.4 s.

The tail begins when the 8 s dead-node delay starts the rebuild. Several servers then send snapshots at up to 84 MB/s
each, and the mean round of the slowest server's shards goes from about 10 ms to between 30 and 58 ms. It continues while
the returned server catches up from the leaders' logs on disk. The earlier run's logs show the same rebuild, and
a second server that was silent for 3 s within the stall.

Catching up can be slow, and leaves its shards with two current replicas:

- In N, 20 s after one partition ended, a leader that was still reading its log for a follower was cut off.
  The elections took 1 s, but the new leaders then read their own logs, and the slowest order took 3.7 s instead of 1.4 s.
- In P the server that had been cut off was ready 72 s after the power loss of all; the others took 4 to 21 s. It
  received no snapshot and reported no wait for a voter. P recorded no server metrics, and in T a server caught up within
  seconds, so the cause is not established. A leader fetches a follower's missed entries in series, at most 16 reads at a time.

## Commit 8dc5e09

A fourth independent check, with new seeds, after Raft's window went from 16 MiB to 2 MiB
([raft-log.md](raft-log.md#catching-up-from-the-log)). **No run gave a wrong answer, and no test failed.** Each ran once.

| On one machine (32 cores, no other load) | Result |
|---|---|
| `go test ./test/fault -long -seed 5519` | All 21 passed in 663 s. |
| Simulation seeds 230,001 to 240,000 | All passed in 229 s. |
| `zipf` at 250,000/s for 55 s: a killed server, an erased disk, two old disks; 41 splits | Passed: 13.75 million orders, none refused, a clean audit. |

Runs U to X shared one cluster of separate virtual machines, set up as for P (81 splits, 148 replicas moved or rebuilt).
Every checker passed in each run. The audit was clean at 33,893,705 orders, exactly the number that the clients saw committed.

| Run | Load | Faults | Committed | Recorded calls | Ready after the power loss of all |
|---|---|---|---|---|---|
| U | `zipf`, 250,000/s, 65 s | As in P | 15.1 M | 198,000 | 1.4, 1.8, 5.7, 5.7, 5.8 and 6.2 s |
| V | `zipf`, 40,000/s, 150 s | As in A | 5.8 M | 464,000 | 6.0 to 9.4 s |
| W | `hot`, 40,000/s, 170 s | As in B | 6.8 M | 539,000 | |
| X | `zipf`, 40,000/s, 180 s | 17 random faults, among them four power losses of all servers | 5.8 M | 518,000 | The last server: 3.6, 14, 15 and 16 s |

P's slow catch-up did not recur in U. The server that had been cut off was ready after 5.7 s instead of 72 s, no send
queue overflowed in the 20 s after the restart, and 1.2 million orders were refused instead of 2.0 million.

Three observations remain unexplained. The two checks ran on different virtual machines, so single runs do not show
whether the smaller window caused the first two.

- In V the servers were ready later than in Q, where they took 3.6 to 4.6 s. X's three slow restarts each overlapped another fault.
- In W the server with the erased disk installed 40 snapshots and was ready after 43 s. In R it was 39 snapshots and 28 s.
- A send queue can still overflow. Between X's last power loss of all and the end of the audit, the metadata leader
  dropped 26,600 messages, and another server 15. These two were the last to become ready, apart from one that lost power again.
  The counter was read only once, and does not name the peer or the kind of message.

## Commit 550e444

A fifth independent check, with new seeds. **No run gave a wrong answer, and no test failed.** Each ran once.

| On one machine (32 cores) | Result |
|---|---|
| `go test ./test/fault -long -seed 6143` | All 21 passed in 592 s. |
| Simulation seeds 240,001 to 250,000 | All passed in 178 s. |

Runs Y to AB shared one cluster of separate virtual machines, set up as for P (54 splits, 250 replicas moved or rebuilt).
Gateways killed in AA restarted without `--fault-abandon-rate`. Every checker passed in each run. The audit was clean at
31,448,783 orders, exactly the number that the clients saw committed.

| Run | Load | Faults | Committed | Recorded calls | Ready after the power loss of all | Erased disk ready after |
|---|---|---|---|---|---|---|
| Y | `zipf`, 20,000/s, 930 s | Power loss of one server and of all, pauses, partitions, clock jumps; slow, full and erased disks; garbage collection | 18.5 M | 2,909,000 | 4.1 to 8.9 s | 11, 16 and 16 s |
| Z | `hot`, 40,000/s, 190 s | The oracle's leader paused and killed, one-way partitions, clock jumps, power loss of all, an erased disk | 7.3 M | 589,000 | 6.8 to 10.4 s | 67 s |
| AA | `carts`, 10,000/s, 240 s | Packet loss; gateways killed, paused and cut off; one power loss, an erased disk | 2.1 M | 740,000 | | 28 s |
| AB | `zipf`, 20,000/s, 125 s | Power loss of one server and of all, a pause, a slow disk, a partition; garbage collection | 2.4 M | 387,000 | 4.6 to 6.8 s | |

**Garbage collection.** In Y the safe point advanced five times, each during or just before a fault, and passed the first
three minutes of the load. 4,573 reads of old snapshots got `OUT_OF_RANGE`. Splits also count as `storage_garbage_merge`,
so Y does not show that collection rewrote a store. In AB the safe point passed all of Y, and the counter then rose by 19
with no split in nine minutes. One server lost power and one was paused before those merges, and a disk was slow as they began.
No metric counts the dropped versions.

The three observations on commit 8dc5e09:

- **A restart of all servers waits for the log replay.** The servers had opened their logs and heard from every voter within 1.5 s.
  After that `/readyz` reported only replicas that were loading or catching up. Each server read 3 to 7 GB, 8 to 28 times the size of its log.
  The likely cause is the guess that the first check rejected: a read spans gaps of up to 32 KiB, so each of 30 to 40 replicas also reads
  the others' entries. No profile shows how much of the time that takes.
- **A rebuild waits for its slowest senders.** A server receives four replicas at a time. In Z two senders reached only 15 to 20 MB/s, and
  their transfers occupied most of those slots: 3.0 GB took 67 s. Without load, plain HTTP from those two to that server reached 39 and 49 MB/s, against
  101 to 114 MB/s from the others. In AA another server received 3.5 GB in 28 s.
- **Send queues overflowed five times,** each beginning within about 4 s of the end of a partition, and never after a power loss. The largest
  overflow dropped 17,629 messages in 14 s.

## Commit e8f1cca

A sixth independent check, with new seeds and an emphasis on restarts, which 0b09436 changed. **No run gave a wrong answer, and no
test failed.** Each ran once.

| On one machine (32 cores) | Result |
|---|---|
| `go test ./test/fault -long -seed 7219` | All 21 passed in 588 s. |
| Simulation seeds 250,001 to 260,000 | All passed in 165 s. |

Runs AC to AF shared one cluster of separate virtual machines, set up as for P (102 splits, 68 snapshots installed). A server had 33 to 41
replicas from the end of AC until AF, and 63 or 64 at the end. Every checker passed in each run. The audit was clean at 41,773,139 orders,
exactly the number that the clients saw committed. No run was long enough for garbage collection.

| Run | Load | Faults | Committed | Recorded calls | Last server ready after each power loss of all | Most log read again by one server |
|---|---|---|---|---|---|---|
| AC | `zipf`, 160,000/s, 130 s | Power loss of one server twice in 15 s, and of all; a partition; the oracle's leader paused | 20.0 M | 402,000 | 2.0, 1.8 s | 2, 0 MB |
| AD | `zipf`, 20,000/s, 310 s | Power loss of one server twice in 15 s, and of all, also during a restart and a partition; pauses; partitions, also one-way | 5.9 M | 938,000 | 2.7, 2.8, 4.7, 3.4 s | 0, 0, 1,154, 0 MB |
| AE | `hot`, 20,000/s, 230 s | Power loss of all; clock jumps; the oracle's leader killed; slow, full and erased disks (ready after 39 s) | 4.4 M | 703,000 | 2.1, 5.2, 7.6 s | 0, 1,959, 616 MB |
| AF | `zipf`, 200,000/s, 60 s | Power loss of one server and of all | 10.9 M | 182,000 | 3.1, 2.4 s | 120, 16 MB |

- **The replay cache removes most reads.** In 54 of these 66 server starts, `jorvik_raftlog_read_bytes_total` stayed under 1 MB, against 3 to 7 GB
  with 550e444. Servers were ready after 1.1 to 7.6 s, against 4.1 to 10.4 s on other hosts.
- **A restart resets the bound on the replay.** The four starts that read over 600 MB were the slowest of their restarts, or nearly so, and each came
  within 90 s of that server's previous start. While a replica loads, `scheduleCheckpoints` moves its `logOffset` to the end of the log, so the
  entries that it then replays do not count toward its next checkpoint. In a simulation with a bound of 8 MiB, a restart every 3 s and a disk stall
  of 300 ms at each start, 26 MiB followed the checkpoint. Without the stall, or with `logOffset` unchanged during the load, at most 8.1 MiB did.
- **Memory.** With `--memory 4GiB`, a server had 0.6 to 1.6 GiB resident when it became ready, and at most 2.8 GiB later. In AC the one restarted server
  had 1.4 GiB, and the others 1.0 to 1.1 GiB. Resident memory fell again after the cache's minute.
- **Send queues overflowed seven times,** by 20 to 3,472 messages. Five were in sampling intervals with a pause or a partition. Unlike with 550e444, two followed
  the power loss of one server: the smallest in AD, and the largest in AF, while that server caught up.

## Can the check for data races fail?

On commit 8aa1eee a build overlay made `Host.tick` and every replica's loop increment one global integer. With it,
`GOFLAGS=-overlay=FILE go test -race ./test/fault -run TestKillEverything` failed with "WARNING: DATA RACE" in the log of each of the four
servers. Without it the same command passed.

## A question for separate machines

Does the recorded check pass when whole machines lose power, with real packet loss and clock jumps? One machine's kernel offers neither of the last two.
Three servers and one recorder suffice. [The power-loss check](power-loss-check.md) has the result.
