# The store's format 2

## Problem

At 400,000 orders/s an order cost the servers 6.8 µs in checkpoints and 5.6 µs in lookups, and wrote 1,484 bytes before any
merge. The budget for 600,000 orders/s is 4 µs, 2 µs and 1,400 bytes with merges. In the profile, S2 and the checksum were a quarter of a
checkpoint and `pwrite` another quarter; `pread` and decompression were two thirds of a lookup. A change feed, expiry
and a cold start on a full disk needed a new format too, and it should change once.

## Method

All times are from an otherwise idle 32-vCPU AMD EPYC virtual machine with a virtio disk, three alternating runs of each build.

| Name | Command |
|---|---|
| Cluster | `bench/run.sh --binary ./jorvik --output out --profile 17 -- --workload zipf --rate 400000 --duration 20s`; µs are the six servers' profiles divided by the orders |
| One replica | `go test ./internal/mvcc -run '^$' -bench 'Checkpoint$\|Load$' -benchtime 1x`; CPU time, without huge pages |
| Cold | `go test ./internal/storage -run '^$' -bench ColdStart -benchtime 1x`; the host may cache the virtual disk |

## Result of templates and the cache together (`40d0148` to `fa5f1cd`)

| Cluster, per order | Format 1 | Format 2 |
|---|---|---|
| Checkpoints, µs | 8.8 (the machine's first run), 6.9, 6.8 | 5.8, 5.6, 5.5 |
| Lookups, µs | 5.2, 5.7, 5.6 | 2.0, 2.0, 2.0 |
| File reads by lookups | 1.04 | 0.01 |
| Bytes written; of those by checkpoints | 1,484; 626 | 1,359; 489 |
| Servers' CPU, µs | 46.2, 42.2, 42.7 | 39.6, 40.2, 40.6 |
| p99, ms | a miss, 63, 52 | 43, 34, 36 |
| Servers' resident memory at the end, GiB | 8.0, 7.1, 7.4 | 8.0, 7.9, 7.9 |

## Dense blocks

The advice was to store each identifier as a suffix of the previous cell's. But the store does not know where a
value's identifiers start, and the previous cell in hash order has a random other layout.

| Option | Bytes per order and replica | Verdict |
|---|---|---|
| S2 on 1 KiB blocks | 204 | Format 1 |
| Deltas of positions and versions, shared key prefixes, plain values | about 210, calculated | No better than S2 |
| XOR with an earlier cell of the same size, one header byte a word | about 188, calculated | The headers cost most of the gain |
| Templates, clustered around a seed record | 164 | Similarity to the seed mixed layouts of equal size, and order runs fell back to S2 |
| **Templates, split at a frequent byte** | **153**: order 56, coupon 43, hold and balance 54 | Chosen. The first byte with one frequent value is usually a length, and fixing it aligns the rest. |

The version is part of the record, so timestamps lose their high bytes and a counter's log index vanishes with no
special case. A template fixes the stored size, so a lookup skips cells without decoding them.

Templates fail when identifiers vary much in length. With e-mail addresses and one to five lines of varying item IDs
(`words`), an order cell took 118 bytes without its index, against 110 with it in format 1. So the writer tries S2 on the last eighth of its sample, which it does not train on, and
compresses the run if that saves an eighth: 97 bytes.

| One replica, per order | Format 1 | Templates alone |
|---|---|---|
| Checkpoint, µs | 1.58, 1.87, 1.74 | 1.36, 1.35, 1.34 |
| Merge, µs | 1.66, 1.84, 1.77 | 1.73, 1.92, 1.62 |
| `words`: bytes | 245 | 204 |
| `words`: checkpoint; merge, µs (medians) | 1.95; 1.89 | 1.80; 2.06 |
| Coupon lookup, µs (`maxCachedPartitionSize = 0`) | 3.6, 3.9, 3.9 | 3.1, 3.5, 3.0 |

Wrong guess: that dropping S2 would halve a checkpoint. In profiles of a busy machine S2 was 1.5 of 6.9 µs, and templates cost 0.8.

A test found that a merge's output could exceed its input. A block's first cell has its whole key, and the sample
held that form only for the first cell of a position, so it matched no template. The sample now has both forms.

## Lookups without a system call

| Option | Verdict |
|---|---|
| `mmap` | Not built. A page fault blocks a thread that Go counts as running, so one slow read would stall a collection, and with it Raft's heartbeats. An I/O error is a signal, and the pages count as resident outside `--memory`. |
| A cache of blocks | Not built. A coupon is read once, and its block holds only 17 others. |
| **A cache of whole partitions** | Chosen. One pointer per 1,530 cells, verified once, and prefetched across a batch. |

A partition is loaded at its eighth miss, which is about when single reads have cost as much as the load, and the seventh starts the read.
Alone, the cache takes a coupon from 3.1 to 1.6 µs and a balance from 3.3 to 1.6. An absent order ID stays at 0.7 µs with eight runs.

It has a price while it fills from a cold disk: see the coupon row below.

## Cold start

Index pages lie together before the footer, and every replica reads them when it opens a run. They may fill only half of the cache
that way. Otherwise followers' pages, which nothing uses, would keep a leader's pages and all blocks out.

| Cold: ms to open, then for each second's 11,363 lookups (medians) | Format 1 | Format 2 |
|---|---|---|
| 20 million order IDs in 20 runs | 9, then 259, 30, 27 | 82, then 29, 26, 29 |
| 5 million coupons | 2, then 188, 112, 96 | 28, then 148, 257, 187 |
| Balances among 67 holds each | 5, then 600, 362, 299 | 55, then 123, 149, 203 |
| Balances without holds | 1, then 40, 23, 23 | 2, then 22, 4, 7 |

## Time bounds

A separate table of exact bounds would be one more unit to read, checksum and verify. Instead each block has two 16-bit ages in the
index page, in the room that blocks of 18 cells leave: a floating-point distance below the partition's maximum, rounded down. It is most precise for
the newest blocks, which are those that a feed asks for. In one imported run of 60,000 cells, a scan for the latest 50 makes at most 100 reads, and one that finds
nothing makes none (`TestScanAfterReadsOnlyBlocksWithSelectedCells`). The expiry comes from a function in the engine's configuration, because merges and imports must recompute it.

## Fences with a timestamp

A new kind of cell would have needed the cluster version in the evaluator, and a conversion for snapshots to 71cff9e. That release
recognizes a fence by its kind and never reads its version, so the timestamp is in the version: 2^63 plus the later of the attempt's `start_ts` and the safe point.
It is a lower bound. A fence without an attempt is dated 11 minutes early, or more while a snapshot holds the safe point. A restore
dates fences anew, perhaps with no timestamp.

## Counters

**The value apart from the deltas.** An idle item kept the deltas of its last checkpoint until a merge, and each read read them all: 585 µs for 100,000.
[store-identity.md](store-identity.md) found no second version number that 71cff9e would not undercut. There is one: a checkpoint
of two or more entries owns `index - 1` too. The deltas go there, in a block of their own, and both releases read the pair without a change.
A read takes 1.6 µs and under 100 bytes (`BenchmarkReadIdleCounter`, one run on a busy machine; `TestReadOfIdleCounterSkipsItsDeltas`).

**Runs of their own: not built.** The table above has the gain: a cold balance would cost 0.5 µs instead of 11 to 18, which is what the
order's coupon costs in parallel on another shard. Separating at checkpoints makes each hold repeat its shopper's ID (6 bytes here, 36 for a UUID),
and doubles the filters that a balance lookup probes. Separating at merges needs merges with two outputs. Neither needs a new format: a footer's
version bounds show that a run holds only counters. Build it if a cold sale is limited by the disk's reads a second.

## Merges in pieces

| Option | Verdict |
|---|---|
| One output run that grows by a segment | Its arrays of cache slots are shared with older views and cannot grow. Reopening it at each step is quadratic. |
| A progress record in the manifest | Splits would have to rewrite it. |
| **A run for each 256 MiB, joined at the end** | Chosen. A run whose range ends where the next starts is a piece, so restarts and splits need no code. |

A merge of 8 GiB needs 1.25 GiB free instead of 9 (calculated; `TestMergeNeedsSpaceOnlyForAFewPieces` shows it at a small scale). A shard's view holds deleted
inputs open until its next checkpoint, so the merge checks the free space before every piece. No timed run had a merge of more than one piece.

## Smaller changes

One comparison of three changes, told apart by the profile:

| Change | Before | After | Kept |
|---|---|---|---|
| Sort locators instead of copies of cells: one replica's checkpoint, µs | 1.49, 1.52, 1.29 | 1.30, 1.25, 1.17 | yes |
| The same in the cluster | 7.0 (first run), 5.7, 5.5 | 5.4, 5.6, 5.4 | |
| A `uvarint` without a loop: its µs in the cluster | 1.52, 1.71, 1.66 | 1.49, 1.45, 1.48 | yes |
| Merge by a branchless pass instead of a heap, and expand records by fixed moves: one replica's merge, µs | 1.99, 1.58, 1.52 | 1.75, 1.92, 1.59 | no: `c3afc22`, reverted |

Afterwards `015b5e6` halved the comparisons of a counter's records, which took 0.7 µs in that profile. It was not timed in the cluster. One
replica's checkpoint, which has no stock counters, did not change on a busy machine: 1.64 to 1.98 µs before, 1.53 to 1.93 after.

## Left

- **Checkpoints miss 4 µs.** The profile is flat: of 5.4 µs, gathering and sorting records take 1.1, comparing them 0.7, joining counters' deltas 0.5, the filter 0.5,
  templates 0.8, the order check 0.3 and the kernel 0.55. An order is five records on three replicas, so that is 0.36 µs a record.
- **1,400 bytes with merges is missed.** The log writes 870, checkpoints 490, and each merge of a cell up to 460 more (calculated). Two thirds of a stored order are random: its UUID three times, its coupon code twice, and timestamps.
- **No timed run was long enough to merge.** By the benchmark of one replica, each merge of an order adds about 5 µs on three replicas.
- **A machine's first run** spends 2.5 to 2.8 µs an order in `pwrite` instead of 0.6, in both formats, and both first runs missed the rate. The page cache then grows into memory that the
  host has never mapped. Direct writes would avoid that, but merges, captures and a new leader would then read from the disk. Not tried.
