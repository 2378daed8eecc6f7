# What the slowest 1% waits for

Runs are `bench/run.sh` with 6 servers and 2 gateways on 32 vCPUs, 10 to 20 s each, one per row. The host
has other tenants: when its steal time passed about one core, p99 doubled whatever we changed, and with 13
cores stolen the cluster could not reach 300,000 orders/s. Rows compare runs with little steal time unless
they say otherwise.

## Checkpoints

All replicas reached the log's trigger together, and ran two checkpoints at a time on each server. Seconds
without a checkpoint had a p99 of 20 ms, and the others 35 to 55. Checkpoints now run one at a time until
one is overdue. With that and a larger heap, the range was 25 to 39 ms and the run's p99 went from 36.6 to
31.6; the larger heap alone later showed no gain.

## The first seconds

A process's first touch of a huge page takes 7 ms on this machine, in whichever event loop allocates. Each
collection now starts a goroutine that faults the heap in up to the next goal. Runs at 280,000 orders/s on
untouched memory:

| Population | p99, ms | Worst second |
|---|---|---|
| None (with steal time) | 105 | 134 |
| 32 MiB per call: the first attempt, and worse than none | 418 | 581 |
| 2 MiB per call | 42 | 60 |

A long `madvise` holds the lock that the runtime's `mmap` waits for, and then every allocation waits.

## Threads and collections

`cluster up` gave each of the 8 processes 16 threads. Idle threads spin, and all of them mark during a
collection. The gateway also kept 8,192 gRPC workers, whose stacks made a mark phase last 30 to 60 ms, most
of it in assists on the coordinator's loop.

| Load | Setting | p99, ms |
|---|---|---|
| 330,000 streamed | 16 threads / 6 threads | 35.1 / 32.6 (p99.9: 48 / 42) |
| 300,000 streamed | 8 threads and one coordinator loop | 62; the loop was saturated |
| 180,000 unary | 8,192 workers / none / 2,048 / 2,048 and 8 threads | 297 / 309 / 62 / 53 |
| 180,000 unary | 2,048 workers, 2 GiB of heap headroom | 647; rarer collections, but longer |
| 50,000 reads beside 150,000 orders, read p99 | 8,192 workers / none / 1,024 / 1,024 and 8 threads | 77 / 57 / 66 / 50 |

The defaults are now twice the even share of cores, a loop per 6 threads, and 256 workers per thread.

## The batch interval

At 330,000 orders/s:

| Gateway gathers | Shortest round | µs per order | p50 | p99 |
|---|---|---|---|---|
| 2 ms (kept) | none (kept) | 70.8 | 17.5 | 35.1 |
| 3.5 ms | none | 68.9 | 22.1 | 44.0 |
| 1 ms | 3 ms | 70.8 | 16.3 | 34.0 |
| 2 ms | 3 ms | 70.0 | 20.6 | 40.4 |
| 2 ms | 4.5 ms | 67.4 | 20.5 | 42.5 |

The rows with 3.5 ms, and the last two, had a little steal time. Longer intervals buy at most 5% of the CPU,
because batches already grow when the CPU is short. The variants were constants, so no code was kept.

## An idle cluster

At 1,000 orders/s the median was 6.0 ms. A prewrite that had to read its row first started an empty round,
and then waited behind it. So did prewrites behind rounds of secondary commits, which no caller waits for.

| Change | p50 | p99 |
|---|---|---|
| Parent | 6.0 | 8.8 |
| Such rounds stay open for up to 10 ms | 5.5 | 8.0 |
| The delay before a second round in flight grows with the shard's locks, from zero | 5.2 | 7.4 |
| Both | 4.9 | 6.6 |

The rest is two fsyncs and about 16 wake-ups of an idle virtual CPU.

## One hot item

At 300,000 orders/s, `hot` failed three runs in a row (57, 59 and 67 ms) while `zipf` passed. The hot
shard's loop was 63% busy, and 29% of that was lookups in the Go map of its locks, probably because one
insertion and one deletion per order fill it with tombstones. With a chained table (3235179) the loop is
46% busy. Alternating runs of 60 s:

| | p99, ms |
|---|---|
| Map | 47, 55, 55 |
| Chained table | 43, 39, 65 |

The median improved, but the worst run did not, so the map was not the only cause. Rollbacks of live
attempts by blocked readers are not it either: one run had 195 in 18 million orders. Single seconds still
reach 100 ms.

Execution traces of every process (`/debug/pprof/trace`), beside the steal time of each second, found three causes:

- **The host.** One run had a p99 of 80 with four cores of steal time on average, and the next two had 25 with none.
- **The write buffer's index.** It was brought up to date before a lookup. Once a shard's counters are cached,
  lookups are rare, and each blocked the loop for 15 to 50 ms. A leader now indexes after every entry.
- **The hot loop slows to less than half** for 30 to 100 ms at a time, and a backlog forms. Its thread is on a CPU
  throughout, with no run-queue delay and no collection, so we suspect the host's caches or sibling threads. The only
  remedy was headroom. Its lock lookup (24% of the loop) was a chain of cache misses inside the prefetch step, and is
  now prefetched in two stages. The S9 table (6%) took its slots from hash bits that hardly vary between
  milliseconds, so probes were long. The loop went from 51% to 41% busy.

The changes were timed only together with those of the next section, alternately on a quiet host:

| p99, ms | 4d643ed | 1948e71 |
|---|---|---|
| `hot`, 300,000/s, 60 s | 40, 63, 69 | 40, 34, 47 |
| 50,000 reads/s beside 150,000 orders/s, 20 s | 60, 69, 61 | 55, 40, 75 |
| Unary, 180,000/s, 20 s | 46, 45, 42 | 42, 39, 42 |

Servers also take about 2,500 page faults a second, apparently on memory that the runtime has returned to the
kernel. A heap goal that decays over minutes, instead of following the live heap, cost 1 GiB in all, left 80% of
the faults and the same p99 (33 and 35 against 34), and was dropped uncommitted.

## A backlog of unary calls

Near 180,000 unary calls a second, a short stall could grow to a second. gRPC read the whole backlog and started a
goroutine for each call. These cost 63 µs instead of 10 until their first wait, and the coordinator's loops
were runnable behind them for up to 160 ms. A connection with a backlog now yields between reads. On a host that
withheld about one core, at 170,000/s:

| Reader | p99, ms | Slowest order, ms |
|---|---|---|
| Unchanged | miss, 688 | 1,942, 1,630 |
| Yields after each 4 KiB | 350, 426 | 524, 610 |
| Yields twice | 344, 373 | 477, 520 |

At 190,000/s, 8 KiB (kept) gave 827 and 778 against 1,040 and 1,729, and 32 KiB was no better than nothing. This limits
the damage and adds no capacity. The traffic counters also became atomic, because a loop that blocked on their mutex
waited 15 to 40 ms to run again; that was not timed by itself.

## The generator's collections

With 50,000 reads a second through grpc-go, the generator's heap of a few megabytes was collected very often. `GOGC=3000`
helped the typical second, but 1.5 GiB of untouched memory added stalls. The generator now has the servers' settings. The
median second's p99 fell from about 35 to 24 ms, and the reads' p99 went from 64, 45, 57 to 56, 53, 47 over 20 s, in which a
single stall decides. Over 60 s on another host it was 37, 38, 37.

## Left

A fresh read of the hot item waits for the slowest of the locks in flight, so its p99 is near the orders'
p99.9. With abandoned attempts it waits one lock timeout. Letting a reader push the commit timestamps of
live attempts would avoid that, at a write per lock.
