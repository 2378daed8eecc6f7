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

## Lock timeouts and queues at f0241de2

A request that is blocked waits at the shard. For 250 ms after a settled read, every lock of the shard counts as blocking. Once the lock is older than the lock timeout, the
leader asks the lock's primary, and then commits or removes it for all waiters. Locks that block no
one are swept after 3 s, and a fast primary lock after its hold timeout, if that is shorter, but not before 500 ms.

- The lock timeout follows the recent healthy lock lifetimes on that shard. For a classic lock it is twice their 99th percentile. For a fast lock it is 1.25 times
  their 90th, because a recovery commits a live attempt that has all its locks (S24). It is at least 20 ms and at most 3 s, and keeps its value for 6 s without samples.
  A read of a key waits for a classic lock at most 1.5 times the fast timeout, doubled for each retry. A scan of a range waits the fast timeout and as long again, up to 40 ms more.
  The minimum doubles with each retry of an order, but only once for yielding to older ones. An attempt that waited while it had locks is not a sample, or the timeout would raise itself.
- While reads meet locks, a fast lock is also settled once it is *overtaken*: its coordinator has committed a younger lock of that shard, and 99% of the healthy locks
  are overtaken by less. A coordinator that is only slow overtakes nothing. A blocked read of one key allows 8 such settlements,
  and a scan or a settled read 256 (`shard/overtaken_locks.go`).
- An order's priority is its first `start_ts`, plus 2 s × (1 − 1/n) for n items, because a small cart is likelier to complete. Queues are in that order, and every waiter is evaluated
  after a settlement, so one that fits passes one that does not.
- An attempt that meets an older order's lock releases its own, and checks its other keys. Only if they
  pass does it wait for that key alone, and then take the rest. It repeats the checks every 100 ms while it waits. So an
  order that fails any rule leaves the queue to the others. The oldest order never yields, so there is no deadlock.
- A classic decrement that fits beside the older locks keeps its own, and waits for the younger ones.
- A classic attempt whose primary leaves its prewrite unanswered for 400 ms releases its locks, and waits up to 3 s for the primary alone.
  Adjustments, blocks and changes of availability lock their primary first, unless they have yielded at another key, because no order needs its shard.
- A rollback removes the attempt's queued prewrites. One also follows a failed prewrite that was resent, whose copy could still wait. A waiter whose gateway has been silent for 2.5 s
  is dropped.
