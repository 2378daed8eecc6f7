# Which locks may reject an order

## Problem

[S34](stock-reserved.md) rejected an order if V − D < q. D included the locks of attempts that could never commit: an answered rejection, and a second send.
An item's leader cannot tell those from live ones, and a one-round rejection needs its earlier locks as evidence (S35).

## Options

The traces are those of `test/sim/storm_test.go`, in simulated time, on seed 1, with 1% of the attempts abandoned. Figures are p50 / p99 in ms.

| Rule | One item, 5 ms | Carts, 5 ms | One item, 12 ms | Carts, 20 ms | Refused at 50 ms |
|---|---|---|---|---|---|
| Before | 16 / 35 | 20 / 38 | 42 / 85 | 131 / 395 | 0 |
| A. No lock rejects. An order fails once enough others wait. | 17 / 160 | 31 / 292 | 43 / 429 | 279 / 1,701 | 13,858 |
| B. A lock reserves if its gateway knows the item as scarce. A rejection awaits its rollback. | 16 / 46 | 31 / 101 | 42 / 253 | 424 / 1,557 | 0 |
| C. The same, but it awaits a command that ends the reservation and keeps the lock | 16 / 42 | 32 / 151 | 42 / 292 | 559 / 2,347 | 0 |
| D. The leader decides what is scarce, and defers an unchecked prewrite | 16 / 39 | 32 / 133 | 42 / 336 | 144 / 652 | 5,638 |
| E. D, with reserved stock rolled back at once, and A for the other locks (chosen) | 16 / 80 | 32 / 56 | 42 / 91 | 144 / 573 | 0 |

A is exact and the simplest, but brings back the waits that S34 removed. In B and C the locks from before the sell-out reserve nothing, and the orders that wait for them
sustain a queue. With every lock reserving, B's carts still missed their p98 of 60 ms: a rejection took a fourth round, for the rollback after the fence. C saved that
round, but its doomed locks made others wait. In D an orphan among the first, ample locks held up everyone. Treating all stock as scarce cured that, at two rounds for every order.

E gives up the evidence where it is in the way. After a logged failure no one can commit, so the coordinator rolls back its reserved stock beside its fence, and answers with
the primary's reply. The p99 of these traces depends on the few abandoned orders: nearly equal builds of E gave 39 to 80 ms in the first column, and 91 to 230 in the third.

That spread came from bursts of expiries, whose first locks were not scarce, and it made one seed miss its p98 once [repeats no longer counted as waiting](bugs/bug-standby-limit-rejects-orders-behind-second-sends.md).
An item that has been scarce now stays so up to 256 times its locked units, instead of 8. On seeds 1 to 8 the first column is then 17 / 38, and the second 32 / 55 to 57.

Checking the primary together with the other checks would spare a winner the deferred round. It gained nothing measurable, and costs every loser a command.
A filter of all committed orders would cover late repeats without a deferral, but costs a cache miss for each commit, and is lost at an election.

## Cost

- An order for scarce stock takes two rounds instead of one. A rejection that had reserved stock takes one more, and needs that item's shard. A repeat of a rejected order takes two.
- Ample stock costs one comparison. A new leader's inherited locks reserve nothing, so a few orders wait for them.
- `bench/run.sh --gateways 3 -- --workload bench/workloads/ticket-sale.yaml --duration 20s` on an idle 32-core machine, alternately: 91.9, 95.6 and 95.9 µs of CPU an order
  before, and 95.8, 97.9 and 96.5 after. The share of the ideal sales was 98.0 to 100.8% before, and 99.9% after. The feed was broken in both builds, and the latencies were not kept.
- `bench/storms.sh` for 4 s on four cores of a busy machine, one run each, refused nothing. Against c7968569 the p99 of `restocked-unit` went from 176 to 84 ms, of
  `cancelled-units` from 39 to 42, and of `restocked-carts` from 187 to 422.

## Verification

`test/commitmodel` has the early rollback and the deferral, and no violation in 4.9 million states. Its first form of the rollback had one, because it acted on the
reply of a key that the coordinator had released. The product cancels that prewrite. About 1,200 new seeds from 5,110,001 on pass, and reach the deferral and the ended reservation.

## Tests changed

| Test | Change |
|---|---|
| `TestStockAnswersMatchModel` | Its model has the new rules, in place of the rule that a cart ignores younger locks. That rule is deleted: carts that are not scarce reserve nothing. |
| `TestContention`, `TestAbandonedAttemptsChangeStockOnce` | Allow 5 unsold units, not 125 and 75. In 6 and 15 runs none stayed unsold. |
| `TestStockRejectionNeedsSendsThatCanTakeTheStock` | A duplicate no longer explains `STOCK_RESERVED` in `bench`. |
| The mutations of S34 | Two for the deleted rule are gone, two quote new text, and six are new. |

`bench` also judges the answer on a sold-out item now. Within 5 s plus the run's longest latency, the item's units must have been sold, or wanted by an order that failed
for another reason. That finds units that stay reserved, but says little about an item whose units return all the time.
