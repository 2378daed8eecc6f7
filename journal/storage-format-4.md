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

## The store at f0241de2

### The key index

Each store keeps one index in memory, on every replica. It maps a key's position and fingerprint to the checkpoints that wrote
the key, and each view knows which of its runs holds a checkpoint. So a lookup does not grow with the number of runs, and a merge does not change the index.

An absent key matches with a probability of 1/4096 for each key at its position: 0.02% in a table of 4 billion orders,
and 3% for a shopper with 130 holds. A match costs the read of one block.

| Event | Effect on the index |
|---|---|
| Checkpoint | Adds the new run's key lists |
| Restart, snapshot | Loads all key lists in the background, on up to half of the cores, at about 15 ns a key. Until `View.IsReady`, a lookup may read every run. |
| Split | The child shares the parent's entries, and is ready at once. |

### Operations

| Operation | Steps |
|---|---|
| Checkpoint | Write a run, sync its segments and the directory, then replace `MANIFEST` by a rename. The rename commits the cells and the state record together. |
| Lookup | Find the key's runs in the key index, then read one block from each that may hold the next version. `MayContain` asks only the index. |
| Scan | Merge all runs, with one read of each to start, and read ahead once the scan is long. A scan within one position, such as a shopper's holds, reads only the runs that have it, each once for up to 8 blocks. |
| Scan by time | `ScanAfter` returns the cells that were committed, or expire, after a given time. It skips each partition and block whose bound is not later, so it reads about one block per result, in any run. |
| Split | The child hard-links the segments that overlap its range. Each manifest limits its runs to its own range, and a later merge drops the rest. |
| Snapshot | The sender streams its manifest and segments, and in a later round only those that the receiver lacks. Both sides verify each file. The receiver writes them in `store-N.tmp`, renames that to `DIRECTORY.new`, then swaps it in. |
| Restart | Finish a pending `.new`, delete `.tmp` directories, read the footers and the index pages, and load the key index. Unlisted segments stay until the next checkpoint, in case the manifest is an old copy. |

### Merges and garbage collection

Adjacent runs of similar size form a tier, which is merged into one run when it is long enough:

| Runs of the tier | Merged at | During a peak |
|---|---|---|
| All below 1 MiB | 12 runs | 12 runs |
| Others | 24 runs | 256 runs |

A *peak* lasts while a server's checkpoints write more than 4 MiB/s, averaged over about 20 s. It also starts as soon as the Raft log takes 1 MiB/s, and then lasts until
10 s after that, or for 30 minutes at most. A running merge pauses within about 0.1 s. Garbage collection waits for the peak's end too,
unless the store has 256 runs. A sale of up to about 50 million placements for each shard thus causes no merge until it is over. Checkpoints of 19 MB are rewritten once
on the way to a shard of 8 GiB, and those of 1 MB twice.

A server runs at most two merges at a time: one of runs below 128 MiB, at 32 MiB/s, and one of larger
runs, at 16 MiB/s. While its log takes less than 64 KiB/s, they are not paced. From 256 runs on, each rate grows with the fourth power of the longest waiting tier. At 512 runs in
a tier, checkpoints wait for merges. Obsolete files are freed at about 128 MiB/s.

Outside peaks, a store of shoppers with 128 MiB or more also keeps each run four times as large as all newer ones together. A finished
order's hold has a copy of its record, so a page of a shopper's orders takes one read of each of those few runs, and one for each pending order.

A merge commits its output in *pieces* of 256 MiB, and deletes the input segments that it has passed. It takes only as many runs
as keep the data that exists twice below a quarter of the free space. It continues from its last piece after a restart or a split.
A piece starts only if 1 GiB stays free for checkpoints and the Raft log; a merge below 640 MiB needs only
twice its size. Otherwise the server logs a warning and checks again at the store's next checkpoint; smaller
merges continue. A merge whose write fails, for example on a quota, waits for 1, 2, 4 and up to 64 checkpoints
before its next attempt.

Every merge drops the versions that garbage collection (S13) has released, and the deltas of each
counter cell that lies wholly at or below the collection point. When that point advances, and after a split,
a store also samples its cells and rewrites itself if at least a quarter of its bytes are garbage. An
idle store thus takes at most about 4/3 of its live data. A counter with over 1 KiB of deltas in one checkpoint
stores its value in a cell of its own, so a read of the latest value skips them.

### Memory

The footers, about 0.2% of the data, are always in memory. The rest shares one pool, in this order of priority. The pool is 1.5 GiB of a
`--memory` of 4 GiB, and 6 GiB of 10 GiB, which is about the default on a machine with 16 GiB. Above that it gets about 70% of each further GiB.

| Cached | Size | Loaded | Evicted |
|---|---|---|---|
| Resident rows | Up to two thirds of the pool | At start, and by each write | Never. A full table takes no new row. |
| Key indexes | 4.1 bytes for each key in each run | See above | Beyond 7/8 of the rest: those of coupons, then of shoppers, then the others, by ranges of positions and oldest entries first. A checkpoint reloads them once an eighth is free. |
| Index pages | 0.42 bytes a cell | On every replica at start and after each checkpoint and merge, while there is room. Otherwise by a lookup, with one read. | At random, once no blocks are left |
| Blocks | Up to a tenth of `--memory` | A whole partition once 8 of 16,384 successive reads are from it, if there is room. Otherwise at every 256th. | At random |

A stored order costs a replica **about 14 bytes** of memory: 4.5 each for the order, the coupon and the hold. Until their runs merge, the
balance adds 4.5 and a capture 9. A lookup at a position whose entries were evicted reads one block of each run that they covered.
If such reads exceed what the store's checkpoints write, its merges do not wait for a peak to end.

A lookup in a cached partition makes no system call. Other lookups read one block through the operating system's page
cache. The reads of one batch are issued together.

### Resident rows

Every replica also keeps the latest row of each item, each balance and each unredeemed coupon, so a placement reads nothing from the store
unless the key index reports its order ID or purchase counter. A balance or a coupon takes about 40 bytes plus the length of the identifier.
Rows that do not fit are looked up as above.

After a start or a snapshot, a replica loads them in the background, and serves from the store meanwhile. Until they and the key index are loaded, its server receives no
leadership by a transfer, and it campaigns only after about half a second without a leader. The two sides of a split take over the parent's.
`jorvik_shard_resident_bytes` is their size. The code is in `internal/kv/resident` and `internal/kv/mvcc/resident_rows.go`.

### Damage

Every block, key list, index page, footer and manifest ends with a CRC-32C that is verified when it is read
from its file, and not again while it is cached. Damage is an error that names the file; except in a version 1 store, it never returns a wrong cell or makes a key
appear absent. Scrubbing finds damage to blocks that nothing reads. It calls `Store.Verify`, which checks a store's
files in steps, and drops each file from the page cache before and after a step.

| Fault | Detected by | Error |
|---|---|---|
| A changed or zeroed byte, a short file or a missing file | The checksums, and the manifest's list of files | `ErrCorrupt` |
| The store of another cluster, node, shard or replica | The manifest's *owner*: node ID, shard ID and replica ID. A node ID is random and belongs to one cluster. | `ErrCorrupt`, with both owners |
| A segment or a block from another file or offset | The file's random *salt*, which only the manifest holds and from which its checksums start | `ErrCorrupt` |
| A cell value that does not decode | `internal/kv/mvcc`, when it reads the cell | `ErrCorrupt`, with the key |
| An I/O or permission error in opening or reading a file | | `ErrUnreadable` |
| No file descriptors, memory or disk space, or a read-only file system | | Neither class |

The store repeats no failed read. A merge or a load of the key index that meets `ErrCorrupt` or `ErrUnreadable` ends the store's
merges, and the next checkpoint fails with that error. recovery.md says how the
replica recovers. A missing directory opens as an empty store, and an older copy of the right store
opens as it is: only the Raft log shows that either lacks data.

### Retired stores

A damaged store may hold the last copy of some rows, so it can be *retired* instead of deleted: its
directory becomes `SHARD-REPLICA.retired-N` and survives restarts. When a checkpoint, split or snapshot
finds the disk full, the server first frees obsolete files, then deletes retired stores one at a time
until the write fits, with a warning for each. A merge's output never displaces one.

If the disk is too full to log the removal of an intact replica, the server deletes that store's segments first.

### Metrics

| Metric | Meaning |
|---|---|
| `jorvik_storage_runs` | Runs in all stores. It grows during a peak, and falls afterwards. |
| `jorvik_storage_key_index_bytes`, `jorvik_storage_key_index_evicted_bytes_total` | Memory of the key indexes. Evictions mean that `--memory` is too small. |
| `jorvik_storage_write_stalls_total` | Checkpoints that waited for a merge |
| `jorvik_storage_written_bytes_total{reason}` | Bytes written by checkpoints, merges and imports |
| `jorvik_storage_lookup_reads_total{kind}` | Reads of a `block`, an `index` page or a whole `partition`, and those for a `list` of one shopper. Many index reads mean that `--memory` is too small. |
| `jorvik_storage_index_cache_bytes`, `jorvik_storage_block_cache_bytes` | Cached index pages and blocks |
| `jorvik_storage_merge_failures_total` | Merges that met an I/O error or corruption |

### Benchmark

This command applies the checkpoints and lookups of six servers at 300,000 orders/s to the disk under
`TMPDIR`, beside a simulated Raft log. It runs on Linux and needs 20 GB.

```
go test ./internal/disk/storage -run '^$' -bench OrderLoad -benchtime 1x \
    -load.nodes 6 -load.orders 12000000 -load.checkpoint 125000 -load.log 75000000
```

It reports the CPU time and the bytes written per order. Its values are random digits; these benchmarks use the records of a
sale, an empty page cache, and 30 million keys:

```
go test ./internal/kv/mvcc -run '^$' -bench 'Sale$|Merge$' -benchtime 1x -store.runs 85
go test ./internal/disk/storage -run '^$' -bench 'ColdStart|KeyIndex' -benchtime 1x
```

| One replica, on one core of a busy AMD EPYC virtual machine | Per order |
|---|---|
| Stored order, coupon redemption, hold, balance and stock delta | 147 bytes; 209 with e-mail addresses as shopper IDs and up to five lines |
| Checkpoint, with the key index; merge | 1.2 to 1.3 µs; 1.3 µs |
| Test of an absent order ID | 0.1 to 0.35 µs |
| Lookup of an order in the page cache; scan of a shopper's holds | 3 to 6 µs; 6 to 13 µs |
