# An independent check of fast commit

The author of this check wrote none of the product. Its harness is outside the repository, and shares only the generated
gRPC stubs with it. [recovery-check.md](recovery-check.md) has its cases for disks.

## Promises

From the project's requirements, docs/guarantees.md, docs/protocol.md and docs/api.md. The *replay* applies the final listing's orders and the
acknowledged adjustments in `commit_ts` order. A call's *window* runs from the highest timestamp returned before it started to
the lowest fresh snapshot of a call that started after it ended.

| Promise | Check on the record |
|---|---|
| "Committed" is permanent, and other outcomes leave no trace | The final listing has exactly the committed IDs, with their contents and the answered `commit_ts`. |
| No overselling, one redemption | No stock or balance is negative at any timestamp of the replay, no limit is exceeded, and no coupon is in two orders. |
| A read is one snapshot | Every row of every read and listing equals the replay at its `snapshot_ts`, and none is missing. `GetItem` and `GetOrder` match a timestamp in their window. |
| A fresh read sees earlier commits | Its snapshot is at least every timestamp returned before it started. |
| Nothing commits in the past (S18, S21) | A `commit_ts` is in the window from the first send to the first answer, and above every earlier snapshot. |
| One outcome per ID | All answers for an order ID or a request ID are equal, and belong to one contents. `ALREADY_EXISTS` needs other contents. |
| An unknown result can be resolved | Every ID has an outcome at the end. |
| Calls on one ID are linearizable (S23) | No `NOT_FOUND` follows an answer, or a read of the order or its stock, that showed the commit. An abort needs a resolve or a cancel, and a commit an unrefused placement. |
| `state` was true during the call | It is not held after any call has shown the change, and does not change before a capture or cancel was sent. |
| Rejections are true (S16) | The reason holds in the replay at some timestamp of the window, beside restocks, funding and cancellations. |
| Replies are documented | Each code is one that the API lists for the call. Each stream result matches one order. No snapshot expires within ten minutes. |
| The change feed misses nothing | Each stream has every change from its cursor to each `resolved_ts`, only true versions, and no state that goes backward. |
| Pauses and windows hold | No order commits while an item is paused, before it opens, or when sent after it closed. `NOT_ON_SALE` was true in the window. |
| Holds expire once, and not early | A capture commits before `expires_at`, and an expiry at or after it. Every such hold ends. `placed_at` is within 250 ms of the call. |
| Refunds apply once, within the order | They are part of the replay. A failed one had a true reason. |
| Stale reads are bounded | `GetItem` with `max_staleness_ms` matches a window that starts that much earlier. Each `WatchItems` response equals the replay. |
| A rolling upgrade fails no order | Every placement during it gets an outcome. |
| A backup is one snapshot | The source's record, cut at that snapshot, continues on the restored cluster under load and faults, and passes every check. |
| Faults cost only time | Orders commit after each fault. At the end every shard has three voters, no lock is left, `audit` passes, and no process has exited by itself. |

## Method

A run has three to five servers and three gateways on loopback, with fsync, for about 30 s. Its open loop sends 400 orders and about 600 other
calls a second. Three items, eight balances and a purchase limit keep running out and being refilled. A quarter of the orders race with
a repeat, other contents, a resolve, a lookup, a capture, a cancel or a read, on any gateway. One case adds 30,000 orders/s on streams.

- Gateways, shard leaders and the oracle's leader are killed, paused and restarted, alone and together. So are a majority, and all processes.
- Gateways abandon up to 3% of their attempts, and servers 10% of their recoveries.
- Proxies hold or delay the bytes between two processes, in one direction or both, and then deliver or drop them. Many holds are shorter than the
  coordinator's 200 ms, so that prewrites arrive after a recovery has looked for them, or are repeated after it has committed.
- Shards split and move, and a server is decommissioned.
- Gateways with `--fast-commit=false` or of 71cff9e run beside fast ones. Clusters upgrade from 71cff9e, gracefully and through crashes.
- One case lasts 18 minutes under one metadata leader, so that garbage collection passes its first minutes.

## The check can fail

The checker rejects each of 40 falsified records, under the expected promise. That says nothing about the workload, so eleven weakened rules
were also built into real binaries of 7d7925f.

| Weakened rule | Runs that failed | First violations |
|---|---|---|
| A read does not raise the commit floor (S18) | 2 of 2 | snapshots |
| A scan does not | 1 of 4 | snapshots |
| A 71cff9e gateway's read does not raise the start floor | 0 of 1, then 1 of 1 | snapshots |
| A decrement may commit below the counter's last commit (S19) | 2 of 4 | a negative counter |
| A closed attempt gets a fast lock | 2 of 2 | two outcomes |
| A new leader has no start floor (S20) | 0 of 2, then 1 of 2 | two outcomes, snapshots |
| The oracle does not log `batch_ts` (S17) | 2 of 2 | two outcomes |
| A coordinator rolls back without its primary (S22) | 2 of 2 | snapshots, overselling |
| A lookup does not wait for a fast lock (S23) | 2 of 2 | linearizability |
| A status request rolls a fast lock back | 2 of 2 | two outcomes |
| A recovery ignores `batch_ts` (S24) | 3 of 3 | the run failed, but not in the checker |

The first workload missed two of them, because it read too much. Every read raises its shard's floor, so 200 reads a second hide
the one that does not. Reads now come in phases: all kinds, only listings, or only one gateway. One case stops them just before a leader hands over.

## Runs

On one 32-core machine that other work kept overloaded, so no run says anything about speed. The rows above for the feed and availability
apply from d250a38 on, those for expiry and stale reads from 8826de4, and refunds from d34ccc2.

| Commits | Runs | Calls | Committed orders | Faults | Failed runs |
|---|---|---|---|---|---|
| 7d7925f to 27e1f45 | 112 | 10,310,248 | 6,309,151 | 4,299 | 0 |
| 8826de4 to 66556a0 | 73 | 5,758,831 | 3,269,829 | 1,793 | 2, finding 1 |
| d0f32a8 to b5b1dae | 70 | 6,253,732 | 3,311,706 | 3,332 | 0 |

The product's own counters, over most of these runs and those of the disks, show 12.5 million fast commits and 299,000 fallbacks to S1. Recoveries committed
62,000 attempts and rolled back 47,000. Leaders refused a fast lock to a closed attempt 9,100 times, and a repeated prewrite after its commit 278 times.

## Findings

No run gave a wrong answer.

1. **A learner behind a late link was never promoted under load.** It had to have what was committed 50 to 100 ms earlier. With one link of 120 ms,
   `decommission` stalled for three minutes and named no reason. A restarted server 130 ms away stayed demoted in 2 of 2 runs, which left every shard with
   two voters. 8c33b4f allows a learner 600 ms, and both cases then passed 7 of 7 runs. A longer delay should still stall in the same way; that was not run.
2. In the first of those runs a server behind late gateway links became degraded and recovered every 50 ms, several times in a row. It cost no answer, and was not investigated.

## Not covered

Power loss, clock jumps, full or slow disks, reordering within a connection, TLS, HTTP/JSON, the Go client, rows that are created during the
sale, batches of several captures, more than six servers, and separate machines. No run reached the limit on batch records, or a request for an expired batch.
Each run with garbage collection read only one expired snapshot.
