# Hot keys: escrow locks against the alternatives

## Problem

One item gets 20,000 decrements a second, and 1% of coordinators may die while they hold a lock. A
lock lives for two Raft rounds and a timestamp request. If it is exclusive, its lifetime limits the
item's rate, whatever the number of cores.

## Options

Commit `b585aa8` has them all, and `38056a3` reverts it. `JORVIK_EXPERIMENT` selects one. They change
only the stock counter.

| Option | Rule |
|---|---|
| `optimistic` | Classic Percolator: abort at a lock or at a commit above `start_ts`, and retry at once |
| `backoff` | The same, after a random delay whose limit doubles from 4 ms to 1 s |
| `queue` | One exclusive lock, with a wait queue at the leader |
| `buckets` | 64 counters per item, each as in `queue`. The order ID selects one, and a read sums all. |
| `fallback` | Buckets, but an order tries all 64 before it is rejected |
| `escrow` | The product: a lock holds only its own units |
| `,ttl` | A fixed 3 s TTL instead of the adaptive lock timeout |
| `,no-limit` | Without the limit of 1,024 active orders per gateway that the exclusive options otherwise have |

## Method

```
JORVIK_EXPERIMENT=queue taskset -c 12-19 bench/run.sh --binary ./jorvik --nodes 3 --gateways 1 \
    --cluster-flag --gateway-flag=--fault-abandon-rate=0.01 \
    -- --workload hot --rate 20000 --duration 8s --accounts 100000
```

8 of 32 vCPUs (AMD EPYC, virtio disk), three replicas, fsync, 100 stock reads and 100 order reads a
second. Ranges cover three alternating runs; a single value with (1) is one run. **Other work shared
the cores and the disk** (load average 25 to 1,270). That lengthens every lock, so it costs the
exclusive options throughput and escrow only latency: `queue` reached 95 commits/s in a 3 s trial at a
quieter moment. Trust the orders of magnitude, not differences of a factor of two.

A *miss* is a percentile that falls on refused or unanswered requests. The order p99 leaves out orders
whose first outcome was unknown, which includes the abandoned 1%.

![Commits per second against the offered rate, and over time with a fixed TTL](hot-keys.svg)

The plot shows the first run of each configuration.

## `hot`: one item with ample stock

| Option | Abandoned | Commits/s | Attempts per commit | Order p99, ms | Stock read p99, ms |
|---|---|---|---|---|---|
| `optimistic` | 0% | 15–20 | 5,490–9,393 | miss | 436–2,802 |
| `optimistic` (2) | 1% | 14–20 | 5,441–8,202 | miss | 227–2,949 |
| `backoff` (1) | 0% | 34 | 79 | miss | 144 |
| `backoff` (1) | 1% | 28 | 83 | miss | 2,933 |
| `queue` | 0% | 45–62 | 4.5–6.2 | miss | 41–60 |
| `queue` | 1% | 37–61 | 4.5–6.5 | miss | 66–158 |
| `queue,no-limit` (1) | 0% | 88 | 128 | miss | 43 |
| `buckets` | 0% | 1,479–4,048 | 2.0 | miss | 46–261 |
| `buckets` | 1% | 3,551–3,987 | 2.0 | miss | 96–299 |
| `buckets,no-limit` (1) | 0% | 2,902 | 3.7 | miss | 63 |
| **`escrow`** | 0% | **19,955–19,971** | 1.0 | 20–35 | 24–44 |
| **`escrow`** | 1% | **19,950–19,976** | 1.0 | 26–52 | 89–180 |

Escrow committed all 160,000 orders in every run. Two further runs of `optimistic` at 1% gave no
report: they were still resolving unknown orders at the 70 s limit.

**The abort storm** starts early. `optimistic` commits all of 50 orders/s with 1.1 attempts each. At
100 offered it commits 40 a second with 1,358 attempts each, at 500 it commits 25, and at 2,000 it
commits 9 (one run each). Backoff removes most of the wasted work, but not the limit of one commit per
lock lifetime.

## `sellout`: 5,000 items of 16 units

The demand allows exactly 53,624 commits.

| Option | Abandoned | Committed | Answered, % | False "sold out" | Order p99, ms | Stock read p99, ms |
|---|---|---|---|---|---|---|
| `optimistic` | 0% | 39,960–53,624 | 62–100 | 0 | 169–miss | 23–676 |
| `optimistic` | 1% | 50,329–53,619 | 90–100 | 0 | 365–miss | 45–799 |
| `optimistic,no-limit` | 0% | 53,624 | 100 | 0 | 305–1,262 | 37–274 |
| `queue` | 0% | 53,624 | 100 | 0 | 117–257 | 23–34 |
| `queue` | 1% | 53,624 | 100 | 0 | 33–232 | 16–52 |
| `queue,no-limit` | 0% | 53,624 | 100 | 0 | 49–146 | 21–26 |
| `buckets` | 0% | 17,815 | 100 | **62,836–62,984** | 19–43 | 17–33 |
| `buckets` | 1% | 17,815 | 100 | **62,889–62,988** | 26–59 | 23–33 |
| `fallback` (1) | 0% | 23,021 | 28 | 0 | miss | 26 |
| `fallback` (1) | 1% | 18,129 | 21 | 0 | miss | 46 |
| **`escrow`** | 0% | 53,624 | 100 | 0 | 26–71 | 17–57 |
| **`escrow`** | 1% | 53,624 | 100 | 0 | 22–36 | 14–24 |

A wait queue is adequate here: popular items sell out at once, and a rejection takes no stock lock.
Buckets give wrong answers, because an empty bucket does not mean an empty item. The fallback corrects
that at 64 sequential probes per rejection.

## The orphan stall: 1% abandoned, fixed 3 s TTL

| Option | Workload | Commits/s | Order p99, ms | Stock read p50, ms | With the adaptive timeout |
|---|---|---|---|---|---|
| `queue,ttl` | `hot` | 10–25; none in 4 of 8 seconds | miss | 1,012–1,425 | 37–61 commits/s |
| `buckets,ttl` (1) | `hot` | 1,090; none in 3 of 8 seconds | miss | 2,703 | 3,551–3,987 commits/s |
| `escrow,ttl` | `hot` | 19,856–19,915 | 44–369 | 3,031 | Read p50 54–97 ms |
| `escrow,ttl` | `sellout` | 6,677–6,684 | 1,532–2,343 | 5–13 | Order p99 22–36 ms |

Escrow alone does not remove the stall. Orders pass an orphan while stock is ample, but every reader
waits for it, and so do the orders for the last units.

## Fairness

- `optimistic` omits the read that classic Percolator makes before its prewrite, which favours it.
- `queue` hands the lock over without an abort. But a blocked order locks the stock first and its other
  keys afterwards, so it holds the lock for one more round. Locking the stock last was not built;
  twice the rate (an assumption) would still be under 1% of the demand.
- The limit of 1,024 active orders was meant to help the exclusive options. On `sellout` it hurts them,
  so both forms are listed.
- 16 units in 64 buckets is the worst case for buckets, though every item that sells out passes through
  it. More buckets would raise the `hot` rate and make both this case and reads worse.

## Choice

Escrow locks with the adaptive timeout: the only option that commits the offered rate on one item and
sells exactly the stock. Its cost is that a reader waits for every earlier lock on the counter. With 1%
abandoned on `hot` there is nearly always an orphan among them, so a stock read takes a lock timeout.
