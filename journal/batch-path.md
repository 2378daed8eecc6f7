# The batch path: what an order costs, and what to change

## Problem

An order cost servers and gateways about 47 µs in 09c3f79, against a hardware limit of 2.2. The goal is 12 µs with merges, and 1,000,000 orders/s on
32 cores. A skeleton that handles whole batches, without elections, waits, recovery or reads, takes 6 µs on a quiet Ice Lake machine.

## The machine

All figures here are from 32 vCPUs of an AMD EPYC (Zen 5) guest that other work kept busy, with a load average of 40 to 340. Its last-level cache
was of no use: a dependent random load took 170 to 190 ns in 8 MiB, and 220 to 310 ns in 512 MiB. A prefetched one took 15 to 21 ns, and a sequential
one 3 to 7. xxHash of a cached key took 5 ns, so the cores were not slow. CRC-32C of messages ran at 3 GB/s, because they had left the cache.

The skeleton on six of those cores, with 3 million shoppers (one run each), in µs an order:

| Skeleton | Servers (kernel) | Gateway (kernel) |
|---|---|---|
| 3 groups, 110,000/s | 12.3 (6.6) | 4.9 (2.4) |
| 12 groups and S2, 110,000/s | 19.3 (10.3) | 6.1 (3.1) |
| 12 groups and S2, 300,000/s | 9.7 (4.0) | 2.6 (1.1) |

The last two rows give a marginal cost of 4.7 µs an order, and a fixed one of 2.3 cores for the rounds of 12 groups (calculated). **So on this hardware the
skeleton itself needs most of the 12 µs**, and the cost of a round matters as much as that of a key.

## Options

| Option | For | Against |
|---|---|---|
| A second path for plain placements, as in the skeleton | Reaches the skeleton's cost | 40% to 85% of a sale's attempts are rejected, and half as many again are captures. Two paths must share one lock state. |
| Rewrite `kv` at once, with sections and no per-key objects | One design | Rules S1 to S34 would move and change together, and nothing could be committed or simulated until the end. |
| **Keep the rules and their tests, and replace one representation at a time** | Every step runs the whole simulation, and shows its own gain | Reaches the goal only if every stage is done |

We took the third. The formats were fixed first, so that the later steps are local.

## Step 1: formats, slots and resident rows

| Change | Why |
|---|---|
| The gateway encodes a mutation once (`kv.EncodedMutation`). The command, the log entry and a checkpoint's locks hold those bytes, and read fields at fixed offsets. | The lock was encoded once and decoded four times. |
| A leader numbers its locks consecutively, and a prewrite's reply has the slot. One command commits a flush's locks by slot. | A commit needed a command, a hash and a key comparison, and a primary's needed a request and a reply too. |
| An entry holds its locks and its other effects in two lists, with slots and timestamps as differences. | A third of the log was slots and timestamps. |
| Balances, stock and unredeemed coupons are resident on every replica, and the store's index proves an order ID new. | Every order had two or three background lookups, and a new leader started cold. |
| A row stays in a ring until it is reused. | Unpinning after the apply was a third visit to each row. |
| S9's set holds attempts, not pairs of attempt and key. | Each balance's commit was a cache miss in a table of 4 MB. |
| The router encodes a command when it is queued, and finds a shard by table lookup. | The flush visited each transaction five more times. |
| A write buffer has an index of positions, and the lock table a tag of each position. | A shopper's list read every buffered record and every lock of the shard. |
| A read that memory can answer stays on the loop. | It took two hand-offs between threads. |

Resident rows compare whole keys. A 128-bit hash would make them 32 bytes whatever the identifier, but callers choose identifiers, and a collision
would be a wrong answer. They are a write-through cache, so a spent budget or an unfinished load only costs lookups.

### What it gained

These changes were measured together, because the machine's noise exceeded each one's share. With the store's format 3 too, against 09c3f79,
alternately, on 32 otherwise idle vCPUs whose host withheld 3 to 18 of them:
`bench/run.sh --gateways 3 -- --workload zipf --rate 450000 --duration 15s --accounts 5000000`.

| Build | Committed a second | p50, ms | Servers, µs | Gateways, µs | Disk bytes | Cores withheld |
|---|---|---|---|---|---|---|
| 09c3f79 | 224,000; 108,000; 448,000 | 1,475; miss; 49 | 45.9; 49.1; 34.9 | 20.2; 37.4; 11.8 | 1,334; 1,263; 1,371 | 8; 17; 3 |
| Step 1 | 128,000; 450,000; 440,000 | miss; 22; 22 | 39.6; 33.3; 32.7 | 33.1; 10.7; 11.0 | 983; 1,117; 1,115 | 18; 9; 3 |

So the log is 210 bytes an order instead of 309, the median halves, and **CPU falls by only 7%**. One server and one gateway at 200,000/s, before the
commit lists and the store's changes, took 14.5 + 6.7 µs against 17.6 + 8.0.

The same command on 42052fc, which also has the store's format 4 and a new profile, on a quieter host. Three alternating runs each:

| Offered | Build | Committed a second | p50 / p99, ms | Servers + gateways, µs | Disk bytes |
|---|---|---|---|---|---|
| 450,000 | 09c3f79 | 395,000; 449,000; 450,000 | 148 / miss; 25 / 80; 20 / 84 | 56.5; 51.0; 50.4 | 1,369; 1,416; 1,419 |
| 450,000 | 42052fc | 450,000 in each | **13 / 24; 13 / 23; 12 / 24** | 47.0; 46.5; 46.1 | 1,142; 1,148; 1,148 |
| 650,000 | 09c3f79 | 391,000; 354,000; 297,000 | miss | 55.9; 53.0; 57.1 | |
| 650,000 | 42052fc | 573,000; 508,000; 526,000 | miss | 39.8; 41.3; 39.5 | |

The host withheld CPU in the first run of 09c3f79 and in every run at 650,000. There each of the three gateways used two cores in both builds, and
no more, so a gateway's loops may be the limit before the machine is. We have not tried more gateways.

### Wrong guesses

- **"Sequential memory needs no prefetch."** Slots are consecutive, so the first version dropped the prefetch from the apply. A slot then cost 100 ns, and its
  mutation 115. Commits arrive in the order of their primaries' replies, a few hundred at a time, and the hardware's prefetcher never gets started.
- **"A step costs its instructions."** We estimated 25 ns for a table operation, and measured 70 to 150. A better model is 1.1 µs for each KB that an order
  touches: about 25 KB now, and 5.5 KB in the skeleton (both counted by hand).
- **"The removed stages are the gain."** Background lookups and the unpinning went, but resident rows cost each of three replicas 0.7 µs, which only
  leaders paid before. They are needed for a full disk and for a failover, not for speed on an empty store.
- **A benchmark of the shard alone** (`BenchmarkShard`) overstates allocations, because its heap has no huge pages.

## Step 2: fewer keys, and fewer page walks

Each row adds one change, on five cores of a machine whose load average was about 50. A run has 11 s of `zipf` with 3 million shoppers, three servers and one gateway, without a PGO profile.
CPU per order differed by up to 5% between equal runs, so most rows give a stage's share of the servers' profile. The gateway's changes are in their own file.

| Change | Before | After | Runs |
|---|---|---|---|
| The balance's lock writes the hold: four keys instead of five | Gateway 10.4 µs; servers 37.1 | 9.5; 36.7 | One each, at 80,000/s |
| A resident row and its index share a bucket of 1 KiB | Resident rows 10.7% | 7.0%; 49 bytes a key instead of 46 | One each |
| Followers apply 128 KiB of proposals together; locks' bytes are in reused pages | Apply 24.1%; allocation 6.1% | 22.8%; 4.1% | One each; the second has other changes too |
| A leader's lock takes 128 bytes instead of 248; every prefetch is in a short loop | Evaluation 20.8%, 20.0% | 18.1%, 19.1% | Two alternating, at 130,000/s on one shard a table |
| A popular counter gets one record for the entries that apply together; a leader does not decompress its own entry | Apply and checkpoints 47.1%, 46.3% | 44.4%, 46.9% | The same. **Within the noise.** It stays because a read then visits fewer records. |

### Wrong guesses

- **"A prefetch is free."** The first version of the buckets prefetched each key's bucket when its commit was applied, and cost 360 ns a key, more than before. A prefetch that misses the TLB
  seems to hold the processor until the page walk ends, which is long in a virtual machine. The same prefetches in a loop that does nothing else cost about 55 ns each.
- **"The table of segments stays in the cache."** With 8,192 segments it then cost more than the buckets. Anything that was last used a few milliseconds ago is a miss.
- **"A benchmark of the table shows the gain."** `BenchmarkUpdate` takes 115 ns a key with either table, because its page tables stay in the cache.
- **"The hold is a fifth of the cost."** It was a fifth of the keys, but it is still a cell on three replicas, and its lock had read nothing.
- **"Followers' locks are cold."** They were, but applying them is mostly instructions: about 1.8 µs an order on each replica, and no function has a tenth of that.

### Tests that changed

- The directories that `test/format` writes with today's code have one lock fewer for each order. The released fixtures keep their counts.
- `TestKeysWithEqualHashesStayApart` is now about equal positions, which select the bucket. The table's tests use larger budgets, so that they still have several segments.
- The mutation of summed deltas has new source text.

## What is left

The servers' profile after step 2, at 130,000/s on one shard a table, when they took 22 µs an order:

| Stage | Share | What could remove it |
|---|---|---|
| Apply, on three replicas | 25% | Followers that neither apply nor write checkpoints, and copy the leader's segments. With the next row that saves about 4 µs (calculated). A new leader would first replay up to 160 ms of entries, which the failover's 200 ms do not allow. |
| Checkpoints | 21% | See [history-cost.md](history-cost.md). |
| Evaluation | 19% | No row for a key with one lock; a leader that changes its state directly, and undoes that when it is deposed |
| Sockets, the log and Raft | 20% | They fall with the rate. See [cost-of-a-round.md](cost-of-a-round.md). |
| Packing entries | 5% | It buys the target for disk bytes. |

No stage is large, and each of those changes is worth 1 to 4 µs. We know no way from here to 12 µs that keeps three equal replicas and a lock for each key.

## Step 3: a quiet machine

From here on, runs had 32 otherwise idle vCPUs of an AMD EPYC (Zen 3), with 6 servers and 3 or 4 gateways. Latencies are in ms.

| Load | Build | Result, three alternating runs |
|---|---|---|
| The whole sale, 250,000/s for 70 s, 30 million shoppers | e154e10 | Passes. p99 of orders 27, 25, 25; captures 35 to 43; cancellations 65 to 80; fresh reads 67 to 77; stale ones 6 to 7; lists 42 to 48; feed 111 to 120. 101 to 105 µs an attempt. |
| | 09c3f79 | 1 to 3 million refused, with a median of 7 to 18 s |
| 1,000,000 placements/s offered for 15 s, 5 million shoppers | 0a3c557c | `zipf` commits 661,000, 957,000 and 722,000, and `hot` 871,000 to 877,000. 26 to 34 µs, 905 to 953 bytes. 800,000/s takes 52 / 217. |
| | 09c3f79 | 460,000 to 523,000, and 523,000 to 539,000. 41 to 50 µs, about 1,380 bytes. |

Commits 51c58b0d to 31bc55d9 followed. **Their gains were not measured one by one**; their messages have the shares of a profile that led to them. After them that load of `zipf` committed 858,000 with six gateways (one run).

### The ticket sale stalled when its first holds expired

Its first full run had a p99 of 1,130 at second 60. An item's selling score was reset after 10 s without a commit, and a sold-out item has none until its holds expire. So the orders of all popular items queued at once.
The whole sale hid that, because its cancellations keep the score. Also, a pass of the expirer that outlasts a tick finds some orders again in the next, and both expiries ran.

Three runs each of 20 s, with 3 million shoppers and holds of 15 s:

| Build | Worst second's p99 once holds expire | Fresh reads' p99 | Lock waits | Yielded prewrites | Retried expiries |
|---|---|---|---|---|---|
| Before | 274, 109, 106 | 243, 128, 107 | 16,000 to 25,000 | 47,000 to 53,000 | 10,400 to 11,700 |
| The score does not decay | 47, 39, 41 | 78, 86, 75 | 6,600 to 7,400 | 45,000 to 46,000 | 10,300 to 10,600 |
| And a slot drops repeated keys | 42, 47, 38 | 80, 90, 78 | 5,900 to 8,500 | 8,300 to 8,900 | 0 |

The second change removes work, and gains no latency. The first has a cost: an item that sold eight units long ago may answer `STOCK_RESERVED` where it used to wait.
A new leader still inherits only 10 s of sales, so a failover between a sell-out and its expiries brings the stall back for that shard.
`TestCounterIsSellingWhileItsLocksMostlyCommit` lost its assertion of the reset, and `TestSoldOutItemIsStillSellingWhenItsHoldsExpire` requires the opposite.

### A pause at three quarters of every run

Runs of 20, 30 and 60 s each had a pause of about 100 ms when three quarters of the coupons were redeemed. "Each segment resizes by itself, so it never stalls the shard" was wrong: positions are uniform, so all cross the threshold together.
A table now copies at most two entries for each that it removes. At 950,000/s on tmpfs, that second's p99 fell from 100 to 31 for `zipf`, and from 139 to 34 for `hot` (one run each, on different machines, the second with the new PGO profile).
`hot` at 1,000,000/s still had a second of 197 in that quarter. Growth has the same fault during a bulk load, and is not paced.

### No gain

| Guess | Result |
|---|---|
| A new PGO profile | Servers take 24.4, 24.1 and 24.7 µs at 400,000/s, and 24.8, 24.0 and 24.5 with the former one. It stays because it includes both sales and three more interfaces. |
| Six gateways instead of four, at 1,000,000/s | 858,000 and 846,000 commit (15 and 20 s). |
| "The stalls every half minute are merges, splits or collections" | No merge ran. Six plain writers at 750 MiB/s get that for 20 s, and then 395 to 477 for 26 s, while a small synchronous write takes up to 29 ms. |

The log as the value store is compared in [history-cost.md](history-cost.md#the-log-as-the-value-store). It would write a quarter fewer bytes before merges at best, and leave as many new blocks or more, since the log could not be recycled.

## Where the time goes on one machine

Two minutes with 30 million shoppers, on be4ef5e5 for the sales and 7c094e28 for `zipf`. [The earlier figures](earlier-performance.md#the-two-sales-on-be4ef5e5) have all runs of the sales. Each column is one run, as p50 / p99.
Stages come from the processes' histograms, and include the load of the catalog. One machine has no last machines, so the tail is that of the requests.

| | Whole sale | The same on tmpfs | Ticket sale | `zipf`, 500,000/s |
|---|---|---|---|---|
| Order | 13 / 169 | 10 / 19 | 20 / 32 | 16 / 68 |
| Wait for the gateway's flush | 2.2 / 6.3 | 2.2 / 6.4 | 2.2 / 7.3 | 2.3 / 6.0 |
| Wait for the shard's round | 2.2 / 12 | 1.6 / 12 | 2.9 / 14 | 2.8 / 12 |
| Raft round | 2.8 / 44 | 0.8 / 7.5 | 2.5 / 18 | 4.6 / 46 |
| Of that, a sync of the log | 0.6 / 2.1 | 0.1 / 0.1 | 0.5 / 1.7 | 0.6 / 7.0 |
| Oracle | 3.8 / 41 | 1.7 / 5.9 | 3.5 / 7.3 | 4.3 / 37 |
| Cores: user; kernel; idle or waiting for the disk | 14.2; 5.2; 10.3 | 14.3; 4.8; 10.4 | 12.0; 4.9; 12.8 | 11.2; 3.3; 16.1 |
| Disk, MB/s | 358 | 0 | 207 | 527 |

The least latency is about 4 ms, which an order takes at 1,000/s. Most rejections of the ticket sale take two rounds.

| CPU of a `zipf` order | µs |
|---|---|
| Apply, on three replicas | 6.7 |
| Evaluation | 4.3 |
| Checkpoints | 4.0 |
| Servers' sockets | 2.1 |
| Packing, Raft and the log | 1.7 |
| Servers' scheduler, and the rest | 2.8 |
| Gateways | 6.2 |
| Merges, after the run | 7.4 |
| **All**, against a target of 12 and a limit of 2.2 | **35** |

### What stands in the way

1. **The shared disk.** An order writes 1,025 bytes, of which 430 are new blocks. In the seconds that fail, the mean sync rises from 0.7 ms to between 2 and 9, while a quarter of the cores are idle.
   On tmpfs the whole sale passes with every figure near or below half of its limit, and `zipf` passes at 1,000,000/s for 20 s. At the disk's sustained 430 MiB/s, even the least 500 bytes allow only 900,000 orders/s (calculated).
   The whole sale turns a mean sync of 3 or 4 ms into a p99 of 200 or more. [checkpoint-pacing.md](checkpoint-pacing.md) traces that.
2. **CPU.** 1,000,000/s takes 27 of 32 cores with the generator, before merges. No stage has over a fifth of the cost. The redesigns under "What is left" are each worth 1 to 4 µs.
3. **Unexplained:** one stall of 1.6 s in `hot` at 500,000/s, which refused 777,000 orders, and one of 0.9 s in the whole sale. Neither run lost CPU to its host.

## Formats for the later work

| Work | Format |
|---|---|
| S35, a rejection in one round | A logged failure is a lock with a flag in the unused upper half of its flags byte, followed by its status. It has a slot, moves with its key, and blocks nothing. The primary's lock names its first key by index. |
| Fast capture | No change. `expected` is not logged, so a capture may later compare `commit_ts` instead of the record. |
| S36, hints | A `kv.CommitList` under another operation; nothing is logged. |
| Shortfall; blocked accounts; revoked coupons | A signed counter, a gate on the balance, and a coupon's value. All three are resident as they are. |

## Tests that changed

- `TestLeaderDropsPrewritesAtItsLimitOfLoads` now uses a view without a filter, because new keys need no lookup any more.
- `TestCommitsOfOneFlushShareARequest` expects one command with four commits, not four commands.
- `TestRecoveryThatLosesToTheCoordinatorChangesNothing` commits by key with `OpCommitPrimary`, since `OpCommitAnswered` is now a list.
- `TestStatusInvalidIsATimeoutForOlderRouters` went with the encoding for earlier releases. `TestRejectionsMatchTheirMutations` lost its check of a size estimate that is gone.
- The overload traces charge a server for each commit of a list, as they did when each was a command.
- Their cluster runs for 3.5 s before the catalog is loaded, not 1 s. `init` used to take 2.5 s, which hid the first leadership transfers. Without that time they fell into the
  trace on 3 of 30 seeds of `TestCommandsShareMessagesAndEntriesUnderLoad`, and cost its first orders 45 ms. The traces now start when they did in 09c3f79.
- `TestOverloadCommitsAtCapacityAndRefusesTheRest/rejections` failed on 2 of 30 seeds, and is unchanged. With resident rows all three shards saturate, not one. A transaction that
  timed out in a queue whose window had just opened did not mark it overloaded, so the next ones waited for their refusal too. Now it does.
- `TestSafePointIsAcknowledgedOnlyAfterOlderLocksSettle` expects `HasWaited`, which every blocked read now sets.
- Twelve mutations have new source text, and weaken the same rules.

## A fault that a merge made

`SetGate` gained an expected value on main while this step was being written, and the new encoding sent one only for `CompareAndPut`. Concurrent changes of
availability then overwrote each other. A gateway test, the simulation and the independent check each found it before the commit reached main.

## What kept an order cheap at f0241de2

| Choice | Effect |
|---|---|
| Orders share messages, entries, fsyncs and timestamp requests, but each is its own transaction. | A slow shard delays only the orders that touch it. Gathering grows with load and with the number of servers; an idle cluster adds none. |
| A busy server's shards start their rounds together, and a write waits up to 0.5 ms until their loops are idle. | They share packets and fsyncs: a third fewer packets. |
| From 200,000 commands a second, a server starts rounds only every 6 ms. | A round costs the same whatever it carries. Orders wait about 3 ms longer. |
| The transport copies a message once, into a reused buffer, and writes many with one system call. | Senders reuse their buffers too, and bytes are checksummed while they are in the CPU cache. |
| The coordinator is a state machine in as few loops as the load needs. | No goroutine, timer or context per order, and large messages. |
| A stream's orders stay encoded, and their results are encoded as they arrive. A shard's requests have consecutive slots, and share one *section* per flush. | No allocation per order, and a flush visits no request. |
| A batch of captures sends its lookups in one task, and each transaction starts on the loop that got the reply. | No hand-off per capture. |
| The leader evaluates, and followers apply its effects, many entries at a time. | A rule is evaluated once, not three times. |
| The balance's lock also writes the hold. | An order locks four keys. |
| A mutation is encoded once, by the gateway. | The same bytes go into the command, the log entry and a checkpoint's locks. |
| Locks live only in memory and in the Raft log, in consecutive slots. One command commits all of a flush's locks on a shard, by slot. | A lock never reaches the store, a value is logged once, and a commit looks up no key. |
| Committed data is appended to a buffer without pointers, and stored as sorted runs. | No random insert, and little for the Go collector to scan. |
| A counter is a few integers in the leader's memory. Its deltas are stored per `commit_ts`, packed per checkpoint. | One hot item costs less than many cold ones. |
| Commands are handled in groups of 32, whose memory is prefetched. | Their cache misses overlap. |
| Raft entries are compressed, and stored cells omit the bytes that they share. | A third fewer bytes reach the disk. |
| Routes are cached, and `start_ts` is prefetched. | The metadata group is asked once per batch, beside the prewrites. |
| A process's calls share requests to the oracle, whose replies say how often it may ask. | Many gateways share 16,000 requests a second. Servers share 4,000, and each gets at least 20. |

The leader's view includes its own uncommitted entries. That is safe because it exists only between
the moment when the whole log has applied and the first event that could drop a proposal; evaluation
and proposal share one loop and one term; a key is pinned in the view before it is read from disk;
and no reply leaves before its barrier (S5).
