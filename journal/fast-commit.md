# Answering an order once its locks are durable

## Problem

The released protocol needs six round trips in series: the prewrites and their quorum, the oracle and its quorum, and the primary's
commit and its quorum. On 90 machines six bare round trips can take 43 ms at p99, so no tuning reaches 50 ms. With 10 ms between
processes an order took 8.0 to 8.5 round trips.

## Options

| Option | Round trips | Fsyncs in series | Why not |
|---|---|---|---|
| The released protocol, with its waits removed | 6 | 2 | Kept as the fallback, and as `gateway --fast-commit=false` |
| The gateway asks the oracle's quorum itself | 5 | 2 | More packets at the gateway, which is the first bottleneck |
| TiDB's async commit: the oracle first, then the locks | 4 | 1 | The same recovery cost as the next row, for half of its gain |
| **The timestamp is requested beside the locks, and logged** | **2** | **1** | Chosen: [S16 to S25](../docs/protocol.md#fast-commit) |

The counts are calculations. [round-trips.md](round-trips.md) has the measurements on separate machines.

## Decisions in the code

- **The order record implies the secondary keys.** Listing them in the primary lock would add about 50 bytes to every order in three
  logs (a calculation), for a list that only a recovery reads. So `txn` takes a `FastLayout` from `order`.
- **A recovery's result applies only in the leadership that saw the lock.** The rules ask for a confirmed read of the primary lock
  first. The result is a command that the same leader evaluates after that lock, so its entry cannot commit unless the lock's entry has.
  That saves a round trip, and a state.
- **The primary reports the attempt's own commit first.** A repeated prewrite, or a fence, can arrive after a recovery has committed the
  attempt. If the reply were "exists", the coordinator would roll back the other keys of a committed order. With the attempt's own decision
  checked first, "exists" and "fenced" prove that it has no commit.
- **S25 waits for every lock up to X,** and not only the fast primary ones. That is the wait of S13's safe point, so both use one code path.
- **A status request is the old rollback command.** A gateway of 71cff9e therefore waits for a fast lock without knowing of it. Only the
  coordinator and the recovery use the new `OpAbort`.
- **A silent shard ends the fast attempt after 200 ms.** No one else can settle it while a shard is down, and it would block outcome lookups
  and listings. The retry is classic, so it can be rolled back from the primary alone.
- **The prefetch of `start_ts` is larger.** A transaction that finds none waits two round trips for the oracle, which doubles its latency now.

## One machine

`bench/run.sh --binary ./jorvik -- --workload zipf --rate 400000 --duration 20s` on 32 vCPUs of an AMD EPYC, alternating. The first commit
with fast commit, 93cd1ad, also has the memory accounting and the flow control that followed 71cff9e.

| Cores withheld by the host | 71cff9e: p50 / p99, ms | µs an order | 93cd1ad: p50 / p99, ms | µs an order |
|---|---|---|---|---|
| about 2 in both | 87 / 340; 6,263 refused | 59.6 | 39 / miss; 284,276 refused | 63.1 |
| 1.5 and 0.5 | 37 / 98 | 58.8 | 20 / 57 | 61.4 |
| none | 20 / 38 | 60.0 | 13 / 29 | 61.0 |

The median falls by a third, and the servers' cost is unchanged. The gateways cost 1.2 to 1.5 µs more.
