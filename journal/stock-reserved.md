# Reserved stock: no order waits for a selling item

## Problem

An order that fitted neither `V − D ≥ q` nor `V + I < q` waited for other orders' locks. While units return to a sold-out
item that is nearly every order, and 1% of those locks are orphans. Increments were deferred in periods of 1.3 s so that the
waiters could be rejected at all ([storms.md](storms.md)), which made expiries late. S34 in [the protocol](../docs/protocol.md#reserved-stock) replaces that.

## Why it is safe

- `StatusReserved` replaces only `MustWait`, and writes nothing. Grants, `StatusOutOfBounds` and settlement are unchanged, so overselling and `SOLD_OUT` are too.
- The coordinator treats it as any failed condition: it fences the primary and answers with the primary's reply (S7, S22). No commit or recovery rule changes.
- The reason is true when the leader evaluates it, which S5 places within the call. Rule 2 gives V − D′ < q. If V ≥ q, D′ > 0, which are other order IDs' locks. If V < q, feasibility gives I > 0. Rule 4 is that second case.
- The score, the gateway's marks and the cart's flag choose only between a wait, a check and a true failure. They may be lost or wrong.
- Removing the deferral removes a wait, so it adds no deadlock. Rule 4 ends the starvation that the deferral prevented, for stock. Balances and negative adjustments can now be refused behind overlapping increments.
- Rule 6: the acknowledgement of a secondary's commit, or a fresh read (S11), shows that the increment's lock is gone. A later order sees it in V.
- A shorter lock timeout changes when a settlement starts, which is safe at any time.

`TestStockAnswersMatchModel` compares about 55,000 answers with the locks of a model; it is random, not exhaustive. Seeds 340001 to 341000 pass.

## Traces

Simulated time, three servers, one-way delays up to 5 ms, 1% of the attempts abandoned, means of three seeds. A commit takes 19 ms and a
rejection 30. Latencies are p99 in ms without the abandoned orders. `stock-reserved-variants.patch` has the switches and the traces, against 121db1e.

| Trace | Load |
|---|---|
| resale | One item, 4,000 orders/s, 300 units whose holds expire after 1 s |
| rare | One item, 1,000 orders/s, 5 restocks/s |
| carts | 3,000 carts/s of 1 to 5 of 20 items, holds of 1 s |
| ticket | The same carts, a fifth without an account, 400 restocks/s |
| flood | 40 valid and 4,000 failing orders/s, 60 restocks/s. The figure is the commits of about 240 valid orders. |

### What "selling" means (rule 3), without rule 8

| Definition | resale | rare | carts | ticket | flood |
|---|---|---|---|---|---|
| Before S34 | 322 | 146 | 312 | 309 | 233 |
| A commit in the last 100 ms | 140 | 127 | 164 | 168 | 159 |
| The last settled lock committed, within 10 s | 86 | 46 | 164 | 198 | 214 |
| Any commit within 10 s | 50 | 46 | 159 | 166 | 150 |
| A score: commit +1, rollback −1, from 8 of 16 | 50 | 46 | 159 | 525 | 239 |

The first misses returns that come in bursts or rarely. Under the second each orphan's rollback restarts the queue. The score withstands
orphans, stops under a flood, and leaves an item with a few units exact: its orders wait and get `SOLD_OUT`. Carts roll back so many locks
that they stopped it too, so a commit counts 4 (chosen). With rule 8, and carts that never ignore younger locks, that took ticket from 210 to 52.

### Orders that will fail (rule 8), with any commit within 10 s as "selling"

| Variant | Winners' p50 in resale | ticket | flood |
|---|---|---|---|
| None | 19 | 166 | 150 |
| For 1 s after the item lacked units: check it, then the others | 49 | 183 | 229 |
| The same in one round | 35 | 158 | 232 |
| Only for 1 s after one of its orders broke another rule, in two rounds | 19 | 184 | 236 |
| The same in one round (chosen) | 19 | 158 | 236 |
| Only for accounts that have failed, out of 100,000 | 19 | 166 | 150 |

The last row proves little: its switch marked only balances that were too low, and these accounts were absent. With 100,000 of them it would have had few hits (calculated).
The chosen rule costs CPU: while it is on, each rejection checks all its keys. That was not measured.

### Carts (rule 2), on three gateways

| A cart ignores younger locks | carts; units sold | ticket | 1,500 carts in 50 ms for 2,000 units; units sold |
|---|---|---|---|
| Before S34 | 385; 8,017 | 306 | 352; 1,983 |
| Always | 157; 9,937 | 157 | 200; 1,967 |
| Never | 51; 9,802 | 52 | 133; 1,853 |
| Unless an item has just lacked units (chosen) | 52; 9,814 | 53 | 202; 1,967 |

An older cart that does not fail yields, retries and queues, which takes about eight rounds. That is worth it only while no other order would take the units.
Checking each exhausted item of a cart, not only the first, took ticket from 372 to 160 under the first score. Also checking items whose last check had passed sold
0.6% more in carts, and cost each winner a round, so it is not done.

## Orphaned locks

Real processes: three servers and a gateway on four cores of a busy 32-core VM, 5 ms round trips, 8,000 attempts/s for 14 s on 200 items, 1% abandoned,
with captures, cancellations, expiry, stock reads and a feed. p99 in ms, three alternate runs. Each committed 86,964 to 87,302 orders, and none was refused.

| Build | Orders | Cancellations | Stock reads | Feed | Lock waits |
|---|---|---|---|---|---|
| Before | 602, 483, 655 | 590, 461, 553 | 655, 471, 569 | 963, 668, 795 | 14,154 to 17,387 |
| S34 | 142, 101, 232 | 319, 216, 545 | 514, 332, 983 | 786, 483, 1,073 | 1,063 to 1,130 |
| And 1.25 × p90 for fast locks (chosen) | 114, 105, 120 | 262, 230, 266 | 285, 248, 281 | 502, 440, 496 | 1,108 to 1,180 |
| Or 1.25 × p90 for all locks | 95, 96, 93 | 236, 212, 215 | 226, 213, 211 | 399, 369, 362 | 1,085 to 1,168 |
| Or 1.25 × p50 for fast locks | 224, 125, 122 | 508, 338, 279 | 465, 352, 264 | 524, 524, 444 | 1,121 to 1,477 |

Recoveries rolled back 157 to 193 attempts in every build, so the shorter timeout aborted no measurable number of live ones. At p50 they
committed two to four times as many live attempts, which only added load. The shorter timeout for all locks was the fastest, for a reason that was not found. It was not chosen,
because settling a classic lock rolls back a live attempt, so a gateway that is slower than nine tenths of the traffic would retry its captures. That case was not measured.
Detecting an orphan from a gateway's later batches was not tried.

## What it costs

- Units stay unsold if demand ends while orders that will fail hold them. Sending each of 500 orders through two gateways at once left 46 of 250 units. Retrying 200
  orders that had all been abandoned left 27 of 150. Later orders buy them. Applying rule 2 only once units have returned would sell them all, and keep the waits of each item's first sell-out. It was not built.
- The median cancellation takes one round more: 135 to 170 ms against 116 to 143 above.
- On seeds 1 to 30, every trace with one-way delays up to 30 ms refuses nothing and expires its holds within 2 s. At 40 ms, three seeds refused 47, 113 and 5,534 of 40,000 orders,
  with no burst of aborts. At 50 ms the first three seeds refused 0 to 769; at half the rate none of 30 did, but five had an expiry slightly over 2 s late. With ample stock about 4,000
  are refused at 50 ms too: a shard's window cannot grow while answers take over 150 ms. That is probably the cause at 40 ms as well.

`bench/storms.sh` refused no order and left none unknown, in one run of 5 s each on four busy cores. `restocked-carts` had a p99 of 350 ms there, beside 41 for unrelated orders.

A key's long window and its recent waiter still have a trace that fails without them, so they stay. Without the priority of small carts, 2,000 carts for 240 units took 583 ms instead of 393.

## Tests changed

| Test | Change | Reason |
|---|---|---|
| Seven tests of the deferral in `shard` | Deleted | The deferral is gone. `TestOverlappingIncrementsDoNotStarveARejection` now requires rule 4. |
| `TestVersion1ClusterGetsNoNewCommand`, `TestVersion2ClusterGetsNoWithdrawal`, `TestStatusInvalidIsATimeoutForOlderRouters` | Deleted | Releases no longer mix. |
| Four traces of returning units, and the known bug of refused carts | Cases of `TestOrdersAreAnsweredWhileUnitsReturnOnASlowNetwork`, with the same loads | All require no refusal and expiry within 2 s. They run two seeds, or those of `-seeds`. |
| The known bug of late expiries at 40 ms | Requires expiry within 2 s | Fixed. Its first form also required no refusal, which seeds 4, 5 and 25 break; the README lists that. |
| The known bug of steady restocks | Requires no refusal | Fixed. |
| `TestKnownBugOrphanedLocksRefuseOrdersOnASlowNetwork` | Requires no refusal at **half the rate**; expiries are still late on five of 30 seeds. Also `TestKnownBugOrdersAreRefusedOnAVerySlowNetwork` at the full rate with ample stock | The remaining refusals come from the shard's window. |
| `TestContendedKeySlowsOnlyItsOwnOrders`, the queue that drains slowly | Contends for a balance, with the same counts and limits | A restocked item no longer refuses anything. |
| `TestContention`'s duplicates, `TestAbandonedAttemptsChangeStockOnce` | Accept `STOCK_RESERVED`. The stock must match the commits, and new orders must buy exactly the rest. | They required the first orders to buy every unit, which S34 does not promise. |
| `TestSeeds` | Requires the three new paths instead of `increment_deferred` | |
| The mutation list | Four rules of the deferral removed, nine of S34 added | "A failure is shared" and "small carts go first" now name unit tests, since no trace needs them. |

## The rules of S34 at f0241de2

A *check* evaluates a condition without locking or waiting, and fails only if a prewrite would. A gateway that has seen an item
lack units treats it as *exhausted* until it gets a lock or passes a check. An order with one such item asks for it first.
An order with several, or a classic one, checks them first, and goes to the fence without locking anything. It queues for an
item alone if that is contended. The shard still gives the answer, so a restock takes effect at once.

A coordinator also applies a "sold out" reply to each order for that quantity of the item that it had received before it sent the command,
since that order's own check could have got the same reply (`txn/shared_failure.go`). The orders for a contended item can therefore
wait in the gateway, which starts one of them at least every 50 ms.

| | Rule | Code |
|---|---|---|
| 1 | It applies only to a placement's decrement of stock, in a prewrite or a check, after S9 and the gate. | `mvcc/prewrite.go` |
| 2 | The request fails if the counter is *selling* and V − D′ < q. D′ omits the locks of its own order ID. For a cart it also omits younger locks, or two carts could reject each other, unless its gateway has seen one of its items lack units in the last second. Other orders then take what the carts leave. | `mvcc/stock_reserved.go` |
| 3 | A leader scores each counter from 0 to 64. A placement's commit adds 4, its rollback subtracts 1, and 10 s without a commit reset the score. From 32 on the counter is selling, so an item with fewer than eight recent sales is not. A new leader counts those in its write buffer. | `mvcc/recent_sales.go` |
| 4 | Otherwise the request waits. Once the locks that it found on arrival have settled, it fails if V < q ≤ V + I. | `mvcc/stock_reserved.go` |
| 5 | A failure starts the settlement of the counter's stale locks, as a waiter does. | `shard/leader.go` |
| 6 | A cancellation, refund or restock answers after its increments of stock have settled. A repeat that finds the record first reads those counters, which waits for them. | `write/returned_units.go` |
| 7 | The failure marks the item as exhausted, but is never applied to another order. | `txn/scarce_keys.go` |
| 8 | For 1 s after an order for an item that lacks units has broken another rule, the gateway checks all keys of that item's orders in one round, and locks only if all pass. | `txn/scarce_keys.go` |

- The checker takes the stock of the last fresh read before the order, and subtracts the units of every other call that could have held a lock since.
  It reports the rejection if enough remain, or if no other call has named the item. `TestStockAnswersMatchModel` checks each answer against the locks themselves.
