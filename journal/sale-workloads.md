# Measuring a whole sale

## Problem

The published figures were for bare placements, and `bench` could not describe a real sale. It captured each order within
milliseconds, dropped a capture silently if it had no order, accepted any "sold out" once units could return, sent the whole feed to
every worker, queued calls behind 4,096 open ones, and reported a call without a result as a wrong answer.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Keeping shares under `--rate` | `scale_call_rates`; stock follows the number of orders, as before | Scaling every workload's call rates would change existing runs. |
| The ideal store's returns | Its own commits get their payments, which are a function of the order's index. The merge needs only the workload. | Replaying the run's returns: they belong to orders that the ideal store may not have committed, and a store that sold less would be compared with a lower ideal. |
| A false "sold out" | A lower bound of stock over time: sales at their due times, returns at their acknowledgement. Only the answers that no earlier one implies are kept. | Bounds from reads say nothing about the time between two reads. Timestamps instead of clocks need a `commit_ts` for every sale in memory, and give no bound while nothing commits. |
| The same with several workers | Each exports at most about 60,000 events of a kind, and only for items that it saw sold out. The merge allows for the spread of their clocks, measured against `commit_ts`, plus 100 ms. | Full histories: 3 million cells a worker for ten minutes at 1 s (calculated). |
| The feed | Partition p goes to worker p modulo their number, and the merge compares the counts. The others repeat their final reads while late expiries reduce the mismatches. | |
| Abandoned orders | Unknown orders are left out of p99 only up to `abandoned_fraction`. | Leaving out all would excuse a store that loses replies. |
| Stale reads | One unary `GetItem` each, since the API has no batch. | A cache in the generator would measure nothing. |

The check of "sold out" finds units that stayed in stock for the whole call. It misses a single false answer about an item whose returned units sell
again sooner than the feed shows their expiry, or, with several workers, within the coarser history's resolution: 2 s for ten minutes and 200 sold-out items.
"Stock reserved" is only checked against the units that were ordered. The first rule required more of them than the stock, and failed `TestContention` with 1% abandoned,
on one order. That rule was wrong: an abandoned attempt's lock and its retry's both reserve units, so the last unit can be reserved before it is ordered. This cause is
inferred from the protocol, not traced. Each order now counts four times, which is an allowance and not a proved bound.

Share of the attempts that the ideal store commits, at 10,000 attempts/s:

| Workload | `stock_per_order` | 20 s | 2 minutes | 10 minutes |
|---|---|---|---|---|
| Whole sale | 2.2; 2.6 | 54%; 56% | 56%; 58% | 56%; 58% |
| Ticket sale | 0.5; 0.7; 1 | 12%; 13%; 15% | 14%; 15%; 17% | 15%; 17%; 19% |

So they have 3 and 0.58. At full size, 150 million attempts, it commits 60.2% and 15.7%. On a heavily loaded machine that replay took 37 s for the whole sale,
and 216 s and 660 MB for the ticket sale, whose purchase limits are in a map.

A mistake: a run without expiries closed its feed once it had seen every placement, before the last captures. It now counts ended holds too.

Changed tests: `TestSaleMakesEveryCall` required a share of the ideal within 15%, which measured the test machine; `TestStockReservedIsCountedApart`
now requires the exact figures of a run without returns. Two tests of wrong answers last 4 s, so that a starved process still gets answers in time.
`TestMergeReconcilesWorkers` gives its workers one start time, as the command requires, because "sold out" is now checked across workers by time.

## The generator's CPU time

`go run ./bench/generatorcost` on six shared vCPUs, while the machine's load average was 250 to 330. Runs of 3 or 4 s differ by 10% or more.
The figures include the kernel. An almost idle generator takes 0.19 cores.

Orders on streams, `-rate 800000`. Each row includes the kept ones above it.

| Change | µs an order | |
|---|---|---|
| None | 2.07, 1.96, 1.96, 2.05, 2.20 | |
| Requests are encoded without building them | 1.99, 1.86 | Kept |
| Results are decoded into the previous response's | 1.80, 1.87 | Kept |
| UUIDs are formatted eight digits at a time | 1.77, 1.85, 1.91, 1.84, 1.89 | Kept; within the noise |
| 250,000 orders/s a stream instead of 100,000 | 1.50, 1.77 | Dropped: it also changes the gateway's load, and so every comparison with earlier figures |
| Each sender counts its own ordered units | 1.65, 1.92, 1.85, 1.82, 1.89, 1.96 | Kept; within the noise here. The shared counter had 8% of the profile, and more cores contend more. |
| `time.Sleep` instead of `nanosleep` | 1.52, 1.66, 1.71 | Dropped: it adds up to 1 ms to measured latency |
| A `timerfd` instead of `nanosleep` | 1.65, 1.66, 1.74 | Dropped: its effect on latency in a busy process was not measured |

The aim of 1 µs is missed. From 200,000 to 800,000 orders/s each further order costs about 1.3 µs. The rest is per message: a sender wakes and
writes every millisecond. At 50,000 orders/s on a real cluster that is nearly all, and the old and new generators both took 5 to 6 µs an order.

| Other call | Before | After | Change |
|---|---|---|---|
| Capture, at 200,000/s | | 2.5, 3.5 | Those of 2 ms share a batch call. |
| Fresh read, at 200,000/s | | 1.9, 2.3 | Those of 1 ms share a `ReadSnapshot`. The idle 0.19 cores are subtracted. |
| Stale read, each further one from 20,000 to 100,000/s | 5.0 | 1.6 | The request's header block is encoded once, frames are read in place, and a slice replaces the map of calls. The stand-in gateway fell behind at 100,000/s. |
| Decoding a change of the feed, in a microbenchmark | 1.08 to 1.25 | 0.60 to 0.68 | The previous response's orders are reused. |
| Capture through the Go client, at 50,000/s | 26, 27 | 24, 25 | No context of its own. Each call still has a goroutine. |

At 100,000 captures/s through the Go client, the run fell 5 s behind: calls left their shared messages and were sent alone, and a third of the profile was the collector
shrinking the stacks of waiting goroutines. The client needs an asynchronous capture, as it has for orders, before `--interface client` can drive a whole sale from one process.

Loading was not faster with one allocation for a call's identifiers: 261,000 and 291,000 accounts/s before, 276,000 and 299,000 after, with three servers and a gateway on five cores.

## What `bench` checks at f0241de2

| When | Check |
|---|---|
| Each result | It matches one sent order. The workload can produce its outcome. Its `commit_ts` is at least every one acknowledged before the send. Duplicates get equal outcomes. |
| Each read | Stock includes every acknowledged commit and no unsent order. A stale read includes those acknowledged `max_staleness_ms` earlier. An acknowledged order has its record, hold and coupon, and is in its shopper's list. |
| Each capture or cancellation | It returns the order in that state. It is too late only near the end of the hold. |
| Each "sold out" or "stock reserved" | Enough orders had been sent to exhaust the item. For "stock reserved" their duplicates and retries count too, because each send can hold a lock. |
| Each "sold out" | The starting stock, plus the units that had returned when the order was due, minus those of the committed orders due before its answer, is below its quantity. If nothing returns units, no later order commits, and no later read shows the unit. |
| At the end | Every unknown resolves. Stock, balances, shared coupons and purchase limits agree exactly with the answers. 1,000 sampled orders have all their effects or none. |

An expiry counts as a return once the feed has shown it, so that check needs `feed_consumers`. With several workers
it uses a coarser history, and allows for the measured difference between their clocks plus 100 ms.

Each worker reconciles up to 1,000,000 balances, or 20,000 if it reuses accounts. `jorvik audit` checks
every row, and `jorvik verify` checks every read exactly (guarantees.md).
