# Reads, the feed and expiry beside the orders

## Problem

On 90 machines the whole sale failed mostly through what runs beside the orders. As p50 / p99 in ms: fresh stock reads 114 / 522, stale reads 2 / 750, lists 98 / 655.
The servers recovered 11,200 attempts a second although 2,500 were abandoned. On one machine, reads, scans and their timers took about 30% of the servers' CPU.

Most figures below are from `TestReadsBesideAbandonedOrders`: six simulated servers and three gateways, up to 4 ms one way, 1% abandoned, half of the orders on one item, every
hold expiring. "Paused" stops each process for up to 30 ms about once a second. An order takes 14 / 16 ms there, and 14 / 36 paused. None of this has run on separate machines.

## What a fresh read must wait for

An orphan that has all its locks may have been answered, and nothing in a shard tells it from one that was not. So a fresh snapshot must learn the outcome of every earlier
lock of its key, and no rule removes that wait. Only a read that may be stale can avoid it.

| Option | Result |
|---|---|
| The latest applied value, for a stale read | Rejected without a build. It has every old commit, but is no snapshot: stock could exceed `total_supplied`. |
| The lowest `min_commit_ts` of the key's locks | Rejected without a build. It visits every lock of a hot item, and a classic lock has none. |
| **The newest snapshot of a read that arrived before the key's oldest lock** (S40) | Chosen. One lock is read, and S11 already proves it. A refresh is one command for each shard, and never waits. |
| One list for the fresh reads of many callers | Rejected without a build. An item would wait for another's orphan, or take a second round trip. |
| Hints of `commit_ts` from the gateway | Not built. Calculated: the median falls by 15 of 56 ms. Orphans set the p99, and send no hint. Every order would pay. |
| A read pushes a classic attempt's `commit_ts` | Rejected without a build. A hot item's reads would push it again in every round trip, which ends in a rollback anyway. |

| Cost in profiles on four shared cores, one run each | Servers | Gateway |
|---|---|---|
| A fresh read, at 75,000/s in batches: before and after items were built from two rows and a cached number | 1.85; 1.6 µs | 2.5; 1.65 µs |
| A cached read, at 500,000/s: before and after its cache misses overlapped | | 0.6; 0.27 µs |
| A refresh, of which 5,000 items need 50,000 a second on each gateway | 1 µs | 1.2 µs |
| An expiry, from the difference between two runs at 15,000/s. Most of it is the classic transaction. | about 14 µs | |

With one cached item and nothing else, the snapshots that a shard can choose are 100 ms apart. The first lock that lasts 60 ms can then cause a wait, after which the refreshes stay dense.

## When a lock is settled

Each row is one run of the trace, paused, before it had cancellations.

| Rule | Fresh read | Recoveries for each abandoned attempt |
|---|---|---|
| 1.25 × p90, and a recovery settles the other keys | 53 / 94 | 2.1 |
| The same from the lifetimes of fast locks alone | 53 / 91 | 1.2 |
| That, with every primary timed while a feed runs | 54 / 100 | 2.9 |
| That, at 1 × p90 | 54 / 89 | 4.5 |
| That, at 2 × p90 | 54 / 121 | 0.8 |

So a timeout only trades one against the other, and single runs differ by as much as the first two rows. We expected the separate lifetimes to matter, and did not keep them.
The needless recoveries came from the feed, which meets every primary at the 20 ms minimum. They are not all waste: with one gateway stopped for up to 300 ms at a time, orders had a p99 of
183 to 307 ms, and fresh reads of 122 to 144, because the servers finished that gateway's attempts.

The final rules, with three seeds each:

| Build | Fresh read's p99, paused | The same, not paused | List, paused | Feed's p50 | Recoveries, paused |
|---|---|---|---|---|---|
| 069a459 | 99; 97; 102 | | 80 / 103 to 112 | 91 to 94 | 0.62 to 0.66 |
| A range scan waits twice as long, and a read less for a classic lock | 115; 102; 113 | 98; 85; 94 | 40 / 68 to 72 | 79 to 83 | 0.35 to 0.37 |
| And overtaken locks are settled | 100; 107; 90 | 80; 82; 80 | 40 / 64 to 73 | 78 | 0.6 to 1.1 |

Twice the timeout was too long at a round trip of 50 ms: holds of 1 s expired over 2 s late in 2 of 40 seeds. A scan now waits at most 40 ms more, and none of 60 is late.

**The fresh read's p99 is therefore no better than before when hosts pause**, and is 2.5 to 5 times an order's. Its chain is the oracle (8 ms), the trip there (4), the oldest lock's
settlement (34 for a healthy classic lock, about 55 for an orphan), one more round (6) and the trip back (4).
A fixed distance for overtaking would recover a third of the attempts when lifetimes spread widely (calculated), so the distance is the 99th percentile of the healthy ones.

What would shorten it, by calculation: answering from the leader's view once a blocker's commit has been evaluated saves the last round, but is an exception to S5 that must exclude withdrawals
and primaries. With that and hints from gateways and recoveries, an orphan's chain is about 3.3 rounds instead of 5.5.
We also tried letting a read pass the classic locks that had not been acknowledged when it arrived, which S1 allows. It gave 53 / 88 to 94 ms against 51 to 58 / 88 to 93, and was not kept.

Real processes with a round trip of 5 ms, at 4,000 attempts/s on four cores of a loaded machine, one run each:

| Build | Orders | Fresh reads | Stale reads | Lists | Feed | Recoveries of about 480 abandoned |
|---|---|---|---|---|---|---|
| 069a459 | 34 / 72 | 91 / 197 | 6 / 191 | 145 / 266 | 154 / 270 | 264 |
| Without overtaking | 36 / 75 | 96 / 195 | 5 / 76 | 82 / 162 | 148 / 255 | 170 |
| With it | 31 / 73 | 80 / 186 | 4 / 83 | 71 / 169 | 125 / 226 | 712 |

The whole sale at 12,000 attempts/s with holds of 6 s and 100,000 stale reads/s, on four cores of a loaded machine, alternately. The later build also has that day's
changes to the write path, and 069a459 saturated the cores, so this does not show the gain of these rules alone.

| Build | Orders | Fresh reads | Stale reads | Lists | Feed |
|---|---|---|---|---|---|
| 069a459 | 126 / 589; 87 / 257 | 237 / 708; 165 / 442 | 313 / 1,114; 89 / 634 | 397 / 983; 292 / 647 | 348 / 847; 278 / 585 |
| With all of this | 19 / 55; 20 / 58 | 35 / 109; 38 / 139 | 4 / 24; 4 / 24 | 39 / 96; 41 / 101 | 78 / 153; 84 / 185 |

## Lists and scans

A shopper's list asked the oracle four times: twice for a tagged snapshot, and once each for its scan and its read. A given snapshot now needs only some later timestamp that the gateway
has already seen. That alone took the list from 85 to 44 ms.

A page sorted every buffered cell of its window. It now drops a counter's overridden cells first, widens a window that yields few, and keeps a bounded number of one position.
A change costs a scan 0.36 µs with its decoding (`BenchmarkScanOfChanges`), so the sort stayed: a resume token needs it. Listing 5,000 items during a sale fell from 3 s to 0.67 s, at a round trip of 10 ms.
Three consumers that resumed 12 s behind at 25,000 orders/s were 0.2 s behind at their next report. A change costs the gateway about 0.85 µs, so one stream should carry over a million a second (calculated).
A page of a shopper with 300,000 buffered holds still reads each of their keys once.

## Expiry

Every 5 s a load read all pending holds, so a hold of 60 s was read twelve times.

| Option | Result |
|---|---|
| A lower bound on each block's deadlines | Rejected without a build. A capture has its hold's deadline, so new blocks have old deadlines too. |
| An index of deadlines that a leader fills as it applies | Rejected without a build. It is the cheapest, but needs its own proof that no order is behind the cursor. |
| **A far horizon, and finished orders leave the queue** | Chosen. The scan that follows changes already visits them. A full queue falls back to loads. |

The horizon doubles and does not jump, because a load returns keys in hash order, and must end before the first deadline of its window.

## Tests that changed

- `TestRecentItemIsNeverOlderThanItsLimit` has locks of random ages. It allows a shorter lifetime than the exact one, because a snapshot below a lock is dated by an earlier request, and requires the exact one for a tenth of the calls.
- The oracle of `TestCursorHasATagAfterAFailoverOfTheOracle` refuses a snapshot in the future, as the coordinator does.
- The tests of `mvcc` decode a scan's page, which is now returned encoded. Two mutations of S18 have new source text.
- `TestChildWithAnUncreatedAndAnIncompleteVoterNamesItsRemedy` killed a voter 5 ms after a split, by when the child now had a leader. It waits for the state that it needs: the child's second store.
