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

[Measurements](#measurements) has the last runs, at d250a38. They precede the rule for overload in [flow-control.md](flow-control.md),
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

## The rules and their measurements at f0241de2

### Detection

A gateway with work probes every server, ten times a second or 250 probes a second in all. A server probes the peers of
its busy shards, and any server that leaves its requests unanswered. An idle cluster sends no probes, except for `node check-stop`.

One rule decides: **a server is judged only by delay that its own work does not explain.** So neither overload nor a hot shard moves a leadership.
A probe shares the connection that carries the work. A server's **delay** is the sum of:

| Term | Measured as | Why load does not raise it |
|---|---|---|
| Network and disk | The least of the last five probes' round trips, plus the lower quartile of the last twenty reports of the server's slowest disk operation: a write to the Raft log, a read of a store, or what a checkpoint's or merge's operation takes beyond 5 s | A burst of work delays some probes, and a slow link or disk all of them. A merge or a backup may slow a disk for 1.5 s. |
| Lost packets | 5 ms for each percent of TCP segments that either end has retransmitted, on Linux | |
| Stolen CPU | Twice the server's **CPU stall**: the longest lateness of a 20 ms timer that recurs in five of the last twelve quarter-seconds (`jorvik_cpu_stall_seconds`) | The CPU time per core that the process used meanwhile is subtracted. |

A server is **late** above twice the baseline plus 10 ms, or while one probe takes eight times that. The baseline is the delay that a third of the servers exceed, so a
cluster that is slow everywhere has no late server. A server becomes a **suspect** after 0.7 s of lateness, or later if it is late for
over a seventh of the time. It stays one until it has been timely for 5 s, or restarts.

A server that has used 60% of its cores in two of the last six quarter-seconds is **busy**. It is late only after a second of silence, because its delay would follow its leaderships.

Each probe carries its sender's suspects, at most a third of the servers. A server is **degraded** if most gateways
name it, or at least two of its peers and most of them. Each server decides that for itself, without the metadata leader.

### Reactions

| Finding | Reaction | Shown by |
|---|---|---|
| A server is degraded | It hands each leadership, the oracle's too, to the caught-up follower with the shortest CPU stall. After 300 ms its followers replace it without its help, and they vote for it last. Its replicas stay. | `status`; `jorvik_degraded` |
| Its followers are busy, or lack the CPU for its leaderships | It keeps them, unless it is silent. | `status` |
| The other voters are overloaded | Placement gives leaderships back to servers in backoff. | `status` |
| A leader is degraded while it sends a snapshot, and its predecessor has been degraded since it handed over | It keeps that shard until the snapshot ends. The snapshot may be the cause, and would start again under every leader. | `status` |
| It has recovered | It is in **backoff** for 20 s, and each relapse doubles that, up to 10 minutes. Meanwhile it gets a leadership only from a server that has failed or is silent, or under overload, so none can circle among slow servers. | `jorvik_degradations_total` |
| A suspect is timely through another server | That server relays the requests to its shards, its oracle and the metadata group, for gateways and for lock settlement. Raft's messages are never relayed. | `status`; `jorvik_relayed_link` |
| Two members of a shard cannot reach each other | A member that reaches both leads it, and no voter is demoted. A link to a server counts as broken only from 5 s after that server's restart. | `status` |
| A suspect's connection delivers nothing for 3 s | It is replaced, whatever TCP says. | `jorvik_transport_disconnects_total` |
| A server sends heartbeats but receives no replies | It is not live. | `status` |

The status page shows the same warnings as `status`. Of the gateways' links, they cover only those of the gateway that is
asked; the [alerts](../deploy/alerts.yml) cover all.

### Capacity

A slow server goes without leaderships only while the other voters have the CPU to lead its shards. A shard's **load** is the sum of its live voters'
CPU use, each in percent of its cores over 3 s. Moving leaderships among those voters hardly changes the sum, so no move causes its own reversal.
A voter is **fit** if it can lead, and is neither degraded nor in backoff.

| Fit voters | A slow leader hands over below a load of | Placement evens out the leaderships from a load of |
|---|---|---|
| None or one | 55 | 69 |
| Two | 145 | 182 |

- Between the two limits, slowness moves nothing.
- No slow leader hands over to a follower that uses 60% of its cores. Only this condition applies to the oracle.
- Placement includes a server that is still degraded only if most of the shard's voters are, because every commit then waits for one anyway. It never includes a silent one.
- A server that has failed, is silent or has a disk fault is replaced at any load.

### Stolen CPU in a large cluster

From 48 nodes on, only a third of them lead. Placement prefers those whose hosts have withheld the least CPU in about the last 10 s (`jorvik_stolen_cpu_ratio`, from `/proc/stat`).
A leadership moves if its node has lost 1.5 times as much as another voter's, plus 5 points. A voter of the metadata group is replaced by that rule if it is also worse than most nodes.

### Measurements

Nine servers in three zones, two gateways and a load generator, each a virtual machine with 4 cores, and a
round trip of 3 ms. Each fault lasted about 13 s in one of two runs, whose healthy p99 was 26 and 20 ms. Neither command found a wrong answer.

```sh
jorvik bench --interface client --rate 30000 --duration 165s --json > report.json &
jorvik verify --rate 100 --duration 167s
jorvik bench merge report.json --window START-END    # from the first whole second that is 3 s into the fault
```

The goal is no refusal from then on, and a p99 at most 10 ms or a quarter above the healthy one.

| Fault | Healthy p99 | p99 in the fault | Slowest answer before that |
|---|---|---|---|
| One server's packets are 30 ms late | 26 ms | 23 ms | 0.2 s |
| The same for the oracle's leader | 26 | 30 | 0.3 |
| One server loses 10% of its packets | 26 | 32 | 0.4 |
| 1% | 20 | 21 | none; p99.9 stays at 205 ms |
| One server's link carries 20 Mbit/s | 26 | 28 | 0.9 |
| One server's disk does 150 operations a second | 26 | 29 | 0.2 |
| The gateways cannot reach one server | 26 | 26 | 1.0 |
| The gateways cannot reach the oracle's leader | 20 | 19 | 0.9 |
| One gateway's packets are 30 ms late | 26 | 23 | 0.1 |
| One gateway cannot reach the servers | 26 | 22 | 654 orders needed a retry |
| Two servers cannot reach each other | 20 | 23 | 0.2 |
| A zone is cut off | 20 | 21 | 1.1 |
| One server is stopped for 100 ms of every 300 | 20 | 21 | 0.2 |
| Eight other processes keep one server's cores busy | 20 | **52, a miss** | none |

No other order was refused.

Without an injected fault, ten minutes at `--rate 150000` on those machines had a p99 of 49 ms and refused nothing. Two servers
lost their leaderships, five times in all and for 10 to 30 s each. That misses the goal of at most one server.

The probes have no measurable cost. On one machine with 32 cores, `bench/run.sh -- --rate 250000 --duration 20s` had a p99 of
14.4 to 15.4 ms with them and 14.4 to 17.8 ms without, in three runs each, and no leadership moved.

### Limits

- A server keeps leading if it is slower by less than about 15 ms, or if its CPU stall is less than about 6 ms above twice the baseline's.
- A busy server keeps leading behind a slow link or disk.
- Under load, a second slow server among a shard's voters keeps its share of the leaderships until the first one's backoff ends.
- The limits of the load are estimates from one run on virtual machines with 4 cores, and their effect has been tested only in simulation. The load omits CPU that a host steals.
- A server in backoff delays the splits of its shards, also while it leads.
- A new leader has empty caches: no follower reads ahead for it.
- A shard with a degraded replica commits at the pace of the slower of its other two.
- Servers in a zone that is far from most gateways count as degraded, and lead nothing.
- The only gateway with work is a majority by itself.
