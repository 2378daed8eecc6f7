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

## What is left

Three servers and a gateway at 110,000/s on six busy cores, in µs an order from one profile. Gains are estimates.

| Stage | Now | Change | Goal |
|---|---|---|---|
| Gateway | 10.0 | Requests by section and not by key; results encoded from the request's bytes; fewer copies of a message | 3.5 |
| Leader: decode, evaluate, reply, commit | 5.2 | The hold as a part of the balance's lock (a fifth of all keys); one cache line for an uncontended lock and its row | 2.5 |
| S2 | 1.9 | Leave out what the format can derive: a key's hash, and a primary that the key or the value repeats | 0.8 |
| Apply on three replicas | 3.6 | The write buffer refers to the entry's bytes, and a commit only appends a locator | 1.5 |
| Resident rows | 2.1 | One cache miss a key instead of three; no compaction while coupons are redeemed | 1.0 |
| Checkpoints | 3.7 | See [storage-format-4.md](storage-format-4.md) | 2.0 |
| Raft, log and sockets, without the kernel | 3.0 | Reused buffers; one copy of an entry between the socket and the log | 1.5 |
| Kernel, and the heap's growth | 10.7 | Falls with the rate, to about 4 at 450,000/s. Fewer rounds, and buffers that are reused. | 3.0 |

The goals add up to 16 µs. That would allow 1,000,000 orders/s on 32 cores, and would still miss 12.

## Formats for the later work

| Work | Format |
|---|---|
| S35, a rejection in one round | A logged failure is a lock with a flag in the unused upper half of its flags byte, followed by its status. It has a slot, moves with its key, and blocks nothing. The primary's lock names its first key by index. |
| Fast capture | No change. `expected` is not logged, so a capture may later compare `commit_ts` instead of the record. |
| S36, hints | A `kv.CommitList` under another operation; nothing is logged. |
| The hold in the balance's lock | A flag in the mutation's kind byte, and a suffix and value after the delta. The stored cells stay as they are. |
| Shortfall; blocked accounts; revoked coupons | A signed counter, a gate on the balance, and a coupon's value. All three are resident as they are. |
| The log as the value store | Not built. A replica would keep 210 bytes an order instead of about 125, or write them again later. Without merges during a sale the two writes take about 1,000 bytes. |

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
