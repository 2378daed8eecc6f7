# The waits that are not the protocol's

## Problem

[Fast commit](fast-commit.md) needs two round trips. On separate machines an order still took 12 to 20 ms where two bare round
trips took 4 to 6. The suspects were the gateway's gather time, the limit of four confirmations in flight, a pipeline delay
without a timer, the leader's own fsync, the prefetch of `start_ts`, and the number of packets.

Commit ddb9bc0 (reverted by 0f9c246) has a run-time switch for each idea. One run switched every 3 s, left out the first second, and
repeated the series two or three times. Storage nodes have 4 cores and gateways 8, as in [the figures of that release](scale-up-to-09c3f79.md#method).
With equal settings p99 varied from 20 to 40 ms, so only medians, stages and packet counts separate the options.

## Each idea by itself

24 nodes, 4 gateways, `zipf` at 250,000 orders/s. Two bare round trips took 4.1 / 8.2 ms. Segments are those of TCP on a server,
the tunnel's included.

| Change | p50 / p99, ms | Wait for a round, ms | Segments/s | Kept |
|---|---|---|---|---|
| None | 11.6 / 23 | 1.4 / 5 | 77,000 | |
| A timer starts the overlapping round, at multiples of 3 ms | 12.5 / 25 | 1.1 / 4 | 80,000 | yes |
| The same without alignment | 12.8 / 37 | 1.3 / 4 | 77,000 | |
| A round waits up to 1 ms for rows that are being loaded | 12.7 / 30 | 1.4 / 5 | 74,000 | yes |
| A packet waits up to 0.5 ms until the server's loops are idle | 11.4 / 19 | 1.4 / 4 | 56,000 | yes |
| And so does an fsync | 11.9 / 35 | 1.4 / 4 | 50,000 | yes |
| Two servers share one connection, so replies carry the ACKs | 11.6 / 21 | 1.3 / 4 | 70,000 | |
| Replies to commits wait for the next round | 12.6 / 25 | 1.4 / 5 | 72,000 | |
| The leader does not wait for its own fsync | 13.1 / 31 | 1.4 / 5 | 72,000 | |
| A prefetch of 65,536 `start_ts` | 12.0 / 25 | 1.4 / 4 | 74,000 | |
| Gateways gather for 8 ms instead of 2 | 13.7 / 24 | 1.1 / 4 | 48,000 | |
| Never a second coordinator loop | 11.8 / 26 | 1.4 / 5 | 74,000 | |
| The kept ones, shared connections and no wait for the fsync | 10.6 / 22, 10.4 / 20 | 0.8 / 3 | 51,000 | |

No change gains by itself in the median. The timer alone starts more rounds, and so more packets; it pays once aligned rounds
share their packets. A second cluster (two round trips: 5.5 / 8.7 ms when idle) compared additions to the kept set:

| Change | p50 / p99, ms | Packets/s, server | Packets/s, gateway |
|---|---|---|---|
| None | 15.1 / 32 | 19,200 | 38,900 |
| **The kept ones** | **14.0 / 27** | 13,000 | 28,400 |
| And shared connections | 12.9 / 27 | 12,200 | 31,000 |
| And rounds 6 ms apart | 13.9 / 30 | 11,000 | 25,600 |
| And gathering for 4 ms | 13.2 / 29 | 13,100 | 20,300 |
| And a stream's results wait for idle loops; or 1 ms | 13.5 / 29; 14.0 / 30 | 13,500 | 29,400 |
| And a primary's commit starts a round | 13.1 / 30 | 13,700 | 30,000 |

The last row can change nothing at this rate, so differences of 1 ms are noise here too.

- **Shared connections** save a tenth of a server's packets, and gained nothing on 90 nodes (29.1 / 107 against 29.1 / 118). A server
  would send on a connection whose peer it has not dialed, which the address checks do not cover.
- **The leader's fsync** takes 0.4 ms and ends long before a follower answers. Skipping it would let the applied state pass the
  durable log, for no gain. A leader with a slow disk hands over instead.
- **The prefetch** was a wrong guess: at most 7 of 75,000 orders a second found no `start_ts`.
- **Results on a stream** were another. We took the gateway's loopback packets for them, but most are the tunnel's.
- **64 confirmations in flight** instead of 4 changed nothing measurable. It stays, because the callers pace their rounds, and
  at 4 a round waits for a whole round trip once that exceeds 4 ms.

## Fewer leaders: a loss at the peak

With all leaders of a copyset on one node, a gateway sends 30 packets per flush instead of 88, and gathers for a third of the time.
But that node does three nodes' evaluation on four cores.

| p50 / p99, ms | Spread | One leader node per copyset | Its wait for a round |
|---|---|---|---|
| 24 nodes, 250,000/s, no other change | 11.6 / 23 | 14.5 / 49 | 1.6 / 9 |
| The same with the kept changes | 10.6 / 22 | 11.3 / 32 | 0.9 / 4 |
| 90 nodes, 1,200,000/s, with the kept changes | 19.1 / 50 | 21.4 / 86; gathering for 6 ms: 19.3 / 71 | 1.6 / 21 |

The gateways' reports for 250,000/s on 90 nodes were lost, and it may win there. It would then have to follow the load, and a sale
starts within a second, so it was not pursued. Moving data leaders off the oracle's node shortened the oracle's replies on 24
nodes (7.0 / 15 to 4.8 / 11 ms, measured only with the concentration), and changed nothing on 90 (20.1 / 64 and 20.1 / 56).

## Flushing sooner: a loss again

On 90 nodes a gateway gathers for 88/96 of its reply latency. What a shorter time saves, the packets then spend in queues.

| Cluster, rate | Divisor | Gathering | Prewrite | Order |
|---|---|---|---|---|
| Quiet hosts, 1,200,000/s | 96 | 4.2 / 11 | 9.5 / 30 | 19.1 / 50 |
| | 192 | 2.8 / 7 | 12.8 / 39 | 21.0 / 60 |
| Busy hosts, 250,000/s | 96 | 5.2 / 22 | 11.5 / 45 | 22.9 / 75 |
| | 144 | 4.3 / 16 | 13.4 / 48 | 23.8 / 78 |
| | 216 | 3.4 / 13 | 15.0 / 55 | 25.6 / 79 |
| Busy hosts, 1,200,000/s | 96 | 6.2 / 25 | 13.9 / 62 | 29.1 / 118 |
| | 72 | 7.7 / 32 | 12.3 / 50 | 29.3 / 100 |

The divisor stays 96. 24 gateways instead of 16 gave 31.4 / 110, because each server gets more packets.

## What sets the tail

Machines whose hosts withhold cores. On the quiet cluster one server lost 1.3 of 4 cores: its rounds took 9.8 / 79 ms against
2.5 / 5, and it had 4.5% of the orders. Without the kept changes that run gave 20.1 / 64 ms. On the busy cluster 30 servers lost
0.5 cores or more, and two bare round trips took 8 / 23 ms. At 250,000/s seven gateways then had a p99 of 48 to 55 ms, and the one
that lost 3.2 of 8 cores had 102. A slow follower does not show, since a round needs only the faster of two.

On the cluster of the ten-minute sale, 1,200,000/s took 22.7 / 52.5 ms. All gateways had their bad seconds together, so servers caused them: six to
eight had rounds of 7 to 10 ms at the median, against 3. The monitor took the leaderships from the worst for 10 s at a time. A lower
threshold than its 2 x baseline + 10 ms is the next thing to try, and was not measured. With 12 gateways the result was the same, and with 10 worse.

## The oracle's node

In the ten-minute sale the oracle moved to a slower machine. Its replies went from 7.7 / 19 to 15.6 / 38 ms, and orders from 18 / 32 to 23 / 45. Every order
waits for that node, and it sent 12,000 packets a second against 5,000 elsewhere. Commit 0751963 (reverted by 5c2b1bc) lets it lead no data shard, and starts
the rounds of five voters 2 ms apart instead of 1. Alternating runs on 90 nodes, both changes together:

| | Without | With |
|---|---|---|
| Packets/s that the node sends at 1,200,000 orders/s | 11,300 to 12,300 | 7,800 to 8,300 |
| The oracle's replies | 6.9 / 15, 7.4 / 16, 7.3 / 17 | 7.1 / 15, 8.6 / 20, 7.5 / 15 |
| Orders at 1,200,000/s | 22.4 / 45, 23.3 / 46, 23.3 / 53 | 21.9 / 41, 24.2 / 56, 24.2 / 56 |
| Orders at 250,000/s, 1% abandoned | 18.3 / 33, 18.7 / 37, 20.1 / 45 | 18.7 / 35, 19.7 / 44, 19.8 / 34 |

That cluster's oracle had a fast machine, and gained nothing; a neighbor then leads two shards. The change may help on a slow machine, which was not
measured, so it is not in use. Choosing the fastest voter as the oracle's leader was not tried.

## Fast against classic commit

[The figures of that release](scale-up-to-09c3f79.md#fast-and-classic-commit) have the runs. Fast commit halves the median and p99, commits as much with a dead shard, and
stays the default. Its worst run with abandoned attempts (29 / 115 ms) was worse than every classic one; a server was found degraded in it, and the
cause was not traced. Recovery makes an abandoned order's retry slower (137 against 79 ms), but half as many orders need one.

## With 10 ms between processes

`hot` at 2,000 orders/s with 100 captures a second, behind a proxy that delays each direction by 5 ms. Medians in ms, three runs each,
alternating, on an otherwise idle machine with 32 vCPUs:

| | Order | Order read | Capture | Hot item's read |
|---|---|---|---|---|
| Round trips of the protocol | 2 | 4 | 8 | 8 |
| As many bare round trips through the proxy, at 11.3 ms | 22.6 | 45.2 | 90.4 | 90.4 |
| Before (e738330) | 26.0, 26.0, 25.6 | 49.2, 49.4, 48.6 | 95.2, 95.2, 93.7 | 100.4, 100.9, 99.3 |
| After (ca94bf8) | 25.1, 24.7, 25.0 | 48.6, 47.9, 48.4 | 94.2, 93.2, 93.7 | 97.8, 96.8, 97.3 |
| Goal | 28 | 45 | 90 | 90 |

The proxy's timers fire late, so three goals are below the floor. Above it, each pair of round trips costs 0.8 to 1.7 ms: an fsync
and the wake-ups. With two clusters on that machine, the steps to an order's median were:

| Change (cumulative), two runs | ms |
|---|---|
| None | 27.1, 27.0 |
| The kept changes above | 26.5, 26.4 |
| No gathering and no pipeline delay | 26.2, 26.1 |
| No interval between the oracle's rounds or calls | 26.1, 25.9 |

The gather time and the pipeline delay followed the number of transactions and locks in flight, which grow with the distance and not
only with the load. They now follow rates, and are zero here. The oracle's intervals stay, because they protect one node from all gateways.
Letting a primary's commit start a round shortened the hot item's read by up to 3 ms; it costs an idle shard a round for each order,
and was not kept.

Fewer round trips would need other rules, and none was built:

- A read needs a confirmed timestamp and then a confirmed leader. Only asking the oracle's quorum directly saves one (S12).
- The hot item's read arrives after 2.5. The newest lock that it must wait for lives for 4 more, because a secondary commits after
  its primary (S22), and the reply takes 1.5 (S5).
- A capture reads the record, locks, takes a timestamp and commits. An unconfirmed first read would save one, but misses an order
  whose primary has not been committed yet. S16 keeps a capture classic.

## One machine

`bench/run.sh --binary ./jorvik -- --rate 350000 --duration 12s`, 32 vCPUs, alternating. All changes together:

| | p50, ms | p99, ms | Servers, µs an order | Of that in the kernel |
|---|---|---|---|---|
| Before (e738330) | 11.6, 10.6, 10.9 | 27.8, 26.6, 22.0 | 48.0, 47.0, 46.1 | 14.8, 11.6, 11.1 |
| After (ca94bf8) | 12.0, 10.3, 10.2 | 27.0, 20.0, 19.7 | 42.9, 42.8, 42.7 | 8.5, 8.7, 8.9 |

The new timing made `TestBulkReadsYieldToOrders` fail. It already missed its p99 with 3 of 12 seeds, and then with 6: scans yielded
only once an eighth of the orders took 25 ms. Not raising their number while any order was slow left 3 failures, a threshold of 20 ms left 2, and
16 ms leaves none.
