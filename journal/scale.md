# Scale

## Problem

An order costs the same eight commands at any size, but a cluster pays per packet, per Raft round and
per fsync. With more nodes the same commands fill fewer of each, and every timer that repeats a message
is multiplied by the number of shards. [the figures of that release](scale-up-to-09c3f79.md) has the current figures.

## 1,000 processes on one machine

`jorvik cluster up --nodes 1000`, one gateway, `jorvik bench --rate 10000` beside `jorvik verify`, and
SIGKILL for 10 random servers every 10 s. The 32-core VM and its one disk were shared with other work,
and each row is one run, so only large differences mean anything. No run gave a wrong answer.

### Throughput

| Step (each includes those above) | Result |
|---|---|
| 1,074 groups; commands gather 50 us per destination node | The metadata leader went silent 2 s after the first kill; 74,194 of 200,000 orders were unknown. |
| Servers fetch single routes; heartbeats are resent after 1 s; 100 us per node | 82,000 disk writes/s, 973 disk stalls; the run did not finish. |
| No round while a batch's rows load (later replaced by the leader's deferred rounds) | Almost no commit. The gateway probed every shard. |
| 434 groups; probes are limited to 1,000 shards a second; 200 us per node | 118,755 of 200,000 committed. |
| 400 us per node, up to a whole reply latency | 198,817 committed, p50 2.4 s. An fsync took 115 to 180 ms. |
| Segments of up to 1 MiB are filled with zeros | All 200,000 committed, p50 450 ms. An fsync took 33 to 44 ms. |

These changes were not enough by themselves. With a gather time of at most one
reply latency, a 60 s run held for 45 s at 76,000 disk writes/s and then collapsed. The final rule has
no such cap below 150 ms. With it, two of five 60 s runs committed every order, one refused 2.3%, and two
collapsed while other work loaded the machine. Not tried: backing off a leader's 50 ms retransmissions,
and keeping leaderships when every disk stalls.

The failures were all feedback loops, in which slowness made more work:

- A lock older than its timeout is resolved by its shard's server, which fetched the whole directory
  for that: 1,000 replies of 400 KB at once (calculated). A server now fetches only the route that it needs.
- An unanswered heartbeat was resent after 100 ms, with a search among three other servers.
- A router probes all replicas of a silent shard every 40 ms. With every shard silent, that is 77,000
  probes a second (calculated), and a probe of a leader costs a Raft round.
- An fsync after an append also writes the inode and a block bitmap, which 1,000 logs share. Zeroing
  had been removed because it doubles the bytes of a busy log ([raft-log.md](raft-log.md)). A log whose
  segments stay small is limited by operations and not by bytes, so it is zeroed again.

On an otherwise idle machine, three more runs (1948e71) committed 600,000, 599,453 and 600,000 of 600,000.
The one that collapsed beside other work on 25 cores had a peak of 88 MB.

### Memory and idle CPU

| Change | Effect |
|---|---|
| Metadata connections keep a 2 KiB read buffer, not 128 KiB | The metadata leader's peak stayed at 104 MB. |
| Requests are decoded on the loop and not on each connection's stack; small writes take a 4 KiB buffer, not 256 KiB | 104 to 74 MB when idle. |
| The nodes of a copyset send heartbeats in the same phase of the wall clock | Idle CPU of 5.2 cores before; 3.0 to 5.6 after, depending on the other work. |

An idle server's time goes into waking up, with cold caches, and not into its work. In the same
phase, one wake-up serves its own tick and both peers' heartbeats.

## Separate machines

Storage nodes have 4 cores and gateways 8, as in [the figures of that release](scale-up-to-09c3f79.md#method). Options were
switched at run time, for 7 to 10 s each. Equal settings gave a p99 of 51 and 64 ms within one run, so
smaller differences mean nothing.

### Sending sooner: a wrong guess

An order has six round trips, about 20 ms, but took 35 ms. The waits for batches looked like the rest.
24 nodes, 4 gateways, 100,000 orders/s:

| Option (cumulative) | p50 / p99, ms | Writes a second per server |
|---|---|---|
| Default | 35 / 51 | 8,800 |
| A leader never waits for its round in flight | 38 / 76 | 13,700 |
| Oracle calls 0.5 ms apart, 16 in flight | 37 / 60 | 13,800 |
| Gather for 1 ms; for 0.3 ms | 39 / 70; 40 / 74 | 14,500 |
| Gather for 2 ms, and flush when a timestamp arrives | 33 / 51 | 14,300 |

More packets made each slower. Flushing on a timestamp gained 0 to 3 ms on 6 and 24 nodes and lost 7 to
16 ms on 90, so it was dropped. Giving a server two of its four cores, to leave room for the tunnel,
cost 10 ms.

### Fewer packets per gateway

On 90 nodes at 250,000 orders/s, a timestamp took 14 ms and not 6, while no process was busy: a
gateway's packets queued behind each other. Each of a node's four led shards answers each gateway separately.

| Shards per table | Option | p50 / p99, ms | Server cores |
|---|---|---|---|
| 90 | Gather for a third of the reply latency | 71 / 185 | 1.06 |
| 90 | Gather for one reply latency | 50 / 90 | 1.01 |
| 90 | And a server delays a write by 0.7 ms, to join replies | 49 / 124 | 1.06 |
| 90 | Or writes to a gateway at most every 5 ms | 52 / 86 | 1.00 |
| 22 | Gather for a third of the reply latency | 54 / 110 | 0.80 |
| 22 | Gather for 6 ms; for 10 ms | 40 / 86; 35 / 57 | 0.80; 0.77 |
| 22 | **Gather for one reply latency** | 40 / 70, 41 / 67 | 0.78 |
| 22 | Gather for 1.6 reply latencies | 50 / 82 | 0.72 |

Joining replies in the transport saved up to a fifth of the writes and no time. One led shard per node won.
A fixed 10 ms would also delay a fast network, so the gather time is the measured reply latency times
the number of nodes in the last flush, divided by 96.

The price is headroom. With 16 gateways, both layouts stopped at the gateways' limit (2,080,000 with 22
shards and 2,000,000 with 90). With 24 gateways and 22 shards the cluster reached 51% of linear;
[more shards](#more-shards-at-saturation) add little.

A second coordinator loop in each gateway doubled its flushes again: p50 / p99 was 57 / 91 ms with 4
gateways. With one loop filled before the next, it was 43 / 71 ms with 8.

Asking the oracle's followers in parallel with its leader would save a round trip, about 3 ms. It changes
S12 and would not close a gap of 20 ms or more, so it was not built.

### Overload

| Run | Result | Cause | Change |
|---|---|---|---|
| 90 nodes, 1,200,000/s from idle, 30 million accounts | About 740,000/s; 1.8 million resends a second | One thread read a shard's uncached rows, about 65,000 a second. Commits passed that queue, so the router's minimum lag showed no congestion. | Large batches are read in four parts, and congestion also uses the mean lag. The same run then committed everything. |
| 24 nodes, 1,400,000/s | 1,040,000 and 1,230,000/s; 650,000 and 550,000 unknown | When the lag fell, every gateway released its held orders at once. Locks grew older than 3 s and were rolled back. | After a congestion, a shard gets only what it answers in 200 ms. Admission's own limit ([admission.md](admission.md)) came at the same time. Two of three runs then committed 1,405,000 and 1,493,000/s of 2,400,000/s offered, with 2 and 0 unknown. |

The changes of each row were measured only together. At 3,200,000/s on 90 nodes, 2.3% of the orders are
still unknown: a gateway may keep 256 commands open at a shard, and resends and retries have no limit.
That cause is inferred from the counters, not profiled.

### More shards at saturation

With 20 to 24 gateways and 22 shards per table, earlier commits gave a p99 of 297 ms at 1,200,000/s, 477 ms at
1,600,000/s, 12,197 unknown orders at 2,000,000/s, and at most 2,711,000/s. We guessed that the most popular
item's shard was the limit, and planned splitting by load. Before building it, both layouts ran on the same
90 nodes and 32 gateways (1948e71; one run each, 8 or 9 s per rate, profiles of every server at 3,300,000/s):

| Offered | 22 shards per table: committed, p50 / p99 | 90 shards per table |
|---|---|---|
| 1,200,000 | all, 54 / 98 ms | all, 82 / 224 ms |
| 2,400,000 | all, 95 / 260 ms | all, 131 / 283 ms |
| 3,300,000 | 3,284,000, 153 / 1,036 ms | 3,295,000, 160 / 639 ms |
| 4,200,000 | 3,429,000; the rest refused, none unknown | 3,811,000; 559,185 unknown |
| Busiest loops | shopper shards, 68% to 76% | one stock shard, 44% |
| Busy cores of 4 at the last rate, mean / busiest node | 2.7 / 3.2 | 2.9 / 3.4 |

The guess was wrong: the shopper shards saturate first. With 90 shards, prewrites of the most popular item timed
out, and the nodes were near the limit of their cores, a third of which their tunnels take. Splitting by load
could thus gain about 11%, at nearly three times the peak that we need, so it was not built. The gain from
2,711,000 to 3,429,000 mixes more gateways, other hosts and the cheaper hot key.

### Full disks

With 16 GB a node, a cluster that had just restarted needed 13 s to serve 30,000 orders/s, and 10 to 17 s
again after each kill. A new leader read its index pages one at a time, about 11,000 a shard (calculated).
Requesting a batch's missing pages together brought the first second's p99 from 5.5 s to 64 ms. One of
the two kills still cost 22 s, on a node whose index cache was full; that was not profiled.

While the disks filled at 140,000 orders/s, checkpoints once waited for merges, and the rate fell to
between 10,000 and 100,000 for 40 s. The first comparison gave 139,000/s full against 177,000/s empty.
The one in the docs has the change above. Checkpoints have since become larger under a small memory budget,
which was not measured here.
