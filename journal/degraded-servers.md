# Degraded servers and links

## The problem

The store survived servers that die, but not servers that half work. On nine machines with a healthy p99 of 46 to 68 ms, 71cff9e committed
nothing while the gateways could not reach the oracle's leader, refused 29% of the orders while one link carried 20 Mbit/s, and had a p99 of
160 ms while one server's packets were 30 ms late. The target: from 3 s after such a fault, no refusal, and p99 within 1.25 times the healthy one, or 10 ms above it.

## What others do

| System | Mechanism | Taken | Left |
|---|---|---|---|
| TiKV | A store scores its own requests, and the placement driver evicts the leaders of a single slow store until a recovery period has passed. Forwarding through a follower is an option, off by default. | The eviction and the period. | A verdict by the slow store about itself, which a network fault escapes; the central scheduler. |
| CockroachDB | A client that fails at the leaseholder asks a follower to proxy the request. | One hop through another server. | Proxying per request: here the oracle and the metadata group need it too, so it is below all three protocols. |
| FoundationDB | Workers report degraded peers to the cluster controller, which excludes a process by the number of its complainers. | Complaints, and counting them. | The controller, and its long intervals. |

## Decisions

| Question | Options | Choice |
|---|---|---|
| Who judges | The metadata leader; each server | Each server, from the reports that come in every probe. The metadata leader is the worst server to have slow, and on a saturated link every message to or from it is seconds late. |
| What is measured | The latency of real commands; probes on the same connections | Probes. A command's latency includes lock waits and a hot shard's queue, which would follow the leadership to its next server, and a server without leaderships has no commands to show its recovery. |
| Against what | A fixed limit; the other servers | The delay that a third of them exceed. That bounds how much moves, and a cluster or a gateway that is slow everywhere has no outlier. |
| Link or server | Infer it from who complains; probe through a relay | The probe. If the relayed one is timely, the relay is used, whatever the cause. |
| A leader that cannot hand over | Wait for its transfer; an election by the followers | Both. A transfer needs the leader's own messages, which queue behind its data. A pre-vote does not work either: the leader's next append ends it. So after 300 ms a follower starts a real election. |
| Relay Raft's messages too | | No. A leader that reaches both ends costs no hop, and the sessions of S15 keep their direct connections. |
| Store reads | Time the leader's batch; time each system call | Each call. A new leader's batches are slow only because its caches are cold, and it would hand over again. |
| A client's slow gateway | Fewest orders in flight, as before; compare latencies | Latencies. By Little's law the former still gives a gateway that is four times slower a fifth of the orders (calculated). |

Only the choices were built. The alternatives were rejected by argument, not by measurement.

## Runs on separate machines

Nine servers in three zones, two gateways and one load generator, each a virtual machine with 4 cores; 30,000 `zipf` orders/s. Each fault lasted 12 to 40 s.
The figures are p99 from the first whole second that is 3 s after the fault's start. `verify` and `bench` found no wrong answer in any run.

| Fault | 1: round trip and age of the pending write | 2: suspicion lasts 5 s | 3: retransmissions, last write's latency |
|---|---|---|---|
| None | 22 ms | 29 | 35 |
| The oracle's leader is 30 ms late | 24 | 35 | |
| 10% loss | 21, but found only after 2.5 s and cleared after 4 s more | **87**: found after 9 s | 35: found within 1.5 s |
| 20 Mbit/s | **36** | 25 | |
| 150 disk operations a second | 22 | **97**: found after 6 s | 31 |
| The gateways cannot reach a server; the oracle's leader | 23; | ; 33 | |

What each step fixed:

- **A lossy server looked healthy once it had no work.** About one probe in ten is then late, and 20 timely ticks in a row came within seconds. It
  would have got its leaderships back during the fault. With 50 ticks it stayed out for all 40 s.
- **Probes alone find loss too slowly.** I expected 10% loss to delay a third of them. TCP repairs most losses within a round trip, and what sets p99 is about one stall
  of 200 ms a second. Three stalls in 3 s cannot be told from a noisy machine. The kernel's retransmission counters can: they see hundreds of segments a second.
- **The age of the pending write understates a slow disk.** A write waits for the round before it and for its own, and a probe sees a random part of that. Against
  a baseline of 7 ms it was often below the limit. The last write's whole latency is not.
- **Relays to a slow server came and went,** since three timely relayed probes happen by chance. Beside a direct path that still answers, a relay now needs ten.
- **One follower got 8 or all 12 of a group's leaderships,** because placement skipped every shard with an unhealthy voter. It now balances between the other two.
- **The client's trial orders were refused** by a cut-off gateway: 236 in 10 s, with retries off. It now sends none for 7 s, by when that gateway is unready.

At 150,000 orders/s without a fault, version 1 moved one server's leaderships in 60 s. Both gateways and all five of its peers had found that machine late. The median of the
seconds' p99 was 38 ms before the move and 31 ms after it.

New faults, chosen after version 3, with a healthy p99 of 34 ms:

| Fault | p99 | Note |
|---|---|---|
| The oracle's leader cannot send to one gateway | 32 | Relayed; nothing moved. |
| One server 100 ms late, and another with 40 ms of jitter | 29 | |
| 3% loss and 20% reordering | 32 | |
| The oracle's leader has 5 Mbit/s | **51** | 3,153 orders were refused in the first 3 s. |
| A server is stopped for 100 ms of every 300 | **62** | Found after 4 s. The share of late ticks that leads to a suspicion is now a seventh, not a fifth. |
| A disk writes 2 MiB/s | **134** | Found in a second. Then a second server of the same shards was late too, and their commits needed it. |

[docs/degraded.md](../docs/degraded.md#measurements) has the last runs, at d250a38. They precede the rule for overload in [flow-control.md](flow-control.md),
which I had missed: I tested false moves at a high rate, but not at saturation, where the servers were condemned in turn and the throughput halved.

Busy cores are the remaining miss: 52 ms against a healthy 20, and 32 against 35 in an earlier run. Such a server was found after 3 s once and after 13 s once. A probe is answered
on the network's goroutine and pays for one or two wake-ups, an order's round for about five, so the probe's delay stays near the limit. On 90 nodes, likewise, servers whose rounds
took 10 to 14 ms against 3.5 elsewhere kept leading. The next thing to try is the kernel's run-queue wait as a fourth term of the delay. I did not measure whether moving the slowest
leaders improves a healthy run on 90 nodes.

At f252f70, ten minutes at 150,000 orders/s without an injected fault committed all 90 million orders at a p99 of 49 ms. One server was degraded three times and another
twice, all between seconds 263 and 436. p99 was 42.5 ms before the first move and 41.7 after it, and 67 before the second server's first move and 55 after it. The machines share
their hosts and the run had no control, so I cannot show that the moves helped. The worst second, with a p99 of 395 ms, came just after the second server got its leaderships back, and it
then lost them again. A first probation of 5 s is probably too short for a noisy host.

On one machine with 32 cores, `bench/run.sh -- --rate 250000 --duration 20s` alternated 2a80e9e with a copy that sends no probe and times no file operation.
With probes p99 was 15.4, 14.6 and 14.4 ms, and without them 17.8, 14.4 and 14.4. An order cost 80.5 to 80.9 µs of CPU against 80.7 to 83.6. Nothing moved.

## Found by tests

- With one link of 120 ms, a server's verdict on itself changed every 50 ms. I did not trace which reports alternated; a verdict now lasts 500 ms beyond its majority.
- Two servers that each found themselves degraded returned a leadership to each other every 2 ms. A leader now keeps a new term for a second.
- Servers that could not reach another copyset to settle locks condemned its members. That helped nobody, and each new leader restarted the locks' timers.
  Only a server's peers and the gateways complain now.
- `go test ./test/mutation -run EachHealthRule -health` disables each of eleven rules, and its test fails.

## Snapshots

The sender repeated its whole window of 2 MiB after 200 ms without progress, which a link of 16 Mbit/s needs a second for, and it started again whenever heartbeats were 900 ms late.
The window now follows the round trip, the timeout is four round trips, and only 10 s without progress end a transfer. At 8 Mbit/s, 14 MB of stores are rebuilt in 21 s.
The senders counted 18.7 MB, which I first took for repeats; on a link of 8 Gbit/s they count the same, because the stream is larger than the store.
A transfer still starts again after a restart or a change of leader: another replica's checkpoint has other bytes.

## Repeated probes

Seed 960575 of 19c36d8 left a shard without a leader for over a minute after a 3 s fault. A server had restarted behind a link of 20 KiB/s. It looked like an error
of the simulator, whose queued messages keep their delay when a fault ends. But the leader had queued 1.75 MB for that server: until a follower accepts an append,
Raft sends up to 1 MiB of the same entries for every heartbeat response.

A repeated probe now has no entries. That costs a round trip if the first one was lost. Behind a delay of 400 ms, a backlog of 100 KB took 1.7 MB before, and
is now sent once (`TestProbedFollowerBehindALateLinkIsSentItsBacklogOnce`). The simulator is unchanged.

## Gateways

`--max-connection-age` is off by default. gRPC's own option only sends `GOAWAY`, which a stream outlives, so the stream gets the drain notice once gRPC's jitter
has passed. The Go client used to wait for a draining stream's slowest order before it opened the next; with one address that stalled every order, so it now opens it at once.

## Renamed terms

In the code, a complaint is now a `Suspicion`, the judge a `Classifier`, a verdict a `Degradation`, probation `Backoff`, and a
detour a `relayRoute`. The tests with those words in their names changed only their names.
