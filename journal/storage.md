# The store: tiered runs instead of Pebble

## Problem

An order writes four cells on three replicas, and looks up an absent order ID, a coupon and a balance.
At 300,000 orders/s on 32 cores, the whole system has 107 µs of CPU per order (a calculation). The first
store (`3bb3bf2`) was Pebble without a WAL, with one atomic ingest per checkpoint. It took 53 µs to
write an order and 43 µs to look it up. The run engine (`04979dc`, described in
[docs/format.md](../docs/format.md#stores)) took 11.2 and 12.5 µs, at 37 million keys a node on a quiet
machine. `598ec11` removed Pebble; `5439f79` is the last commit with both.

## Method

At `5439f79`, with [storage-variants.patch](storage-variants.patch) for `batch`, `nofilter` and `stride`:

```
go test ./internal/storage -run '^$' -bench OrderLoad -benchtime 1x -load.orders 12000000 \
    -load.shoppers 24000000 -load.checkpoint 250000 -load.variant pebble
```

This is one node of six at 300,000 orders/s: nine stores that end with 30 million keys and 3.1 GB, all
in the page cache. 32 vCPUs (AMD EPYC), ext4 on a virtio disk. Two to four variants ran side by side on
24 vCPUs of a busy machine, so the tables give CPU time and bytes per order, not latency.

Pebble's one lookup thread cannot sustain the rate, so most rows use `stride=8`, which makes every
eighth lookup. Each lookup then costs more (16 µs against 9.5 for the run engine), and the run ends with
more of Pebble's compaction undone. **Compare only rows of one table.**

## Engines

All lookups, three runs each:

| Engine | Write, µs | Lookup, µs | Bytes written | Orders/s sustained |
|---|---|---|---|---|
| Runs | 5.5, 4.4, 4.4 | 8.8, 9.6, 9.6 | 1,055 | 297,000–300,000 |
| Pebble, ingested runs | 34.7, 43.7, 46.5 | 31.5, 26.5, 26.0 | 2,790–3,321 | 145,000–217,000 |
| Pebble, sorted batches (one run) | | | | Not finished after 118 s |

Eight checkpoints trigger no merge in the run engine, which flatters it. With merges it writes an order
in 8 to 11 µs: see the checkpoint of 50,000 below, and "A long run".

## Options, with `stride=8`

One run per row, unless it has a range.

| Engine | Change | Write, µs | Lookup, µs | Bytes written | Stored, GB |
|---|---|---|---|---|---|
| Pebble | None: ingest, 4 KiB blocks, 10-bit filter | 33.6 | 48.6 | 2,607 | 3.18 |
| | Sorted batch and flush (`batch=64`), three runs | 44.6–46.5 | 137–149 | 3,390 | 3.26 |
| | Checkpoint of 50,000 orders | 117.9 | 60.5 | 8,770 | 3.24 |
| | Checkpoint of 500,000 | 19.6 | 48.7 | 1,790 | 3.27 |
| | No filter | 29.3 | 81.8 | 2,541 | 3.13 |
| | 32 KiB blocks | 25.2 | 42.9 | 2,351 | 3.07 |
| | Compression (`snappy`, which selects MinLZ on amd64) | 34.0 | 49.6 | 2,200 | 2.70 |
| Runs | None: 1 KiB blocks, 16-bit filter, two runs | 5.1–5.3 | 16.1–17.0 | 1,055 | 3.09 |
| | Checkpoint of 50,000 orders | 8.2 | 16.3 | 1,914 | 3.09 |
| | Checkpoint of 500,000 | 4.6 | 14.3 | 1,055 | 3.09 |
| | Filter's answer ignored | 5.0 | 45.1 | 1,055 | 3.09 |
| | 512-byte blocks | 4.9 | 15.8 | 1,082 | 3.15 |
| | 4 KiB blocks | 4.8 | 18.2 | 1,050 | 3.07 |

- Sorted batches were the only variant here that missed the rate (219,000 to 229,000 orders/s).
- Checkpoint size changes Pebble's write cost sixfold, and the run engine's by less than twofold.
- Filters are the largest gain in lookups. Block size hardly matters to the run engine.
- Compression saves 15% of the space. The benchmark's values are random hexadecimal digits, so real
  records may differ. The run engine has no compression, and none was tried in it.
- Three more Pebble runs lost their figures: removal of the directory raced with Pebble's asynchronous
  close. The patch avoids that, and they were repeated.

## Earlier experiments

Single runs during development, at load averages of 60 to 260. Switches that have no `-load.variant`
were temporary edits.

**Tuning Pebble** (12 million keys, checkpoints of 100,000, all lookups) did not close the gap:

| Variant | Write, µs | Lookup, µs | Bytes written |
|---|---|---|---|
| Runs | 5.2 | 9.1 | 1,085 |
| Pebble, L0 threshold 8 | 44.3 | 22.2 | 3,301 |
| L0 threshold 4 | 70.3 | 21.0 | 5,229 |
| L0 threshold 16 | 26.6 | 26.8 | 2,096 |
| Values in blob files | 42.7 | 24.0 | 3,058 |

**Each part of the run engine** (28 million keys, checkpoints of 50,000, 400,000 orders/s):

| Variant | Write, µs | Lookup, µs | Bytes written |
|---|---|---|---|
| As built, merge fan-in 12 | 9.6 | 9.2 | 1,985 |
| Fan-in 6 | 9.7 | 9.1 | 2,050 |
| Fan-in 20 | 9.4 | 10.3 | 1,890 |
| No memory prefetch across a batch | 9.7 | 11.3 | 2,046 |
| No version classes in the filter | 10.0 | 12.9 | 2,061 |

With the files evicted from the page cache, a key costs 400 to 428 µs when read alone, and 44 to 49 µs
when a batch's reads are issued together (three runs each; 1.5 µs when cached).

**Protecting the Raft log's fsync is not proven.** Six nodes on one disk, checkpoints of 50,000, beside
a simulated log of 75 MB/s each. The log's latency in two runs, in ms:

| Variant | p50 | p99 | p99.9 |
|---|---|---|---|
| As built | 4.6, 3.6 | 27, 12 | 40, 18 |
| No incremental writeback | 3.0, 0.9 | 24, 27 | 52, 61 |
| No pacing of merges and deletions | 0.8, 2.1 | 8, 19 | 14, 29 |

Incremental writeback seems to shorten the far tail and to lengthen the median. Pacing shows no gain
above the noise.

## A long run

`-load.rate 400000 -load.orders 120000000 -load.shoppers 30000000 -load.checkpoint 250000`: 300 s, to
195 million keys and 24.6 GB on one node. The rate held, at 8.7 µs to write, 11.4 µs to look up and
2,014 bytes written per order. Stores had 5 to 21 runs throughout. The lookups' wall time rose from
about 11 to 14 µs. The run did not go on to 70% of the disk, and its data fitted in memory.

## Choice

The run engine: about 14 µs an order against 66 to 73, and about 20 µs once it merges. Positions are
hashes, so a lookup computes a key's block instead of searching for it, and tiered merges write a cell
about twice. The price is a format and crash recovery of our own, and a filter probe for every run.
