# Six rules for the limits

## Problem

Independent tests of c7968569 found 23 deadlocks, overruns of memory and starved callers, most of them in plain use. `gateway/budget`, `base/flow`,
`kv/txn` and `kv/shard` each limited work in another unit, and some work belonged to none. This file has the rules, what is built, and what remains.
Each bug has a report in [bugs/](bugs/).

## 1. No wait for memory depends on unread input or unwritten output

A message passes through two pools, always in this order.

| Pool | Size | Holds | Its holders wait for |
|---|---|---|---|
| Input (`budget/input.go`) | An eighth of `--memory` | Encoded messages above 128 KiB, smaller ones that the other pool has no room for, and backlogs | Their client, and then the work pool |
| Work (`budget/pool.go`) | Half | Calls, decoded requests, work and replies | The cluster, and then their client's reads |

Only a wait for the input pool leaves a started message unread. It can depend on incomplete messages behind it, and behind a balancer nothing shows which. So it
ends when incomplete messages alone leave no room and none has been completed for 0.1 s, and after 1 s in any case. A call does not wait at all over HTTP/2 with JSON, or while another message of its connection is incomplete. A stream has no such
total, and 5 s in place of 0.1 s, because its end makes orders unknown; a stalled client is evicted sooner. Connections share the pool by their complete messages only.
While a write is blocked, a gRPC connection reads up to 20 MiB into a backlog, since its client may read only after its own write.

Rejected on paper: to refuse at once when the pool is full fails ordinary bursts over HTTP/1.1. To charge input to the work pool lets complete requests fill their
connection's half, so that work passes one at a time through the oversized grant. A stream cannot refuse an unread message, since each result names its order.

## 2. All work is charged in bytes before it is built, or has a fixed bound

| Work | Charge |
|---|---|
| The ledger copies of a release or a refund | Its call, from the request's lines |
| Cancellations | 200 KiB for a single one. The large orders of a batch share half of its reservation, and wait for each other. |
| The pages of a watch | Three times their keys and values |
| Reads of the item cache for which no call waits | At most 10,000 |
| Expiries | An eighth of the server's budget, and as much for retries, by each order's lines and size |
| The JSON of many orders | None: it is written one order at a time |
| Reads that have failed | None: they leave `unprovenReads` |

One limit at the entry to `kv/txn` was not built. A transaction is complete by then, and its loop cannot wait, so that limit could only refuse what its owner can queue.

## 3. Every shared limit has shares

- The reads of writes have their own `MaxReadKeys`.
- A writer with less than an equal share of the unary calls may exceed their limit by a quarter. A lone caller still gets all of it.
- `MaxOutageWeight` now bounds the transactions that wait for a shard in an outage, as it does reads and lookups. The rest are refused after 0.2 s.
- A light caller's transaction of more than eight keys needs one turn at each shard's window, not all of them open at once.
- A loop's queues hold a second of its highest rate. Time bounds them on a slower loop: 1 s at a window, 2 s while the queues shrink, and 3 s in the inbox.
- Large requests take turns to be decoded, caller by caller, after the work that has started. Their excess is refused undecoded.
- Watches with a full window take at most a quarter of the pool. The others get a small one.

## 4. Nothing outlasts its cause

The flood limit must show that it helps. If other callers stay late while the flood has its least rate, it is lifted, and a higher latency counts as late.
A resent scan does not run beside its original.

## 5. A stuck lock delays only the calls that need it

A lock is *stuck* once its resolution has been open for 0.8 s (`shard/stuck_locks.go`).

- An attempt has one resolution in a shard. First tries never wait for retries, and retries take turns (`shard/resolution.go`).
- A read behind a stuck lock examines no other lock, and the passes over blockers take a bounded part of the loop.
- An exclusive change behind one holds back no prewrite.
- Expiry reads past them, which is safe because its transactions compare the record. No other read may, or may share such a read's row.

`TestKnownBugUnansweredCommitKeepsOtherKeysLocked` stays. [The proof](fast-failover.md#two-limits) holds for any rule under which one shard may decide and report an attempt.
The rules above keep its locks from delaying anything else.

## 6. A page reads a bounded number of cells

The store passes the cells that its filter drops to the scanner (`View.ScanBlocksAfter`), which ends a page after 262,144 of them, between two keys.

## What remains

| Subject | State, and the next step |
|---|---|
| Expiry on busy servers (rule 3) | Open; [what was tried](bugs/bug-known-expiry-late-on-busy-servers.md). |
| A new leader's first load (rule 6) | Open. It visits every order whose deadline is ahead, since a block has only an upper bound on its expiries. |
| Scans for changes among rejections (rule 6) | Pages are bounded, but the whole listing reads every block with a recent fence. A block needs separate bounds for commits and fences, which is a new stored format. |
| Shares of the work pool (rule 3) | They are by connection, not by token. Beside 3,800 flooding connections, a light token still had 54 of 507 orders refused. |
| Waits for the work pool (rule 3) | Waiters poll, so a new call can pass them, and one without a share waits for the oversized grant. Beside 100 catching-up watches, a live one was silent for up to 6 s. |
| Servers under large releases (rule 2) | A leader bounds its unapplied bytes for each shard, not for the server. |
| Orders behind waiting reads while all servers are down (rule 3) | Not reproduced on one machine. |
| One seeded test of every kind of call on real processes; the whole sale at four times the capacity | Not written; not measured. |
