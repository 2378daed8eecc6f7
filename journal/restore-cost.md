# What a restore costs

## Problem

Nine servers of 4 cores restored 163 million rows, 5.4 GB of backup, in 44 s. That is 41 MB/s for each against a target of 200, and [one machine](continuous-backup.md#measurements) had suggested 140 to 170.

The figures below are from three servers and a gateway on three vCPUs of a busy 2.8 GHz Xeon virtual machine, with an encrypted backup in a directory. **No run on separate machines has followed these changes.**

| Backup | Made by | Rows | Size |
|---|---|---|---|
| A base | `bench --load-only --accounts 2000000 --history-orders 8000000` | 28.0 million | 1,520 MiB |
| A base and a sale, an eighth of that on nine servers | 1.4 million orders, 3.75 million accounts and 6 million coupons, and then the whole sale at 30,000/s for 60 s | 20.6 million | 796 MiB |

## Two limits

**The wrong guess was that the cores limit a restore.** One loop evaluates and applies all rows of a shard on its leader, and took 1.1 µs for a shopper's row. Nine servers have three shopper shards, each of which got
24 million rows. That alone is 27 s of the 44 (calculated). Three servers on four cores could not show it, and neither could a profile without the loops' labels.

The other limit is the total CPU. 200 MB/s at the 33 bytes a row of that backup leaves 2.0 µs for a row on all three replicas. In µs a row of the base, from one profile of each version:

| Step | Before | After | If a task built the segments (estimated) |
|---|---|---|---|
| Digest, decryption, decompression and merge | 0.31 | 0.26 | 0.26 |
| Validation | 0.53 | 0.13 | 0.13 |
| The leader's test that the key is absent, and the cell's encoding | 0.52 | 0.35 | 0 |
| Lists, and the entry's compression | 0.29 | 0.25 | 0 |
| Three applies, with the resident rows | 0.79 | 0.61 | 0.2 |
| Three checkpoints | 0.80 | 0.69 | 0.45: one encoding, and three writes and indexes |
| The log, the network and the runtime | 0.59 | 0.54 | 0.3 |
| All | 3.83 | 2.83 | 1.3 |

The checkpoints did not change, so about an eighth of that difference is the machine's noise.

## Changes

| Change | Its own CPU, in s: before; after |
|---|---|
| Validation decodes into reused memory | 14.8; 3.6 for the base, and 5.0; 2.4 for the sale |
| A resident segment starts with its predecessor's size, because keys ascend | 4.1; below 0.3 for the sale |
| A listed row becomes no command, and looks up no resident row | 14.6; 9.9 for the base, and 9.3; 8.0 for the sale |
| A large entry is compressed off the loop | None. It takes 0.1 µs a row from the loop. |
| The sorter prefetches its records, and allocates its buffer once | 5.7; 3.6 for the sale |

| Alternate runs | Before | After |
|---|---|---|
| Base: CPU of all servers, s | 95, 100, 110, and one that failed | 83, 89, 81, 113 |
| Base: CPU-ms for one MB on one server | 20 to 23 | 17 to 19, and 24 |
| Sale: CPU of all servers, s | 76, 61, 70, 83, 66 | 56, 54, 57, 62, 63 |
| Sale: CPU-ms for one MB on one server | 24 to 33 | 22 to 25 |
| A shopper shard's leader loop, µs a row of the sale | 1.0 to 1.2 | 0.85 |

The failed run and that of 113 s coincided with a shortage of memory on the machine. The former's error was not kept.

Four cores would restore 215 to 235 MB/s of the base and 160 to 185 of the sale. But the loop leaves nine servers at about 90 MB/s at best, so **the target is missed**.
2 TB is 17 billion rows in 66 shards, which need 220 s of each loop and 135 s of all cores of 90 servers. At the measured 1.2 million rows a second and server it takes 8 minutes. All of those are calculations.

## What stands in the way

Of the loop's 0.85 µs, 0.45 test and encode the row, 0.09 index the write buffer for that test, and 0.21 apply it.

| Option | Verdict |
|---|---|
| Write without the test | Rejected. A repeated counter would have its creation twice, and the next backup would add both. |
| No `Row` for a sorted list | Not built. It saves a quarter of the loop, and breaks the invariant that an unapplied write has a `Row`. |
| The leader remembers which intervals are empty | Not built. It would halve the loop, until the first split or failover. |
| A task builds segments, which the replicas link | Not built, and the only one that reaches 200 MB/s with such small rows. It is a second way for data to reach a replica, and needs rules for splits, snapshots and a replica that lacks a file. |

A resumed restore repeats its unfinished ranges, and reads each stored row of those singly. After the loss of its caller and of a server, 8 of 11 million rows took that path, and the rest of the restore 21 s.

## One failed read restarted its range

Three of 200 new seeds of `TestRestoresMatchTheRecordedSale` failed: 9200055, 9200057 and 9200080. With 2% of reads failing, a range of many objects did not finish in 13 attempts.
A task now tries each read three times. Those seeds and 600 from 9300000 pass.

## The call that finishes

A fill of 2 TB left a million receipts at one position. Each call with `finish` read all of them, also once the cluster was open, and timed out. Its retries started again, beside the abandoned scans.

The test has a million calls of one row, and then 16 concurrent calls with `finish`.

| Version | Time |
|---|---|
| Receipts in the order of their digests | Not finished after 130 s, with 456,000 receipts, at a low priority |
| Sorted by row, and each page stores the verified prefix | Not finished after 130 s, with 670,000. A shard selects buffered cells newest first, so ascending keys made it sort all of them for each page. |
| Each page has an end | 24 s with `--memory 128MiB`. With 2 GiB three quarters were done after 150 s, because each page still visits the whole write buffer. |
| A scan of a position with many keys seeks in every run, instead of sorting an index entry for each key | 14 s with 128 MiB |
| A repeated call | 8 ms |

One sequential caller, as `jorvik restore` is, leaves at most 16 million rows to the last call. Rows that carry their own numbers still have unsorted receipts, which are read in full until the cluster is open.
