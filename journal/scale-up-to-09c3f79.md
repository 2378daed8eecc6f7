# Scale up to 09c3f79

Measurements from 6 to 90 storage machines, with a full disk, and with 1,000 processes. No completed run
gave a wrong answer. [performance.md](../docs/performance.md) has the figures for one machine, and
[operations.md](../docs/operations.md#sizing) the sizing advice.

| Goal | Result |
|---|---|
| The sale: 250,000 orders/s for ten minutes on 90 nodes, with failures, at p99 ≤ 50 ms | Met: all 150 million committed, and p99 is 41 ms. Without failures it is 35 ms. |
| Peak: 1,200,000 orders/s on 90 nodes at p99 ≤ 50 ms | Met in two runs of three on one cluster, at 45, 46 and 53 ms. Missed on two others, at 52 ms and more. All committed. |
| An order in 2.8 round trips | Met: 2.5. |
| 80% of linear from 6 to 90 nodes | 100% at 24 nodes and 65% at 90, at saturation. |
| 80% of an empty store's rate at 22 GB a node | 82% or more at 16 to 19 GB, at saturation. p99 doubles. |
| From 6 to 12 nodes and back, no second below half the rate | The lowest second has 93%. |
| 1,000 processes: 10,000 orders/s with failures, 80 MB each, 4 idle cores | The rate and memory are met; one run of three refused 0.09%. Idle CPU is 3.7 to 4.7 cores. |

The last four rows, and the sections from [Scaling](#scaling) on, were measured with the classic commit of release 71cff9e.

## Method

| Role | Virtual machine (AMD EPYC) | Runs |
|---|---|---|
| Storage node | 4 cores, 16 GiB, 24 GiB of free disk, fsync 0.3 to 0.8 ms | `jorvik server` |
| Gateway | 8 cores, 32 GiB | `jorvik gateway` and one `jorvik bench` worker |

Settings are the defaults, with three replicas and fsync, without TLS. The workload is `zipf` unless noted. Each worker
runs this after the same command with `--load-only`, as in [benchmarking.md](../docs/benchmarking.md#several-machines):

```sh
jorvik bench --prefix p --rate 1200000 --duration 45s --worker-count 16 --worker-index $INDEX \
  --skip-load --start-at $START --json
```

Latencies are p50 / p99 in ms, and figures without a range are single runs. The *floor* is the time of two TCP round trips of 200 bytes
from a gateway's machine to random storage nodes, during the run.

The machines share their hosts, and their traffic passes through user-space tunnels on their own cores. A round trip takes
about 3 ms, and more on a machine that handles many packets. Hosts withhold up to half of a machine's cores, so clusters differ by a
factor of two in p99. A physical network should give lower latencies, but none was measured.

## The sale

90 nodes, 8 gateways with `--fault-abandon-rate 0.01`, and `--workload bench/workloads/sale.yaml`: 30 million accounts, and 5,000 items of
which one gets 20,000 orders/s. A storage node was killed at 100 s and the oracle's leader at 250 s, each for 90 s. A gateway was killed
at 450 s and restarted at once. The floor was 6.0 / 16.

| Orders | Count | p50 | p99 | Slowest |
|---|---|---|---|---|
| Answered at their first send, outside the 3 s after each kill | 147,010,413 | 21 ms | **41 ms** | 391 ms |
| The same in the 3 s after the storage node's kill | 746,235 | 18 ms | 32 ms | 94 ms |
| The same for the oracle's leader | 746,141 | 20 ms | 91 ms | 135 ms |
| The same for the gateway | 719,017 | 26 ms | 44 ms | 133 ms |
| Abandoned or lost with the gateway, and retried | 778,194 | 170 ms | 750 ms | 2,261 ms |

With every retried order counted as a miss, p99 is 45 ms. None was refused, and every second had at least 226,000 commits. Stock and balances
reconciled; `jorvik audit` was not run. 24 of 120,000 reads failed, 22 of them with the gateway. A server used 0.9 cores.

The first 100 s gave 18 / 32. The oracle then moved to a slower machine, and its replies took 16 / 38 instead of 8 / 19.

## Latency on 90 nodes

| Cluster | Orders/s | Seconds | Gateways | Orders | Floor |
|---|---|---|---|---|---|
| A | 250,000, the sale's workload | 30 | 8 | 18 / 35 | 5.1 / 13 |
| A | 1,000,000 | 18 | 12 | 21 / 40 | 6.2 / 14 |
| A | 1,200,000, from idle | 45 | 16 | 23 / 52 | 5.1 / 14 |
| A | 1,200,000, from idle | 21 | 12 | 23 / 52 | 5.6 / 14 |
| A | 1,200,000, from idle | 12 | 10 | 24 / 63 | 6.6 / 24 |
| A, its first load | 1,200,000 | 8 | 20 | 25 / 105 | 8.9 / 35 |
| B, on busy hosts | 250,000 | 6 | 8 | 23 / 75 | 7.8 / 23 |
| B | 1,200,000 | 6 | 16 | 29 / 118 | 6.3 / 18 |
| C, three runs | 250,000, without the 1% that were abandoned | 5 | 8 | 18 / 33, 19 / 37, 20 / 45 | 6.1 / 15 |
| C, three runs | 1,200,000, from idle | 14 | 16 | 22 / 45, 23 / 46, 23 / 53 | 6.3 / 15 |

Every order committed. Cluster A also ran the sale. Of its 20 gateway machines, the later runs used those that had lost the least CPU time in the first. On cluster B
a third of the servers lost half a core or more to their hosts, and one gateway lost three cores; the other gateways had a p99 of 48 to 55 ms at 250,000/s.
Each run on C had a new, empty store. In its run that missed, one gateway lost two cores, and 13 of 16 stayed below 50 ms.

## Where the time goes

An order waits for its gateway's flush, and then for the slowest of its five prewrites and its timestamp.

| Stage | Histogram, `jorvik_…_seconds` | 24 nodes, 250,000/s | 90 nodes, 250,000/s | 90 nodes, 1,200,000/s |
|---|---|---|---|---|
| Waiting for the flush | `gateway_flush_wait` | 1.3 / 4 | 3.8 / 8 | 4.7 / 12 |
| One prewrite | `gateway_prewrite_duration` | 10.7 / 26 | 8.1 / 24 | 11.1 / 31 |
| Of that, evaluation and waiting for a Raft round | `shard_round_wait` | 1.4 / 4 | 0.9 / 4 | 1.3 / 5 |
| Of that, replication | `shard_round_duration` | 3.6 / 11 | 2.6 / 10 | 3.0 / 12 |
| Of that, one fsync | `raftlog_sync_duration` | 0.6 / 4 | 0.5 / 3 | 0.4 / 3 |
| The timestamp, in parallel | `oracle_request` | 7.9 / 16 | 6.9 / 15 | 8.7 / 21 |
| **The order** | | **17.5 / 38** | **17.7 / 34** | **22.4 / 50** |
| Floor | | 7.3 / 21 | 5.1 / 13 | 5.1 / 14 |

Each column is the middle run or third of a run. The rest of a prewrite is the round trip between gateway and leader, with the queues of both machines. A gateway
sends a packet to each of 88 leaders per flush, and [flushing sooner](round-trips.md#flushing-sooner-a-loss-again) only lengthens those queues.
The tail comes from the slowest machines: at 1,200,000/s, replication took 3.8 / 8 on the median node and 7.8 / 82 on one whose host withheld a core.
Each leader has 4.5% of the orders, so one is enough.

## With 10 ms between processes

Six servers and a gateway on one machine with 32 vCPUs, behind a proxy that delays each direction by 5 ms, with
`--workload hot --rate 2000 --set 'capture_rate: 100'`. Medians of three runs, in units of 10 ms:

| Call | Round trips | Measured | Bare round trips through the proxy | Goal |
|---|---|---|---|---|
| Placing an order | 2 | 2.5 | 2.3 | 2.8 |
| Fresh read of an order | 4 | 4.8 to 4.9 | 4.5 | 4.5, missed |
| Capture | 8 | 9.3 to 9.4 | 9.0 | 9, missed |
| Fresh read of the hot item | 8, with the locks in flight | 9.7 to 9.8 | 9.0 | 9, missed |

## Fast and classic commit

`gateway --fast-commit=false` selects the classic commit. Three alternating runs of 6 s on 24 nodes with 4 gateways, whose floor was 4 to 9 / 10 to 28:

| Load | Fast | Classic |
|---|---|---|
| 250,000 orders/s | 14 / 33, 18 / 38, 19 / 60 | 36 / 69, 41 / 84, 39 / 71 |
| `hot` at 100,000/s with `--fault-abandon-rate 0.01`: orders that were not abandoned | 14 / 34, 14 / 31, 29 / 115 | 35 / 62, 31 / 56, 36 / 65 |
| Abandoned orders, until their retry's answer | 137 / 299, 136 / 303, 220 / 573 | 79 / 334, 71 / 285, 86 / 330 |
| Fresh reads of the hot item | 133 / 203, 133 / 170, 230 / 573 | 166 / 209, 146 / 189, 162 / 249 |
| `zipf` at 100,000/s, 1% abandoned, an eighth of the shards down for 6 s: commits a second | 59,300, 58,400, 58,100 | 60,400, 61,000, 58,300 |
| 250,000 orders/s on 90 nodes, one run | 18 / 35 | 38 / 65 |

Half of the abandoned fast attempts had already been answered, and needed no retry. The 41% of the orders that need a shard without a majority
are refused in both modes.

A [dead gateway's orders](../docs/guarantees.md#orders-of-a-dead-gateway) were counted on 12 local servers. A gateway abandoned 400 orders, each for its own item, and
then a quarter of the shards lost their majority. Three runs:

| While those shards were down | Fast | Classic |
|---|---|---|
| Orders that `ResolveOrder` could not resolve | 144, 156, 150 | 101, 101, 101 |
| Items without a fresh read | 182, 191, 187 | 156, 160, 151 |

## Scaling

| Nodes | Gateways at saturation | Saturation, orders/s | Share of linear | Server CPU per order | Gateway CPU per order |
|---|---|---|---|---|---|
| 6 | 3 | 309,000, 352,000, 390,000 | | 35 to 41 µs | 15 to 17 µs |
| 24 | 10 | 1,405,000, 1,493,000 | 100%, 106% | 38 µs | 24 µs |
| 90 | 32 | 3,429,000, 3,454,000 | 65% | 46 to 49 µs | 22 to 25 µs |

Linear is the 6-node median times the ratio of the node counts. In a third overloaded run on 24 nodes,
a store could not keep up with its log and orders were rolled back; that run was stopped and has no figure.

On 90 nodes the mean server is not saturated, but the shopper table's 22 shards are. An order has two keys
there, and one thread evaluates a shard's commands: at 3,300,000 orders/s those threads were about 73% busy.
With 90 shards per table the cluster reached 72% of linear, but its p99 at 1,200,000 orders/s doubled
([journal](scale.md#more-shards-at-saturation)).

## Full disks

Three nodes, each with all the data: 16 to 19 GB, which left 27% to 38% of the disk free. Each had
7.4 GiB of memory and `--memory 1792MiB`. One gateway; two runs each, the full store first. The hosts
may have cached the virtual disks.

| Measure | Empty | Full |
|---|---|---|
| Saturation, orders/s | 167,000, 188,000 | 155,000, 169,000 |
| p99 at 50,000 orders/s | 37, 42 ms | 85, 87 ms |
| From a restart until `/readyz`, three times | | 0.3 s |
| Rebuilding an erased node, at 30,000 orders/s | | 162 s for 18.3 GB |

The full store passes p99 ≤ 50 ms at no rate tried, from 25,000 up. A new leader starts with empty
caches. Of two kills at 30,000 orders/s, one cost nothing. After the other, the restarted node took its
leaderships back, and for 22 s p99 was 1 to 6 s and 14% of the orders were refused.

**Calculated for 2 TB:** that is 22 GB on each of 90 nodes, a fifth more than measured, or about
2 billion orders. The sale needs 2,800 orders/s a node, and a full node delivered 52,000. Rebuilding a
node takes about 200 s.

## Growth

Six nodes and one gateway run 100,000 orders/s for 160 s. Six more nodes start at 15 s, and are all
decommissioned at 95 s.

| Measure | Result |
|---|---|
| Until shards have split and spread | about 55 s |
| Until the six nodes are drained | 12 s |
| Orders | all 16,000,000 committed; the audit is clean |
| Fewest commits in a second | 93,391 |
| p99 | 117 ms; 348 ms in the worst second |

## 1,000 processes on one machine

One virtual machine with 32 cores and one disk. Every 10 s, 1% of the servers
(at least one) get SIGKILL, and restart 3 s later.

```sh
jorvik cluster up --dir ./data --nodes 1000 --gateway-flag=--memory=2GiB --gateway-flag=--cores=4 &
jorvik bench --prefix p --rate 10000 --duration 60s --load-only
jorvik bench --prefix p --rate 10000 --duration 60s --skip-load &
jorvik verify --rate 200 --duration 60s
```

Servers have `--memory 64MiB`, which is what `cluster up` gives 1,000 of them on this machine. The
smaller clusters ran for 30 s, beside other work.

| Servers | Ready | Idle cores | Largest peak memory | Committed | p50 | p99 |
|---|---|---|---|---|---|---|
| 10 | 2 s | 0.1 | 89 MB | all | 8 ms | 18 ms |
| 100 | 2 s | 0.6 | 56 MB | all | 40 ms | 62 ms |
| 300 | 3 s | 1.3 | 57 MB | 99.9% | 166 ms | 252 ms |
| 1,000, three runs | 8 to 11 s | 4.3, 4.3, 4.7 | 77 MB | all, 99.91%, all | 285 to 317 ms | 381, 1,458, 377 ms |

`verify` and `audit` passed in every run. An idle server's CPU goes into waking up for five heartbeats a
second; other idle runs of 1,000 took 3.2 to 3.7 cores. At 1,000 processes, 10,000 orders/s take about
17 cores and 30,000 disk writes a second, because few commands share an fsync. If other work takes that
capacity, fsyncs exceed a second, nodes give up their leaderships, and the backlog outlasts the run.
