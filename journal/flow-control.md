# One design for flow control

## Problem

In 71cff9e, eleven mechanisms in four packages fed each other ([admission.md](admission.md) has their history), and all
tests passed with them disabled. Admission counted orders, so 100-line carts overloaded the shards. A wait for one key
counted as its shard's backlog. Large clusters ended an overload in unknowns, and bulk reads delayed every order.

## Design

One rule replaces the worker's window and the router's congestion check: a shard, or a contended key, gets as many open
commands from a loop as it answered for that loop in the last 150 ms, plus a floor. By Little's law the backlog is then
150 ms for any number of loops. `internal/flow` holds the decisions, and `docs/architecture.md` lists them.

The simulation got a service time per command (`test/sim/overload_test.go`).

## What each rule gains by itself

`go test ./test/mutation -run EachFlowRule -flow -v` disables one rule at a time. These are simulated figures for seed 1,
mostly at four times the capacity, from before the batching delays followed rates ([round-trips.md](round-trips.md)).

| Rule | With it | Without it |
|---|---|---|
| The window | 96% or more of the capacity, p99 0.2 to 1.5 s | No steady state; the trace ends without refusals or without outcomes |
| It grows with the answers | Nothing is refused on a network with delays up to 25 ms | Refusals below the capacity |
| Floors shrink at 450 ms | 16 gateways: p99 1.3 s | As without the window |
| Floors return only below 150 ms | Hot shard: every half second has over half of the capacity | 26 orders/s for half a second, every 3 s |
| An overloaded window refuses at once | Median refusal after 0.05 ms | After 1 s |
| A silence is a failover only after 450 ms more | p99 1.3 to 1.5 s | 3.6 and 4.9 s |
| No abort of a fast attempt within a backlog | Hot shard: 560 of 569 orders/s | 402 to 423 |
| Fewer probes into a backlog | 16 gateways: 1,239 orders/s, 3,900 probes. Hot shard: 560 | 1,127 and 7,800. Hot shard: 525 |
| A key's waiters are bounded | Other orders' p99 below 50 ms | 630 and 690 ms |
| Orders that will wait count against the key | Fewer than 640 waiters | 1,584 |
| A wait for a key ends after 3 s, as a refusal | No unknown | 12 s; unknown |
| Imports fill half a window | Orders' p99 266 ms | 504 ms |
| Scans yield | Orders' p99 below 50 ms | 66 ms |

Without the queues for bursts and failovers, or with waiters as a shard's backlog, orders below the capacity are refused.
The bounds on memory, the inbox's states and the scan limit's growth have unit tests instead of traces: simulated loops
cost no time. The client's gather time has only a benchmark ([client-batching.md](client-batching.md)).

## What failed

### Fast commit aborted into its own backlog

A fast attempt gave up on a shard after 200 ms of silence. With 16 gateways a backlog is such a silence, and the abort
and the classic retry double the attempt's commands: 785 of 987 orders/s. The first guess, that commits after the
answer no longer held the window, was wrong: the router counts them. The timeout now grows with the shard's recent latency.

### Many gateways oscillated

The hot-shard trace passed at 80% to 99%, by seed. Counts per 200 ms showed a second without any commit in every three.
Each prompt answer restored a unit of floor, and "prompt" meant below 450 ms, so all windows tripled per round trip until
the backlog had overshot. Each prewrite then becomes a commit, which doubles it. An average over 3 s had hidden this.

### The coordinator's own queue, which the simulation cannot overload

All traces passed, and real processes collapsed. At 1,200,000 orders/s a run had not ended after 300 s; at 900,000 nothing
committed for 20 s. Submissions and replies shared the loop's unbounded queue, in front of admission. Each waiting order
also lengthened the chains of the table of copies, which took 54% of the gateway's CPU, so a longer queue drained more slowly.

| Option | Verdict |
|---|---|
| A larger table of copies | Not built. The loop would still spend its time on refusals at some load. |
| Publish closed windows, and refuse by key before the loop | Not built. It needs the keys, which are most of a refusal's cost, and windows change every millisecond. |
| An inbox that the loop empties 4,096 keys at a time, between replies; its overflow is refused before validation (chosen) | No collapse. |
| The inbox's limit returns once it is empty | It refilled after each pause: slowest answers 1.3 to 2.8 s on a busy machine. The limit now stays low for 1 s. |

Two smaller changes were not timed alone: ring buffers (regrowing the queue was 29% of the gateway's allocations under
overload), and one allocation for all lines of a batch.

The first measurement after the inbox, one run each, in thousands of commits a second. 6 servers, 2 gateways and the load
generator shared 32 vCPUs of a busy host.

| Offered | 400 | 600 | 1,600 | Gateways' memory |
|---|---|---|---|---|
| 71cff9e | 339 to 390 | 206 to 345 | 63 to 192 | 6.8 GiB |
| With the inbox | 339 to 371 | 310 to 382 | 337 to 389 | 1.5 GiB |

`docs/performance.md` has the alternating runs.

### The monitor of degraded servers demoted saturated ones

24 servers of one core and 8 gateways of two, on separate virtual machines, with `bench --streams 64`. Single runs; the mean
over 10 s at 800,000 orders/s, or 12 s at 32,000 carts/s of 100 lines. The machines' speeds vary between runs.

| Build | Orders/s | Carts/s |
|---|---|---|
| 71cff9e | 314,000 | 8,200, then 13 s without a commit; 34,319 unknown |
| With the monitor | 228,000 | 6,700 |
| It suspects no server | 358,000 | 11,200 |
| The same, with a horizon of 400 ms | 367,000, with the slowest answer at 5.4 s instead of 3.3 | |
| It relays, but demotes no server | | 8,400 |
| It demotes, but relays nothing | | 5,600, with 3 s at zero |

The first guess was that 150 ms is too short for such slow machines. It was not. Saturated servers answer probes after 20 to
200 ms, each in turn, so one is always twice as late as the baseline, and its leaderships then overload its peers.
Now only a second of silence is late while the baseline is above 20 ms. The price: during an overload, a degraded server keeps leading.
On 24 other machines that gave 344,000 orders/s against 298,000 for 71cff9e, and 12,300 carts/s at 40,000 offered.

With one stream for each gateway instead of eight, orders waited up to 15 s in the client, and 11% were never sent. The likely
cause is that a stream carries 128 KiB per round trip at a budget below 8 GiB, so the excess never reached a gateway that could refuse it.

## Left open

- Scans yield to the orders of their own gateway. An export, a backup and an audit through a gateway without orders raised the
  others' p99 to 82 ms at 20,000 orders/s, with no refusal. A limit in each server would cover that case.
- When the bottleneck moves between a server's shards, a window leaves the overloaded state and queues for a second again. With seed 11 the
  trace of rejections fails on that: its median refusal takes 516 ms. Holding the state for a second, as the inbox does, was not tried.
- The floors of many loops admit about 2 s of backlog before the first late answer arrives. The second in which its commits drain has few outcomes.

## The rules at f0241de2

Each coordinator loop has a *window* for every shard, and for every key with waiters. It allows as many open
commands as that shard answered in the last 150 ms, or twice what that key answered in the last second, plus a floor that shrinks while answers take 450 ms.
So a cart counts by its keys, and the backlog does not grow with the number of gateways. An order starts once all
its windows are open. Until then it queues at one of them, and delays no order that avoids that shard or key.

| State of a window | When | An order that needs it |
|---|---|---|
| Open | Below its limit | Starts. |
| Full | At its limit, or the leader is silent | Queues for up to 1 s. |
| Overloaded | Its queue has timed out or overflowed, until half of the window is free | Is refused at once. |
| Stalled | No leader has answered for 450 ms more | Queues for up to 2 s. After the failover, newer orders pass it, and it is refused 3 s after its arrival. |

| Other resource | Rule |
|---|---|
| A coordinator loop's CPU | Replies come before new orders. If new ones keep arriving faster than every loop takes them, the gateway refuses the excess before it builds their transactions. |
| A contended key | An item that is selling has no waiters. Any other key's waiters count against its own window, and are refused after 3 s. Restocks pass them. An item's queue waits up to 3 s for it to sell out, and is then rejected behind the newer orders. The time beyond 1 s in that queue counts against an order's 3 s. |
| Several callers | Each queue and inbox has a lane for each token or connection, and serves the lanes in turns of 64 keys. An overloaded window refuses at once only the callers whose own lanes have timed out or overflowed. |
| Imports | They fill at most half of a window. |
| Scans of 2,048 rows or more | Each loop runs 1 to 32. It halves that number when an eighth of its orders take 16 ms and twice as long as the fastest, and raises it only while at most 1% do. |
| Resends, probes and aborts | They wait longer while a shard has a backlog, which they would lengthen. |
| A leader's memory | It drops prewrites above 64 MiB of unapplied entries, and the gateway sends them again. |
