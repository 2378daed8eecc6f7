# Scale

## Problem

An order costs the same eight commands at any size, but a cluster pays per packet, per Raft round and
per fsync. With more nodes the same commands fill fewer of each, and every timer that repeats a message
is multiplied by the number of shards. [docs/scale.md](../docs/scale.md) has the current figures.

## 1,000 processes on one machine

`jorvik cluster up --nodes 1000`, one gateway, `jorvik bench --rate 10000` beside `jorvik verify`, and
SIGKILL for 10 random servers every 10 s. The 32-core VM and its one disk were shared with other work,
and each row is one run, so only large differences mean anything. No run gave a wrong answer.

### Throughput

| Step (each includes those above) | Result |
|---|---|
| 1,074 groups; commands gather 50 us per destination node | The metadata leader went silent 2 s after the first kill; 74,194 of 200,000 orders were unknown. |
| Servers fetch single routes; heartbeats are resent after 1 s; 100 us per node | 82,000 disk writes/s, 973 disk stalls; the run did not finish. |
| No round while a batch's rows load | Almost no commit. The gateway probed every shard. |
| 434 groups; probes are limited to 1,000 shards a second; 200 us per node | 118,755 of 200,000 committed. |
| 400 us per node, up to a whole reply latency | 198,817 committed, p50 2.4 s. An fsync took 115 to 180 ms. |
| Segments of up to 1 MiB are filled with zeros | All 200,000 committed, p50 450 ms. An fsync took 33 to 44 ms. |

The failures were all feedback loops, in which slowness made more work:

- A lock older than its timeout is resolved by its shard's server, which fetched the whole directory
  for that: 1,000 replies of 400 KB at once (calculated). A server now fetches only the route that it needs.
- An unanswered heartbeat was resent after 100 ms, with a search among three other servers.
- A router probes all replicas of a silent shard every 40 ms. With every shard silent, that is 77,000
  probes a second (calculated), and a probe of a leader costs a Raft round.
- An fsync after an append also writes the inode and a block bitmap, which 1,000 logs share. Zeroing
  had been removed because it doubles the bytes of a busy log ([raft-log.md](raft-log.md)). A log whose
  segments stay small is limited by operations and not by bytes, so it is zeroed again.

### Memory and idle CPU

| Change | Effect |
|---|---|
| Metadata connections keep a 2 KiB read buffer, not 128 KiB | The metadata leader's peak stayed at 104 MB: the buffers were a small part of it. |
| Requests are decoded on the loop and not on each connection's stack; small writes take a 4 KiB buffer, not 256 KiB | 104 to 74 MB when idle. |
| The nodes of a copyset send heartbeats in the same phase of the wall clock | Idle CPU of 5.2 cores before; 3.0 to 5.6 after, in seven runs, depending on the other work. |

An idle server's time goes into waking up, with cold caches, and not into its work. In the same
phase, one wake-up serves its own tick and both peers' heartbeats.
