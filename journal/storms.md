# Storms: many orders that need one key

## Problem

Two failures that the store exists to prevent, blind retries and the abort storm, still stopped 71cff9e without any
fault. Three servers, one gateway, and 2,000 unrelated orders a second on other keys:

| Storm, at 71cff9e | The storm's orders | Unrelated orders refused |
|---|---|---|
| One order ID, 5,000/s; 20,000/s | Repeats of a committed order were unknown after 12 s | 28% to 57%; 79% |
| A last unit for 1,000 shoppers at their limit, 20,000/s | p99 12 s, thousands unknown | up to 73% |
| The same without funds, or with one coupon | A burst of 2 s stalled the coupon for 40 s | |

The target is an answer at p99 ≤ 50 ms, with no unrelated order refused. The next three sections were reconstructed
from their commits. No measurement of those changes one by one survives, only of all together (Results).
That waiters no longer count as their shard's backlog is in [flow-control.md](flow-control.md).

## Copies of an order (dcd58b1)

Each copy was a transaction that queued for the hold's lock, and never learned that the primary had committed. Now a
gateway runs one transaction or lookup per ID. Copies share the next lookup that is sent after they arrived: an earlier
one could report `held` for an order that was cancelled before the copy was sent. A table of 330,000 hashes sends a
repeat of a recent order straight to the lookup. It only chooses the path, so a false hit costs one lookup.

| Beyond the limit of lookups | Result |
|---|---|
| 4,096, then transactions | A client that resent 300,000 orders a second fell back to transactions, whose cost kept the lookups slow. |
| 32,768, then transactions (e28abd4) | Those transactions got unrelated orders refused. |
| 32,768, then a refusal (e835b65, chosen) | Only repeats are refused. |

## Orders that fail another rule (432861d)

An order that met an older lock waited for that key, locked it, and only then learned that its shopper had no funds.
The key passed through every hopeless waiter in turn, at several round trips each. Now the order first *checks* its
other keys without a lock, and again every 100 ms in the queue. Only an order that can commit waits.

Validation compared every pair of a cart's lines, which a storm of large carts pays for each copy. A small bitmap of
hashes made it linear (749fb59).

## A sold-out item that is restocked

Twelve further shapes were run after those fixes (`bench/storms.sh`). One failed outright: 20,000 orders a second for a
sold-out item that gets 100 restocks of one unit a second. Cancellations do the same to a popular item in every sale.

A decrement is rejected only if it fails however the locks settle. Restocks overlapped, so one was always locked, every
waiter stayed feasible, and the key's window refused the rest.

| Option | Verdict |
|---|---|
| Ignore the increments that were locked after a waiter arrived | Wrong, on paper. Such an increment can commit below the sale of the previous unit, so the stock was never 0 during the call. |
| Reject by timestamps, if the stock was 0 at some `commit_ts` during the call | Sound but useless, on paper: a unit takes longer to sell than the next takes to arrive. |
| First in, first out for increments and decrements | One increment per cycle, on paper, or about 40 a second. |
| Increments wait while any decrement does | Failed `TestContendedKeySlowsOnlyItsOwnOrders`: behind a lock that cannot settle, the restocks were refused, and only they could have served the waiters. |
| The same, unless the oldest lock is stale (chosen) | The locks drain, all waiters are rejected at once, and all deferred increments are granted together. |

The exception for stale locks was later [replaced by a time limit](bugs/bug-orphaned-locks-refuse-sold-out-item.md).

It only adds a wait, under the usual rule that a younger attempt releases its other locks, so neither safety nor
freedom from deadlock changes. A second change lets a check answer "blocked". The order then queues for the item at
once, instead of prewriting every key, meeting the same lock and aborting at its primary.

One run each, of 5 s, on a 32-core VM at a load average of 46, where unrelated orders took 7 to 11 ms at the median:

| Version | Refused | p50 / p99, ms | Restocks, p50 / p99 |
|---|---|---|---|
| Before | 95.6% | misses; the slowest answer took 5 s | 24 / 133 |
| Deferred increments | 0 | 71 / 178 | 81 / 197 |
| And the blocked check | 0 | 57 / 107 | 79 / 130 |

The price is a slower restock or cancellation while its item is contended. A cycle is about eight round trips, because
both the restock and the winning order hold the key for the four of a classic attempt.

A third change skips that check while the key has had a waiter in the last 50 ms. In `TestOrdersForRestockedItemsAreAnswered`,
in simulated time, with three seeds:

| An order skips the check | p50, ms | p99 |
|---|---|---|
| Never | 28, 28, 28 | 46, 42, 43 |
| If the key's last rejection had waited | 28, 29, 27 | 48, 49, 48 |
| While the key has a window, which lasts 2 s | 23, 24, 23 | 36, 37, 37 |
| For 50 ms after a waiter (chosen) | 23, 24, 23 | 36, 37, 37 |

The flag gained nothing, probably because the key is free for a moment in most cycles, which cleared it. The window would
triple the commands of every rejection for 2 s after an ordinary sell-out.

## A wrong suspect

Copies of 100-line carts took seconds, while the gateway used 0.7 cores. The load generator took 218 µs an order,
searching a cart's lines for each item that it drew. With a bitmap it takes 78.

## Results

`DURATION=5s bench/storms.sh ./jorvik` on an idle 32-core VM, three runs of 8695723, which precedes the third change. No order of
any run was refused or unknown. The unrelated orders' p99 was 4.3 to 14 ms. The last four on the right were written after the deferral.

| Storm | p99, ms | Storm | p99, ms |
|---|---|---|---|
| `one-id-5000` | 6.2, 5.9, 5.7 | `one-shopper` | 13, 12, 12 |
| `one-id` | 6.1, 5.8, 5.6 | `last-funds` | 10, 10, 9.5 |
| `last-unit-limit` | 21, 20, 19 | `coupon-sold-out` | 16, 16, 15 |
| `last-unit-funds` | 19, 19, 18 | `rare-funds` | 19, 18, 20 |
| `one-coupon-funds` | 23, 18, 18 | `last-unit-carts` | 20, 18, 20 |
| `one-coupon-burst` | 25, 19, 19 | `unit-and-coupon` | 19, 17, 19 |
| `one-coupon-race` | 13, 12, 11 | `restocked-unit` | 47, 45, 47 |
| `100-copies` | 7.1, 6.7, 6.9 | `restocked-limit` | 44, 40, 44 |
| `resent-5000` | 6.6, 6.4, 7.5 | `cancelled-units` | **50.2**, 48, **58** |
| `rejected-id` | 4.2, 4.1, 4.4 | `fast-restocks` | **84**, **54**, **57** |
| `copied-carts` | 14, 7.7, 8.3 | `restocked-carts` | **130**, **148**, **168** |

The third change (8826de4) by itself, alternately with its parent, by the same command:

| p99, ms | Parent | 8826de4 |
|---|---|---|
| `restocked-unit` | 49, 44, 45 | 41, 38, 37 |
| `restocked-limit` | 49, 45, 41 | 37, 38, 38 |
| `cancelled-units` | **70**, 49, 47 | 41, 42, 38 |
| `fast-restocks` | **56**, **64**, **53** | 42, 43, 43 |
| `restocked-carts` | **171**, **166**, **647** | **146**, **140**, **133** |

`restocked-carts` still misses. An order waits for one item, and yields it if an older order holds the other, so a unit can pass
through several waiters before it is sold. A waiter also notices only every 100 ms that its other item has run out. That is read
from the code; the two were not separated by measurement.

These storms take nine times the unrelated orders' median. On a network where an order takes 20 ms they would miss too (calculated).
