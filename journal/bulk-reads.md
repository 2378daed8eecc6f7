# Reading whole tables

## Problem

`export` and `backup` fetched one page after another, so they used one shard's leader at a time
whatever the cluster's size. `audit` read one partition per core of its own machine. A sale leaves 150
million orders on 90 nodes.

## Options

| Option | Verdict |
|---|---|
| Partitions of the hash space, written in order | Keeps exports comparable with `diff`, but must buffer whole partitions. |
| Partitions, written as their pages arrive (chosen) | One page of memory per partition. |

The first page is read without partitions. It fixes the snapshot, and a small table ends there, in hash
order. It has 500 rows: with 5,000, the first 100 orders took the Go client 40 ms against 3 ms over gRPC
(`bench/calls`), and now take 3 ms. `export` also encodes in parallel, since JSON costs several µs an order.

1.5 million orders on 6 servers and 2 gateways, `jorvik COMMAND --concurrency N`, alternately, on a
32-core VM at a load average of 160 from other work:

| Command | 1 partition, s | 32 partitions, s | Peak memory, MiB |
|---|---|---|---|
| `export orders` | 4.7, 4.9, 11.4 | 0.81, 0.85, 0.87 | 39 and 329 |
| `backup` | 10.8, 10.9, 11.4 | 1.1, 1.2, 1.2 | 36 and 101 |
| `audit` | 14.6, 14.8, 15.2 | 1.0, 1.1, 1.1 | 40 and 244 |

The commands default to 32. The Go client's `ListConcurrency` defaults to 1, because a service that
lists orders during a sale should not start 32 scans by accident.

`audit` reads the shopper table twice, for holds and for accounts. One pass would need a combined List
call, and was not built.
