# The store in directory format 4

Segments and manifests of this format have version 3.

## Problem

Checkpoints cost 6.7 µs an order on three replicas, and each merge pass 9 µs and 460 bytes. Merges could not be postponed,
because a lookup probed one Bloom filter in every run. The budget for 1,000,000 orders/s is 12 µs and 1,000 bytes in all, of which the log takes 480.

## Method

All times are the CPU time of one thread, on three vCPUs of an AMD EPYC virtual machine whose load average was 100 to 330. Equal runs differ by up to
40%, so **no difference of time below a third is established**. Byte counts are exact. "Before" is `7ba065f`.

| Name | Command |
|---|---|
| Sale | `go test ./internal/kv/mvcc -run '^$' -bench Sale -benchtime 1x -store.runs N`: one replica of a quarter of each table, 350,000 orders a checkpoint, 30 million shoppers |
| Index | `go test ./internal/disk/storage -run '^$' -bench KeyIndex -benchtime 1x` |

The limit for one replica is about 240 ns an order (calculated from microbenchmarks on a busy machine: sorting, gathering, checksum and write). The aim was 500 ns, or 100 ns a cell.

## The key index

| Option | Verdict |
|---|---|
| A Bloom filter for each run | Before. Time and false positives grow with the runs. |
| A hash table of cache lines, updated in place | Not built. One miss, but a shopper's holds and a hot counter's runs overflow their line. It must grow by reading the files again, and at two thirds full takes 4.5 bytes a key (calculated). |
| One sorted array, swept at each checkpoint | Not built. With 30 million keys, each new key copies 340 bytes, and 1,600 in a shard of 8 GiB (calculated). |
| Merged index files on the disk | Not built. Each rewrite costs 40 bytes an order on three replicas (calculated). |
| **Two sorted levels for each 2^20 positions** | Chosen. Skew only lengthens a bucket. A key is copied about 2 * sqrt(N / 2n) times, for N keys and checkpoints of n. |

An entry has 32 bits: 20 of the position and 12 of the fingerprint, less those that select its bucket, whose room names the checkpoint.
Merges leave the index alone, because each view maps checkpoints to its runs. The entries of merged runs are joined when a chunk next rewrites its base.

| Sale | Before, 5 runs | Before, 11 | After, 5 runs | After, 85 |
|---|---|---|---|---|
| Absent order ID, ns | 612 | 1,345 | 102, 109 | 345 (see below) |
| Its false positives | 0.9% | 1.9% | none in a million | 0.0004% |
| Present order, ns | 3,630 | 6,267 | 3,099, 3,768 | 6,142 |
| A shopper's holds, ns | 20,824 | 41,515 | 6,386, 6,804 | 13,069 |
| Scan in pages of 1,000, ns a row | 166 | 287 | 149, 159 | 835 |
| Scan of the last 500 ms of commits, ns a row | 319 | 330 | 213, 238 | 295 |

The run with 85 was at the highest load, and prefetched one key between two tests, which exposes one miss. The others prefetch 16 keys together.
A run with 200 timed out. `TestReadsDoNotGrowWithTheRunCount` counts the reads with 200 runs: one for a present key, and one for each run that has a position.
Only an unfiltered scan grows with the runs.

The index takes 4.1 bytes a key. Loading it takes 12.7 ns a key from 4 runs and 16.3 from 200, with the files in the page cache: about 6 s of CPU for the
430 million keys of 22 GB (calculated). Keeping it current took 54 ns a key over 85 checkpoints.

Wrong guess: that `PrefetchKey` should only start loading the bucket's bounds. `MayContain` then waited for the entries: 276 to 323 ns with 11 runs.
Reading the bounds and prefetching the entries gave 107.

Two faults passed the first model tests, and were found by a model that loads the index beside merges (`TestStoreMatchesModelWhileItsKeyIndexLoads`) and by the review that followed:

- A key with entries of both version classes could name one run twice, and its cells were then visited twice.
- A run knew only its first checkpoint. If the inputs of an interrupted merge merged without its pieces, the pieces' keys were not found.

## Checkpoints

Each row adds one change to the row above. Times are ns an order for one replica, with the kernel: in each of three alternating runs, the
sum over the tables of the second fastest of 12 checkpoints.

| Change | Time | Bytes an order |
|---|---|---|
| Before | 1,659, 1,521, 1,390 | 163.9 |
| The key index, with key lists for the filters, and blocks of 32 cells | 1,627, 1,706, 1,486 | 168.2 |
| Templates of bits, by PEXT and AVX2 | 1,759, 1,601, 1,220 | **147.4** |
| A radix sort that leaves the cache once, and prefetches of the mean record size | 1,316, 1,478, 1,451 | |
| Aligned writes of 256 KiB instead of unaligned ones of 96 | 1,395, 905, 1,507 | |
| A chunk's recent level is sized once | 1,335, 1,358, 1,277; later 1,097, 1,005, 1,226 | |
| Reused buffers, and comparisons that overlap the prefetches | 1,079, 1,074, 1,107, alternating with those later runs | |

The bytes include 6 for the stock's deltas. The earlier figure of 153 had none, and a million shoppers. With e-mail addresses and up to five lines they fell from 220 to 209.

**The aim of 500 ns is missed** by a factor of two on this machine; an idle one was not available. The profile is flat. Of 1,070 ns in one profile, the kernel takes 120, the
index 160, templates 200, gathering 210, sorting 45, joining the stock's deltas 180, key lists and hashes 115, and the order check 35.
The effect of the larger writes on the Raft log's fsync was not measured.

Wrong guess: that vector instructions would make templates much faster. Matching fell from 127 to 40 ns an order, but packing bits costs twice what copying bytes did. The gain is the bytes.

## Merges

The policy's own code, run on sizes alone. Each cell has the rewrites of a byte, then the mean and the highest run count.

| Shard, and checkpoint | Fan-in 12 (before) | 24 | 32 | 64 | 256, in a peak |
|---|---|---|---|---|---|
| 30 million orders, 19 MB | 0.99; 8, 17 | 0.85; 12, 25 | 0.75; 15, 32 | 0.75; 26, 63 | **0**; 43, 85 |
| 8 GiB, 19 MB | 1.94; 11, 24 | **0.96**; 20, 40 | 0.99; 21, 44 | 0.99; 34, 69 | 0.57; 115, 255 |
| 8 GiB, 1 MB | 2.79; 18, 36 | **1.94**; 29, 59 | 1.95; 34, 69 | 1.95; 62, 127 | 1.71; 126, 267 |

A fan-in of 24 saves a whole rewrite, and more saves none. So 120 million orders on 4 shards a table write 442 bytes an order during the sale, on three
replicas, and as much once more after it (calculated). A split rewrites its halves too, outside peaks. No cluster run of that size was made.

A merge of 24 runs costs one replica 1.3 µs an order (`BenchmarkMerge`, one run). The former benchmark, of 12 runs and without huge pages, gave 2.1.

A peak is recognized by the rate of checkpoints, because the engine sees nothing else. At 4 MiB/s, merging costs a server less than a tenth of a core (calculated).

**Copying without decoding: not built.** Runs interleave by hash, so no block survives a merge. A packed record could be copied only between equal
templates, and the garbage filter, the expiry and the fingerprint all need the decoded cell.

## Tests that changed

| Test | Change, and why |
|---|---|
| Those of `merge_step_test.go` | Twice the cells, because smaller index pages halved the stores and so the pieces. A large cache, so that the lookups use the index. |
| Those of `cache_test.go`, `TestLookupReadsOnlyTheBlocksItNeeds`, `newSmallConfig` | The cache holds key indexes too, an open reads key lists, and index pages may fill it instead of half of it. |
| `TestCommitWaitsForMergeBacklog` | The same limits, as twice the peak's fan-in |
| `TestNewerFormatIsRefused`, `FuzzSegment`, `FuzzTemplates`, `TestForeignVersion1IndexPageIsCorrupt` | The new format and types |
| `BenchmarkCheckpoint`, `BenchmarkLoad` | Replaced by `BenchmarkSale` and `BenchmarkMerge` |

## Left

- A store of an earlier format reads all its blocks to load the index, until a merge has rewritten it. Meanwhile a lookup reads a block of every run.
- A shopper with many holds has many false positives: 3% with 130. Fingerprints of 16 bits would need a fifth byte.
