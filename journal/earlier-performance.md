# Figures of earlier commits on one machine

This was the manual's page until the batch path. Its failures, overload, storms, memory and single calls have not been measured again.

Figures for one machine. scale.md has those for 6 to 90 machines and for 1,000 processes.

## Method

6 servers, 2 gateways and the load generator share one virtual machine: 32 vCPUs of an AMD EPYC, 125 GiB,
and one virtio disk with ext4. Settings are the defaults, with three replicas and fsync. Load is open-loop,
latency counts from the scheduled time, and every answer is checked (benchmarking.md).
A rate passes if 99% of its orders are answered within 50 ms. Latencies are in milliseconds, and CPU
covers all processes.

```sh
go build -o jorvik ./cmd/jorvik
bench/run.sh --binary ./jorvik [OPTIONS] -- --workload zipf --rate 400000 --duration 60s --per-second
```

The figures come from several such machines, whose hosts have other tenants. Equal runs differ by a factor
of two or more in p99. A p99 in bold fails. Orders and Comparison list every run of commits `532d476` to `4ffe849`.
Interfaces, Failures, Other traffic and Other calls were measured with the classic commit of release 71cff9e, mostly in single runs.

## Orders

| Workload | Orders/s | Seconds | p50 | p99, each run | CPU per order |
|---|---|---|---|---|---|
| `zipf` | 1,000 | 5 | 2.8 | 4.0, 4.0, 4.1 | |
| `zipf` | 250,000 | 12 | 7.3 to 7.7 | 13, 14, **114** | 75 to 77 µs |
| `zipf` | 400,000 | 30 | 10 to 11 | 19, 20, 21 | 56 to 57 µs |
| `zipf` | 400,000 | 60 | 14 to 24 | 33, **67**, **135** | 59 to 60 µs |
| `zipf` | 500,000 | 15 | 13 to 14 | 31, 32, 35 | 48 to 49 µs |
| `zipf` | 600,000 | 60 | 72 to 197 | **miss**: 495,000, 491,000 and 403,000 commit | 53 to 62 µs |
| `hot` | 400,000 | 20 | 10 | 27, 38, 40 | 54 µs |
| `hot` | 500,000 | 20 | 17 to 32 | **63**, **63**, **miss** | 47 µs |
| `hot` | 600,000 | 30 | 89 to 106 | **miss**: 570,000, 564,000 and 526,000 commit | 44 to 47 µs |

In the 60 s runs at 400,000 orders/s, the host withheld on average 0.2, 0.8 and 2.5 cores. The cause of the 114 ms is not established.

Spare CPU goes into smaller batches, so the cost falls as the rate rises. Merges begin within the 60 s runs, which then write 1.6 KB
an order instead of 1.35. No run was long enough to fill the disk. The limit is CPU, with a
[flat profile](commit-lists.md#where-the-rest-goes). On `hot`, one thread evaluates every decrement of the item, so any delay of
that thread reaches all orders.

With `--interface client --rate 150000`, the Go client also batches these calls:

| Beside the orders | Seconds | Orders' p99 | Their p50 | Their p99 |
|---|---|---|---|---|
| `--set 'capture_rate: 145000'` | 10 | 28, 32, 41 | 42 to 44 | **70**, **71**, **80** |
| `--set 'stock_read_rate: 200000'` | 8 | 27, 32, 33 | 25 to 27 | **52**, **54**, **58** |

## Comparison

Release 71cff9e ran alternately with `532d476`, three times each, for 30 s at 400,000 orders/s of `zipf`:

| | p50 | p99, each run | CPU per order |
|---|---|---|---|
| 71cff9e | 21 to 41 | 40, 40, **202** | 61 to 62 µs |
| `532d476` | 10 to 11 | 19, 20, 21 | 56 to 57 µs |

PostgreSQL 18 ran on two machines of the same kind, with two synchronous standbys:
`bench/peers/postgres.sh --shape zipf,hot --settings SETTING --duration 10`. Its load is closed-loop, and
has 8-byte IDs and no checkpoint. Each cell is a machine's median of three runs.

| Form | `zipf` | `hot` | 400,000 divided by the faster, `zipf` |
|---|---|---|---|
| `16x1`: a transaction per order (one machine only) | 8,400 | 1,100 | 48 |
| `5x500`: 500 orders share a transaction | 99,000; 112,000 | 131,000; 115,000 | 3.6 |
| `20x200 --stock-rows 128`: also splits stock, so sell-outs are wrong | 211,000; 248,000 | | 1.6 |

The last form's best run reached 296,000. Batched by hand, PostgreSQL's servers use 55 to 62 µs an order,
about as much as Jorvik's servers and gateways. It has no shards and no automatic failover.

## Comparison with 838b2c3

Three alternate runs of each commit on one 32-core AMD EPYC machine, with `bench/run.sh --binary ./jorvik -- --workload zipf --rate 250000 --duration 20s`.
Every order committed. In an earlier set the host withheld up to a third of the CPU, and p99 was 23 to 65 ms on both commits.

| Commit | p50, ms | p99, ms | CPU for each order, µs |
|---|---|---|---|
| `838b2c3` | 8.7, 7.3, 7.6 | 19.8, 13.5, 17.0 | 81.7, 78.5, 79.6 |
| `842b297` | 10.2, 10.1, 9.7 | 19.8, 18.9, 17.2 | 75.4, 75.5, 74.6 |

### Cost of the second fsync

Each write of the Raft log syncs its frame and then its `END` file. Only `842b297`, `bac90b4` and this table were measured with that second fsync.
Three alternate runs of the same command, in which every order committed:

| Build | p50, ms | p99, ms | CPU for each order, µs | Bytes written for each order |
|---|---|---|---|---|
| One fsync (`85df1d1`) | 10.9, 10.0, 8.3 | 28.0, 18.3, 14.7 | 77.5, 75.9, 79.4 | 1,342, 1,369, 1,377 |
| Two fsyncs | 12.9, 10.9, 9.7 | 34.8, 21.4, 16.6 | 71.6, 74.1, 72.1 | 1,410, 1,441, 1,483 |

## Interfaces

`--interface NAME`, and the option `--tls` for TLS on every connection with a token on every call. Runs last
15 to 30 s, and 60 s for `unary` without TLS.

| Interface | Orders/s | p50 | p99 | With TLS: orders/s | p50 | p99 |
|---|---|---|---|---|---|---|
| `stream` | see above | | | 300,000 | 27 | 49 |
| `unary` | 180,000 | 15 to 17 | 38, 39, 48 | 140,000 | 15 | 40 |
| `stub`: unary through grpc-go's client | 70,000 | 13 | 37 | | | |
| `http` | 90,000 | 14 to 15 | 27, 28, 29 | 70,000 | 14 | 27 |

A unary call costs the gateway 50 µs and an HTTP call 90 µs, mostly in gRPC and `net/http`. Their tail is the
gateway's garbage collection. 180,000 unary calls a second leave no spare CPU: on a host that withheld one or
two cores, even 170,000 had a p99 of 350 or more. The `stub` row is limited by the generator, which needs 80 µs a call. HTTP
with TLS fails at 80,000, with a p99 of 64.

## Failures

270,000 orders/s of `zipf`, with the option `--fault SIGNAL:TARGET:5`. No run gave a wrong answer.

| Event | Slowest order | p99 is below 50 ms again after | Other effects |
|---|---|---|---|
| `KILL:hot-leader` | 82, 98, 124 | 1 s | none refused |
| `KILL:oracle` | 121 | 1 s | none refused |
| `STOP:hot-leader` | 1,147, 1,188, 1,262 | 2 s | none refused |
| `STOP:oracle` | 1,204 | 2 s | 210,000 refused |
| `KILL:gateway` | 155 | | 4,210 unknown and retried; the others' p99 is 29 |

| Condition | Result |
|---|---|
| `hot`, with `--cluster-flag --gateway-flag=--fault-abandon-rate=0.01` | 99% of the rate. The other orders' p99 is 30, and the retried ones' 165. Reads of the item wait for orphans: p50 85, p99 174. |
| Two of 12 servers get SIGSTOP for 8 s, at 150,000 orders/s | The 28% of orders that avoid their shards go on; each second's slowest takes 42 to 91. The others are refused, or wait. |

## Overload

3 servers and a gateway have 12 of the cores, and the load generator has 16 others. Commit `3fdcb9b` ran alternately with
71cff9e, three times each. No order was unknown.

```sh
run="taskset -c 0-11 bench/run.sh --binary ./jorvik --bench-cpus 16-31 --nodes 3 --gateways 1"
$run -- --per-second --set 'phases: [{seconds: 1, rate: 100000}, {seconds: 4, rate: 270000}, {seconds: 8, rate: 900000}, {seconds: 2, rate: 100000}]'
$run -- --per-second --set 'min_lines: 100, phases: [{seconds: 1, rate: 4000}, {seconds: 4, rate: 16000}, {seconds: 8, rate: 56000}, {seconds: 2, rate: 2000}]'
$run --repeat 'export accounts --output accounts.csv' --repeat 'backup --overwrite sale.backup' --repeat audit -- --accounts 3000000 --rate 20000 --duration 10s
```

| Load | Measure | Now | 71cff9e |
|---|---|---|---|
| 270,000 orders/s, which is the capacity | Thousand commits/s | 242, 264, 265 | 208, 249, 267 |
| 900,000 orders/s | Thousand commits/s | 251, 259, 263 | 172, 191, 195 |
| | Slowest answer | 281, 315, 336 | 3,588, 5,374, 6,292 |
| 16,000 carts/s of 100 lines, which is the capacity | Thousand commits/s | 15.8, 15.8, 15.9 | 15.4, 15.5, 15.7 |
| 56,000 such carts/s | Thousand commits/s | 14.9, 15.2, 15.9 | 5.1, 6.1, 8.0 |
| | Slowest answer | 350, 365, 387 | 2,523, 2,736, 3,162 |
| | The gateway's memory, GiB | 0.7 to 0.8 | 5.6 to 6.9 |
| 20,000 orders/s beside an export, a backup and an audit | p99; none is refused | 26, 30, 34 | **148**, **153**, **175** |
| | Seconds for the first audit | 13 to 14 | 7 to 10 |

If the bulk reads use a second gateway that has no orders, the orders' p99 is **82** (one run).

On separate virtual machines, 24 servers had one core each and 8 gateways two, with `bench --streams 64`. These are single runs,
and no order was unknown. An overload that does not fit a client's streams waits in the client, so use enough of them.

| Offered each second | Commits/s | Slowest answer | 71cff9e |
|---|---|---|---|
| 800,000 orders of `zipf` | 344,000 | 6,292 | 298,000 and 4,850 |
| 800,000 orders of `hot` | 191,000 | 2,196 | not run |
| 40,000 carts of 100 lines | 12,300 | 1,925 | 34,319 unknown at 32,000 offered, on other machines |

## Storms

`DURATION=5s bench/storms.sh ./jorvik`: 20,000 orders/s that need the same keys, beside 2,000 unrelated ones, on three
servers and one gateway. Three runs of `8695723`, or of `8826de4` in the last five rows. No order was refused or unknown,
and the unrelated orders' p99 was 4 to 14.

| Storm | p50 | p99, each run |
|---|---|---|
| One order ID (`one-id`) | 3.3 to 3.6 | 6.1, 5.8, 5.6 |
| A last unit for shoppers at their limit (`last-unit-limit`) | 10 to 13 | 21, 20, 19 |
| A last unit for shoppers without funds (`last-unit-funds`) | 11 | 19, 19, 18 |
| One coupon for shoppers without funds (`one-coupon-funds`) | 10 to 11 | 23, 18, 18 |
| 13 others without restocks, or with ten a second | 2 to 14 | 4 to 25 |
| A sold-out item with 100 restocks a second (`restocked-unit`) | 22 to 25 | 41, 38, 37 |
| The same for 300 shoppers with a limit (`restocked-limit`) | 9 to 12 | 37, 38, 38 |
| With 200 cancellations a second (`cancelled-units`) | 23 to 24 | 41, 42, 38 |
| With 3,000 restocks a second (`fast-restocks`) | 24 to 25 | 42, 43, 43 |
| Carts with two of four such items (`restocked-carts`) | 27 to 30 | **146**, **140**, **133** |

## Memory

`go run ./bench/memory --binary ./jorvik`: three servers and a gateway, each with `--memory 4GiB`, beside a client that
places 2,000 orders/s. One run each, of 30 s, or 15 s in the last row, on a machine that other work shared. Peaks are in MiB.

| Load | Gateway | Largest server | The client's orders that committed |
|---|---|---|---|
| 4,000 callers that read no list reply (`unread-lists`) | 2,478 | 665 | 100% |
| 450 stalled bodies of 16 MiB (`stalled-bodies`) | 2,116 | 675 | 100% |
| 16 calls with 16 MB of empty lines (`empty-lines`) | 971 | 678 | 100% |
| 1,000 streams that read nothing (`unread-streams`) | 2,077 | 1,081 | 97% |
| 200 unpaced streams (`unpaced-streams`) | 2,933 | 1,569 | 10% |
| The 18 other loads | 556 to 3,050 | 555 to 1,942 | over 99.99% in 14; 55% to 97% in 4 |

Unpaced streams overload the shards. That run preceded equal shares, so they refused all clients alike. Health checks failed only under two floods of
8,000 clients that reconnect ten times a second with incomplete headers: about a dozen missed their timeout of 1 s.

With `bench/full_disk.sh ./jorvik 256MiB`, a server whose disk was full for 60 s at 30,000 orders/s peaked at 254 MiB, and no
order was refused. The other two reached 315 and 337: at so small a budget, a server's fixed costs exceed it.

## Other traffic

Files in [bench/workloads](../bench/workloads), with `--rate` and 15 to 30 s (`hot-reads`: 60 s). The last three were written after
tuning.

| Workload | Orders/s | p50 | p99 | Note |
|---|---|---|---|---|
| `hot-reads` | 150,000 | 12 | 21, 22, 23 | 50,000 fresh reads/s of the item: p50 22; p99 37, 37, 38 |
| `sellout` | 300,000 | 16 | 27 | |
| `midnight` | 300,000 | 11 | 22 | |
| `moving-hot-item` | 300,000 | 14 | 26, 27, 30 | |
| `long-ids` | 250,000 | 12 | 23 | |
| `restocks` | 250,000 | 9 | 23 | |
| `retry-storm` | 200,000 | 15 | 42 | |
| `carts` | 100,000 | 15 | 28 | capture p99 37, cancel p99 47 |
| `bursts` | 250,000 | 12 | 22 | |
| `few-shoppers` | 200,000 | 12 | 34 | |
| `large-carts` | 20,000 | 4 | 9 | |

A fresh read waits for the slowest lock in flight on its key, so it suffers first from a stall. In three runs
of 20 s on another machine, the reads' p99 was 47, **53** and **56**.

## Expiry and the change feed

Three runs each, at commit `8826de4`, with `bench/run.sh --binary ./jorvik -- --workload zipf` and these arguments. The p99 of an expiry is its delay after
`expires_at`, and that of the feed is from a change's timestamp to its arrival.

| Arguments | Seconds | Orders' p99 | Expiry's p99 | The feed's p99 |
|---|---|---|---|---|
| `--rate 250000 --duration 14s --set 'hold_timeout_ms: 8000, feed_consumers: 1'` | 1 to 8: no hold is due | 18, 18, 24 | | 218, 238, 244 |
| | 8 to 14: 250,000 expire each second too | **55**, **56**, **63** | 832, 856, 1,172 | **6,900** to **7,700** |
| | 15 to 22: only expiries | | 1,450, 1,696, **2,245** | **4,100** to **4,900** |
| `--rate 150000 --duration 16s --storm 'rate: 125000, seconds: 8, expire_at_second: 11, items: 5000, zipf_exponent: 0.9, accounts: 200000'` | 11 to 15: a million holds are due at once | 22, 26, **60** | 3,555, 3,621, 4,129 | |

In the run with a p99 of 60, the host withheld four to seven times as much CPU as in the others. One stream did not keep up with 500,000 changes a second.
The feed has since become a [pipeline](feed-pipeline.md), which is not measured at these rates. Nor is its cost to the highest rate of orders.

The first command, alternately on two commits, with each p99 over the whole run. The host withheld cores in the first pair.

| Commit | Orders' p99 | Expiry's p99 | Longest delay of an expiry | The feed's p99 |
|---|---|---|---|---|
| `838b2c3` | **100**, 46, 36 | **2,327**, 942, 848 | **2,408**, 995, 918 | **3,637**, **1,810**, **1,425** |
| `bac90b4` | **67**, **56**, 48 | 1,294, 561, 463 | 1,401, 688, 524 | **3,408**, **2,540**, **2,605** |

## Other calls

Median milliseconds for one caller, with 20,000 / 3,000,000 orders stored, on a machine that other work
shared: `go test ./bench/calls -run '^$' -bench . -benchtime 50x -orders N`.

| Call | gRPC | HTTP | Go client | CLI |
|---|---|---|---|---|
| Place | 4.8 / 6.1 | 5.2 / 6.1 | 4.8 / 5.7 | 34 / 36 |
| Outcome lookup | 1.3 / 1.5 | 1.4 / 1.6 | 1.3 / 1.5 | 31 / 34 |
| Resolve a committed order | 1.4 / 1.6 | 1.4 / 1.7 | 1.4 / 1.6 | 29 / 32 |
| Capture | 6.1 / 7.8 | 6.2 / 8.0 | 5.9 / 7.7 | 34 / 38 |
| Cancel | 7.2 / 11 | 7.0 / 12 | 7.3 / 11 | 36 / 38 |
| Adjust stock | 6.9 / 8.8 | 7.0 / 9.1 | 7.4 / 9.4 | 34 / 39 |
| Read 1 account | 2.0 / 2.3 | 2.1 / 2.4 | 2.0 / 2.2 | 30 / 32 |
| Read 10,000 accounts | 24 / 36 | 74 / 98 | 32 / 35 | |
| List a shopper's orders | 3.2 / 3.7 | 3.7 / 3.9 | 3.3 / 3.8 | 34 / 35 |
| List 100 orders | 2.3 / 2.5 | 4.3 / 4.0 | 3.1 / 3.0 | 34 / 34 |
| List 5,000 orders | 12 / 13 | 84 / 87 | 15 / 17 | 95 / 100 |
| Create 10,000 accounts | 25 / 24 | 53 / 53 | 24 / 25 | |

About 27 ms of a CLI call is the start of its process. Bulk commands, in seconds, on the same shared machine
(the last column on 12 cores): `bench/bulk.sh ./jorvik ACCOUNTS ORDERS`.

| Command | 10,000 accounts, 10,000 orders | 5M, 2M | 30M, 1M |
|---|---|---|---|
| `import accounts` | 0.20 | 7.7 | 98 (200 MiB) |
| `export accounts` | 0.05 | 2.5 | 17 |
| `export orders`, CSV / JSON | 0.05 / 0.10 | 2.0 / 4.2 | 1.9 / 3.6 |
| `audit` | 0.08 | 6.0 | 17 (155 MiB) |
| `backup` (80,000; 16M; 63M rows) | 0.07 | 4.1 | 20 |
| `restore` | 0.09 | 12 | 35 |

## The two sales on be4ef5e5

Commit `be4ef5e5`, with 250,000 attempts a second for two minutes and 30 million shoppers. [Benchmarking](../docs/benchmarking.md#the-two-sales) describes both.

```sh
$run --cluster-flag --gateway-flag=--fault-abandon-rate=0.01 -- --workload bench/workloads/whole-sale.yaml --duration 2m --set 'cached_read_rate: 100000'
```

| p99 | Limit | Whole sale | Whole sale, tmpfs | Ticket sale |
|---|---|---|---|---|
| Orders | 50 | **142**, **169** | 19 | 32, 37 |
| Their worst second | 250 | **miss**, **918** | 25 | 50, 58 |
| Captures | 100 | **261**, **295** | 30 | 38, 45 |
| Cancellations | 250 | **467**, **479** | 54 | |
| Fresh reads | 100 | **399**, **373** | 52 | 65, 87 |
| Stale reads | 20 | **207**, **225** | 5.5 | 4.6, 4.7 |
| Lists | 100 | **586**, **512** | 29 | 35, 40 |
| Feed | 500 | **647**, **549** | 97 | 112, 130 |
| Latest expiry | 2,000 | 762, 512 | 69 | 89, 124 |
| Retry of an abandoned order | 500 | 342, 363 | 77 | 95, 104 |
| Refused (count) | 0 | **10,507**, 0 | 0 | 0, 0 |
| Orders' median | | 14, 13 | 10 | 20, 20 |
| CPU per attempt, µs | | 89, 88 | 92 | 78, 75 |

A third run of each sale failed while the host withheld 8 to 10 cores: the whole sale refused 5 million calls, and the ticket sale's p99 was 3,572.
So **the whole sale passed none of three runs, and the ticket sale two**. The whole sale commits 17.9 million orders and the ticket sale 4.35 million.
The runs in the table sold at least 99.99% of the units that an ideal store would.

For 70 s, the whole sale passed three of three runs on `e154e10`, with an orders' p99 of 27, 25 and 25. In the alternate runs, release `09c3f79` refused 1 to 3 million.
