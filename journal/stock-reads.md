# Stock reads in a sale

## Problem

A sale has 1,000,000 stock reads a second that may be 200 ms stale, with a p99 of 20 ms. As unary calls they took about 45 µs each, half of the gateways' CPU on 90 servers, and missed by seconds.

The cache had a second fault. It read an item again only if a call arrived in the second half of the limit. With 5,000 items and 62,500 reads a second at a gateway, a quarter of the reads are
for items with fewer than 10 calls a second (calculated). Many of those wait for the servers, and in a batch every read would wait with them.

## Options

| Option | Result |
|---|---|
| `max_staleness_ms` in `ReadSnapshot` | Rejected. That call promises one snapshot, and needs the read role, which a storefront should not have. |
| A stream of reads | Rejected without a build: it needs its own memory accounting and has no HTTP form. |
| A cache in the client | Rejected. The client would have to know an answer's age, and other languages would gain nothing. |
| **`BatchGetItems`, with `cached_only`** | Chosen. The first call never waits, and only the uncached items take a second one. The Go client and `bench` do that. |
| Refresh every cached item | Rejected. One crawl of the catalog would load the servers until the items were evicted. |
| **A repeated call earns 16 refreshes, up to 64** | Chosen. An item with one call a second stays cached, and one that is asked for once costs one read. |

## Measurements

Three servers, one gateway and the generator on six vCPUs, whose threads waited for a core two to three times as long as they ran, because other work loaded the machine.
Each run has 8 s of 500 orders/s and 62,500 stale reads/s (Zipf 0.9 over 5,000 items), cold start included. Without those reads the gateway used 3.0 to 3.4 s, which is subtracted.

| Build | Gateway, µs a read | p50 / p99, ms |
|---|---|---|
| Unary calls | 38 | 132 / 860 |
| Batches, and one read for each refresh | 9; 12; 10 | **494 / 1,131**; 2.4 / 23; 2.3 / 19 |
| Batches, and refreshes in groups of up to 16 items of one shard | 8; 7 | 2.1 / 27; 1.9 / 13 |

With a round trip of 10 ms and a load average of 300, unary calls had a median of 8 and 11 s and lost 18% and 29% of the reads. The second build had 0.3 to 0.5 s, and lost none.

**The limit of the design** is the bold run. Once a fresh read takes more than half of the staleness, nearly every batch has uncached items, and those wait.
Refreshes cost by the item and not by the call: up to 50,000 item reads a second for each gateway here. So the cost of a read falls as a gateway's rate rises.

We expected a refresh to cost the gateway 2 µs, and estimated 11 from a profile. That is why refreshes are grouped. A group never spans shards, so an unavailable one delays no other.

### Beside a whole sale

The same processes ran the whole sale at 10,000 attempts/s for 10 s, with holds of 5 s. Two runs each, alternately, with a load average of about 80. Latencies are p99, in ms.

| Stale reads | Their latency | Orders | The feed | Gateway's CPU, s |
|---|---|---|---|---|
| None | | 54; 70 | 158; 209 | 11.7; 11.6 |
| 40,000/s in batches | 26; 66 | 77; 112 | 155; 253 | 16.3; 16.3 |
| 40,000/s as unary calls, which also makes the fresh reads unary | 4,489; 3,211 | 401; 668 | not recorded; 864 | 34.5; 31.1 |

So the limit of 20 ms is missed on this machine, and the refreshes still cost the orders something. An earlier run of 20 s had a p99 of 676 ms for batched reads, and 369 for orders.

## Fresh reads

An item is three rows: its stock, the sum of its adjustments, and its starting stock. The last is created with the stock and never changes, so a gateway now remembers it for up to 65,536 items.
The figures are for `ReadSnapshot` calls of 500 items over HTTP, 200,000 items a run, on the same machine.

| Build | Servers, µs an item |
|---|---|
| Before [resident rows](batch-path.md) | 9.1; 11.2; 9.8 |
| With them | 7.5; 6.8; 5.6; and 9.1; 9.4; 8.5 between the runs below |
| Without the third row | 5.7; 5.8; 4.3; and 7.6; 5.8; 7.7 |

So the runs that alternated fell by about a third, as the number of rows did. The goal of 3 µs is missed. The sum of the adjustments must be read at the same snapshot, and the gateway cannot know that it is unchanged.
One command for both rows, or that sum in the stock's row, would remove it. Neither is built.

## Tests that changed

`TestReadsDoNotGrowWithTheNumberOfCallers` allows one more read for 300 callers than for one, because they make the item popular before its first read has ended.

## Overlapping refreshes

On 90 servers the median gateway's stale reads had a p99 of 161 ms, and its fresh reads of 293. An item had one refresh at a time. So just before the next one
arrived, its age was that of its oldest lock plus **two** latencies of a refresh, each of which asks the oracle and then the shard.

Up to four refreshes now overlap, 20 ms apart while a lock keeps the snapshot old. After slow refreshes they start from a quarter of the limit instead of half.

The trace of `TestReadsBesideAbandonedOrders` for 8 s, with up to 8 ms one way and three times its pauses, has orders of 29 / 56 ms and fresh reads of 128 / 187. Three seeds:

| Build | The hot item's stale reads above 30 ms | Their p99, ms | The other items' |
|---|---|---|---|
| One refresh at a time | 2.8%; 2.9%; 4.5% | 41; 40; 49 | 0.1% to 0.2% |
| Overlapping | 0.6%; 0; 0.1% | 25; 19; 19 | 0 |

- We expected abandoned orders and cancellations to be the cause. Without either, fresh reads still took 112 to 125 ms: some host is nearly always paused, and its ordinary locks last.
- A first version also took the snapshot's lag from ordinary reads, which have none. It then returned to sparse refreshes after every miss, and never recovered.
- **The bound still forces a wait** once a lock is older than about 150 ms, because its order may have been answered. So a stale read's p99 stays near a fresh read's minus 200 ms.
  Counting locked units as sold would never wait, but would show orders that have not committed. That is not built.

## The gateway's refresh at f0241de2

An item that is asked for repeatedly, with a limit of 40 ms to 5 s, is read again once its snapshot has half that age, or a quarter while the servers are slow. That read waits for no order, and gives a snapshot
from before the item's oldest unsettled one. No call waits while that order's age and the servers' answers together stay well within the limit.
A gateway makes up to 200,000 such reads a second, and at most 64 after an item's last call.
