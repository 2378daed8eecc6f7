# What history costs an order

## Problem

On nine nodes with 15 to 17 GB each, throughput fell by up to 57%, and p99 rose to 268 ms with a cold page cache and to 177 ms for a minute after a restart.
Filling those nodes took 35 minutes of orders, so nothing larger was tried. Checkpoints took 16% of the servers' CPU, and an order wrote 1,107 bytes against a budget of 1,000.

All measurements here are from three vCPUs of an AMD EPYC virtual machine, which held the servers, the gateway and `bench`. Other work kept the rest of the machine and
its disk busy. They are single runs unless a row has several figures. **No cluster of separate machines was run.**

## A fast fill

| Option | Verdict |
|---|---|
| Orders and captures | 35 minutes for 16 GB a node |
| Each replica generates its own segments | Rejected. Only a benchmark would use that code. |
| Segments in the Raft log, linked into the store | Not built. It needs a second way for data to reach a replica, beside checkpoints, splits and snapshots. |
| **`Restore`, with one command for each shard's rows** | Chosen. Every restore gains, and the leader applies the same rule to each row as before. |

The leader answers with the indexes of the rows that need the disk, a lock or another shard, and those go singly. `bench --history-orders` generates the backup.
4 million orders took 23 s on three replicas. An order, which is three rows, cost the servers 12 µs, the gateway 4.5 and `bench` 1.8, and stores 118 bytes.
Prefetching the index for keys that are expected to be absent then took one server from 46.3 and 45.6 s of user time to 40.1 and 39.9, for 6 million orders.
So 20 GB on each of nine nodes needs at least 3 minutes, and 2 TB on 90 nodes with 16 gateways at least 5 (calculated).

## What a full store showed

One server with 32 million orders (3.9 GB, 209 runs), and the whole sale at 20,000 attempts/s with holds of 8 s.

| State | Orders, p50 / p99 in ms | Cause |
|---|---|---|
| As restored | Two thirds refused or unsent; expiry 14 s late | The first hold made each shard scan every order for expiries, because a restore leaves no cursor. |
| Each shard knows its earliest expiry | 17 / 67 | |
| The same with a cold page cache | 25 / 244 | Lists read 17 old orders each from the disk, which took a third of the server's CPU. The three cores were saturated. |

Placements alone, at 100,000/s for 20 s, cost that server 12.7, 13.2 and 13.0 µs when empty, and 12.2, 10.7 and 11.4 with 40 million orders in 326 runs. Their p99 was 55, 48 and 55 ms, and then 97, 47 and 235.
The runs were not alternate, and the log's syncs on the shared disk took 40% to 70% of the time, so **the cause of that tail is not established**. A collection of the full server's heap marks for 55 ms.

The fill's 110,000 block reads had also loaded 7,700 whole partitions, 660 MB, because any partition was admitted at its eighth read. Those eight must now fall within 16,384 reads.

The first row of the table would have hit every large restore. The safe point could not serve as the bound, because it stays zero for a cluster's first ten minutes.

A restart with a cold page cache, 149 runs and a merge beside it was ready after 41 s. Most of that is the scan for resident rows, which decodes every hold and
redeemed coupon, and starts each part with small reads of every run. A cursor that reads 16 blocks at once now requests the next 512 KiB, which gave 26 and 21 s.
20 GB in three shards a table should take one to two minutes (calculated). The replica takes no leadership meanwhile. A first load of one part does not count, so small stores hold their elections as before.

Wrong result: we first measured 8 s. `IsWarming` was an optional interface, which the node's wrapper of each machine hid, so only the unit tests used it. The resident rows' metric,
still rising on a ready server, showed that. It is now a method of `StateMachine`.

## Memory

A node with 16 GiB had `--memory 4GiB`, of which the key indexes got 672 MiB. 20 GB of orders need 2 GB, and 10 million balances with 50 million coupons took 3.3.
Fixed shares fit neither a store before a sale, which has many unredeemed coupons, nor one after it. So both use one pool, and resident rows come first.
The default is now 65% of the machine, the pool is 6 GiB of that, and a heap above 1.5 GiB grows by less than half between collections.
Blocks get at most a tenth of the budget, because the page cache has them too.

Indexing only the order table was not needed: the indexes of coupons and then of shoppers are already evicted first. The slope beyond the pool is steep for absent keys,
each of which reads every run. With `--memory 512MiB` and 12 million orders, new coupons loaded at 23,000 a second instead of 350,000 or more, and the servers stayed below 460 MB.
That is why the default is not half of the machine, which would not quite hold a sale of ten minutes on nine nodes.

`init` gives 90 nodes 22 shards for each of four tables, so each node leads one. We kept that. At 3,000,000 orders/s a shard gets 136,000, which one thread handles,
and 2 TB splits the three large tables by size.

## Checkpoints

`go test ./internal/kv/mvcc -run '^$' -bench 'Sale$/numbers' -benchtime 1x -store.runs 12`, alternately. User time for one replica, in ns an order. The kernel adds 170 to 230.

| Change | Time |
|---|---|
| Before | 1,304; 1,370; 1,410 |
| One pass over a counter's records, whose amounts are copied undecoded; no `Cell` copies in the time functions; a longer prefetch | 1,123; 1,069; 1,155 |
| Short fields are copied as four vectors | 1,031; 1,085 |

That is 3.8 µs on three replicas, so **the budget of 2 µs with merges is missed**. The profile is flat. Wrong guess: that assigning a `[64]byte` is inlined. Go calls `memmove` unless
it can prove that the two do not overlap. One replica building a run for the others would save about 2 µs and add 300 bytes of network (calculated). It was not built: the replicas
would have to checkpoint at one index, and each would still index the keys.

## Where the bytes go

The entries of 2 million placements, recorded from one shard a table, at about 500 locks an entry. Bytes and ns are for one order and one replica.
The prototype is in the commit "Measure recorded entries with other encodings, and with the log as the value store", which the next one reverts.

| Log | Order | Stock | Coupon | Shopper | All | Encode; decode |
|---|---|---|---|---|---|---|
| Before, with S2 | 59 | 40 | 49 | 51 | 199 | 400; 160 |
| S2 at its better level | 57 | 37 | 49 | 50 | 193 | 1,490; 130 |
| zstd at its fastest | 48 | 35 | 42 | 44 | 169 | 2,230; 240 |
| Without the keys' hashes, S2 | 54 | 30 | 37 | 39 | 161 | |
| **Also in columns** | 55 | 29 | 34 | 38 | **155** | 620; 380, with the hashes' computation |
| The same with zstd | 44 | 25 | 29 | 34 | 132 | 1,440; 330, without it |

The chosen row costs 0.65 µs an order on three replicas, and saves 132 bytes of disk and 88 of network. One server at 130,000 orders/s then wrote 325 bytes an order by
`/proc/PID/io`: 161 of log, 144 of checkpoints, and 20 of padding and metadata. That is **975 on three replicas, before merges**. Three servers with 12 shards at 60,000/s wrote 1,137, because
small entries compress less and each sync pads a page. A merge after the sale adds about 430, so **the budget with merges is missed**.

### The log as the value store

The same entries, through the real sorter and store. The addresses have the right size, but no reader follows them.

| A checkpoint's cells hold | Bytes | With the log, on three replicas | ns | Stored for good |
|---|---|---|---|---|
| **Keys and values** | 144 | 897, and 432 for a merge | 1,760 | 118 after a merge |
| Keys and addresses | 106 | 783, and 318 | 1,550 | 261 |
| Fingerprints and addresses | 69 | 672, and 207 | 1,520 | 224 |

Only the last meets 1,000 with a merge. We rejected it. It saves a seventh of a checkpoint's CPU, because sorting and indexing remain. It doubles the stored data, since
three of an order's four locks stay in the log as garbage, until a collector rewrites that too. Reading one order takes a whole entry, 30 KB and 57 µs against 1.6 KB and 3 to 6, and a scan by key reads one entry for each row.
A shopper's list would cost ten times as much. Splits and snapshots would also have to divide a log that all of a node's shards share.

## Background work

| Work | Before | Now |
|---|---|---|
| A merge on an idle server | 32 MiB/s, so over ten minutes after a fill of 20 GB | Not paced |
| A merge when a sale starts | Ran until the checkpoints showed a peak and its piece was full, 10 to 20 s. On 90 nodes the checkpoints never showed one. | Pauses within 0.1 s once the log takes 1 MiB/s, for at most 30 minutes |
| An export | Yielded to every order of 16 ms, which on a slow network is all | Yields to orders that also take twice as long as the fastest |
| A shopper's holds from the disk | One run after the other | Requested together, after the first slow read |

Merges thus yield to measured load, not to their measured effect on latency. Splits, moves and imports are unchanged. The last two rows were not timed.

## The audit

It fetched every row into one process, twice. A scan can now return a summary of its page: the row counts, one sum of hashes over all rules, and the entries of the two rules that are inequalities.
The same visitor produces the terms on both paths. If the sum is not zero, the former audit names the violations. 4 million orders took 5.5 s instead of 29, and 3.7 µs each on the servers.
2 TB needs 21,000 core-seconds, or 4 minutes at one core of each of 90 servers (calculated).

## Left

- A shopper with 180 holds, as in 2 TB, gives 4% false positives. A purchase counter's first test then reads a block.
- A list reads each of its old orders from the disk. At 5,000 lists a second that is the largest cost of history.
- Every unredeemed coupon is resident, also one of a past sale. If they exceed the pool, the newest are those left out.

## Tests that changed

| Test | Change, and why |
|---|---|
| `TestMemoryPlanFitsItsBudget`, and that of `computeGCPercent` | The new shares, and the smaller growth of a large heap |
| `TestScanLimitFollowsTheLatencyOfTransactions` | Adds a slow network. Its last phase is half as long, so that its queue lasts. |
| `TestAuditFailsWithoutAnyInternalRow` | Shares its cluster's contents with a new test, and one order has a coupon. |
| `BenchmarkSale` | Sets the time functions, as a server does |

## A follower that applied slower than it logged

While nine separate machines were filled at 4 million rows a second, one follower had less CPU than its leaders. It kept 12 GB of unapplied log against a budget of 2 GiB, filled its disk, and stayed stuck.
A follower had refused entries only while the write buffer paused it, and only by its own group's size. Other servers kept up to 4 GB of free log files, because one was deleted for each new segment.

- A follower now refuses entries by the growth of its server's log since its first unapplied commit, whatever delays it.
- That alone would let it fall behind the leader's log, and a nearly full disk has no room for a snapshot. So a leader delays each list of restored rows by 750 ms while a working follower lags.
  Dropping the list would rely on the router's resend, and a list could then time out. A queue would need to recognize those resends.
- Free files beyond a quarter of the budget are deleted, five a second.

That was not enough: a follower still reached 3 to 4 GB. With `--memory 1GiB`, whose budget is 256 MiB, and a follower that had a ninth of a core, 5 million orders left it 721 MiB of log, still growing. There were three causes:

- Only the lagging replica refused entries, and the server's other followers extended the log behind it. Now all refuse while committed entries without a checkpoint exceed the budget.
- A replica that refuses looks stalled, so the log copied its entries, which reset its backlog and freed nothing behind an older group. Groups are now relocated oldest first, up to one that must stay.
- A delay of 750 ms does not slow callers with hundreds of open calls. A leader now delays at most 2 MiB of lists, and leaves the others to the router's resend after all.

Together they gave a flat 368 MiB, free files included, and the fill slowed from 157,000 to 93,000 orders/s. They were not measured singly, but each has a test.
A fill's worker had also ended after one call's timeout of 30 s. It now ends after ten minutes without a successful call.

## A full disk

Each failed checkpoint restarted its replica, which replayed its log and failed again. `bench/full_disk.sh ./jorvik 256MiB 8000 40` logged 468 such errors.
Stopping the replica until there is space would take its vote. So it restarts once, and the server starts no checkpoint until its write buffers fit the free space, apart from one attempt a minute. The same run has one failure and one message.
A split that fails still restarts its replica every second.

## Checks on three vCPUs of a Xeon

One server with 8 million orders and 2 million shoppers, restarted with each budget, took 15,000 placements/s for 20 s:

| `--memory` | Rows read from the store | Server's CPU, s | p50 / p99, ms | Resident, MiB |
|---|---|---|---|---|
| 4 GiB | 4 | 9 | 4.5 / 22 | 1,679 |
| 1 GiB | 179,000 | 16 | 6 / 20 | 893 |
| 512 MiB | 402,000 | 26 | 10 / 97 | 585 |
| 256 MiB | 661,000 | 43 | 578 / 1,081 | 526 |
| 128 MiB | 459,000 | 42 | 42% refused | 165 |

An export of 1.5 million orders over a network of 10 ms took 4.7, 5.8 and 6.1 s alone, and 7.8, 7.5 and 5.8 s beside 100 orders/s.

Splits still do not wait for a peak. Four splits of 36 MiB shards at 8,000 orders/s paused each replica for 42 ms, and the slowest order took 146 ms, against 81 in a run without one.
