# What a round costs, and the oracle's load

## Problem

At 550,000 placements a second, sockets, the Raft log, their copies and the scheduler took about a fifth of the servers' 32 µs an order. The goal for
them is 2.5 µs at 1,000,000 orders/s. On 90 servers the oracle's reply was the longest stage of an order: 14 / 48 ms, at 19,000 requests a second.

Timings below are from three servers and a gateway on 4 of 32 vCPUs, while other work kept the load average at 40 to 100. CPU per order varied by 10%
between equal runs, which is more than any one change gains. So we give shares of one `perf record -e cpu-clock` profile, and counts from the simulation.
**Nothing here was measured at 1,000,000 orders/s, or on separate machines.**

## Most of the cost is fixed

| Unit | CPU | From |
|---|---|---|
| A Raft round of one shard, on its three replicas, without packets and disk writes | 150 µs | 10,500 fewer proposals saved 1.6 s, at 60,000 orders/s; one run each |
| A packet on loopback, both ends and their wake-ups | 50 µs | Profile, divided by the count of writes |
| A round of the log: two writes and two fsyncs, each an exit from the virtual machine | 250 µs | The same |
| Go's `sysmon` thread | 0.03 cores a process | Profile. It polls every 20 µs whenever a process leaves the idle state. |

At 6,000 orders/s the servers used 2.1 cores, as many as at 70,000, because they started more than twice as many rounds. Six servers with 24 shards and
rounds every 3 ms spend about 3.3 cores on these units (calculated). Fewer rounds therefore gain more than cheaper bytes.

## Fewer rounds

A simulation of 90 servers, 16 gateways and 315,000 orders/s, with 1.5 ms each way and no cost for a packet. One seed:

| Rule | Raft messages/s, a server | Order, p50 / p99 |
|---|---|---|
| A round starts when the last has ended, or at a multiple of 3 ms | 1,446 | 11.43 / 15.0 |
| **The same, but not within 1.5 ms of the last start** | 1,201 | 11.56 / 15.2 |
| Only at multiples of 3 ms | 1,154 | 11.55 / 15.1 |
| Only at multiples of 2 ms | 1,684 | 10.84 / 14.1 |

The first rule often started two rounds half a millisecond apart. The third would also delay a lightly loaded node whose rounds are short. The
fourth wins only because packets are free in the simulation; [round-trips.md](round-trips.md) shows that they are not.

From 200,000 commands a second on a node, CPU is the limit, so every round waits for a multiple of 6 ms. In `TestNodesAtTheirPeakStartFewRounds` that
gives 1,400 Raft messages instead of 6,800, and a median of 6.7 ms instead of 2.8. A real disk already spaces the rounds, so the gain there is nearer
to half. A batch counts for at most 128 commands, or one bulk call would put its node into that state. A gateway's loop gathers for up to
4 ms instead of 2, from 40,000 transactions a second on.

## Cheaper bytes

| Change | Effect |
|---|---|
| `Send` copies its parts into a pooled frame and checksums it at once. The writer uses `writev`. | No allocation and one copy for a sent message, instead of an allocation and two. Sending a Raft message fell from 1.9% of the profile to 1.4%, which now includes its checksum. |
| The last loop to become idle wakes the writers. | One wake-up for a packet or a round of the log, not two. Not measured by itself. |
| The log extends a frame's checksum as records are appended. | 0.2% of the profile, on the core that has the bytes. |
| The heap profile samples every 8 MiB. | Its stack traces were 0.9%. |
| Above 16 MiB the log's cache drops entries that every replica has and this one has applied. | Three servers grew by 1,070 MiB instead of 1,340 in 20 s at 70,000 orders/s (one run each). Fresh pages were 7% of a profile's first seconds. |

A sender that hands over its buffer would save the remaining copy, which is 0.25% of the profile. Copying needs no rule of ownership, so we kept it.

## The oracle

Gateways sent 14,600 of the 19,000 requests, and servers 4,150. The oracle's node sent twice as many packets as the median server.

- A gateway's flush made up to two requests, and each recovery or gate check of a server made one. Now the calls of a busy process share a request.
- The oracle counts its clients every 100 ms. Once half of a budget is in use, its replies give each client an equal share as an interval. On 90 servers
  that is 22 ms for a server, and 1 ms for each of 16 gateways. A recovery, an expiry or an order near an item's closing time can wait that much longer.
- The first version sent every busy call from the client's loop. A batch's request would then queue behind the flush's 88 packets, so it is sent at once.
- After 40 ms a client repeated its requests and searched for the leader, which was below the overloaded oracle's p99. Now it does so only if
  no reply has come for 40 ms, or a later request has been answered.
- From 2,000 requests a second, five voters start their rounds 2 ms apart instead of 1. [round-trips.md](round-trips.md#the-oracles-node) measured a third fewer packets
  for that together with a node that leads no data shard, and no gain on a fast machine.

The simulation above sends the oracle 3,800 requests a second. No rule of timestamps changed: a request still answers only calls that preceded it.

## Wrong guesses

- **"A server sends 24,000 packets a second."** That counts the tunnel's segments. The server itself made 4,200 writes: about 1,700 for Raft, and most others replies to gateways.
- **"CRC-32C is slow because the bytes have left the cache."** On bytes that were just copied it still runs at 7 GB/s in a server, against 21 in a benchmark.
  Its tables may be cold too. CRC-32 with AVX-512 runs at 28 and needs none, but is slower on short frames, and would gain at most 0.15 µs an order.
- **"Servers are the oracle's load."** They were a fifth of it.

## Not built

| Idea | Why |
|---|---|
| Reuse the messages that hold a follower's entries | About 0.2 µs an order (calculated). Raft, the log's cache, relocation and recovery all share those bytes, and a mistake would corrupt a replica. |
| Reuse the messages of shard requests | A leader's locks and rows refer to them, which saves a copy. |
| Derive a frame's checksum from those of its entries | A follower checksums an entry three times, but the third pass is only 0.2%. |
| Suppress TCP's acknowledgements on one-way connections | After a loss, a small congestion window would wait 40 ms for a delayed one. |
| Align rounds by the wall clock, and let a leader's own write wait for a follower's | One round of the log in each period instead of two or three: 0.2 to 0.6 µs an order (calculated). All shards would then need the CPU at once. |
| Start a large cluster's expiries every 200 ms | 250 expiries a second added 1,400 packets to each of 48 simulated servers. It would use part of the 2 s that an expiry may take. |

## Tests that changed

- `TestCallsShareRequests` expected 257 requests for 356 calls, and now expects 2 for 300. `TestCallsWaitAtTheLimitOfOpenRequests` checks the limit that it used to reach.
- `TestBusyNodeAlignsItsRoundsAndAQuietOneDelaysNone` expects the new start of a round that follows a late one.
- The tests of `loop.Group` call `AfterIdle`, which replaces `WaitUntilIdle`. Those of frames use the new encoders. Their assertions are the same.
