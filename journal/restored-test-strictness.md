# Tests that had become weaker

An [independent check](recovery-and-order-path-check.md#are-the-changed-tests-as-strict) listed them. This page has what was done about each.

| Test | Was | Is |
|---|---|---|
| `bench` on `STOCK_RESERVED` | Passed once a quarter of the stock was ordered. Merged reports applied that factor to `SOLD_OUT` too. | Each send counts once: an order, its duplicates, and its retries after an unknown result. `SOLD_OUT` counts orders alone. |
| `TestStockReservedNeedsOrdersThatCanLockTheStock` | Required that factor | `TestStockRejectionNeedsSendsThatCanTakeTheStock`, whose two wrong answers passed before |
| `TestContention`, `TestAbandonedAttemptsChangeStockOnce` | No minimum of first commits | At least half of the stock, because an order locks at most two units. In 6 and 12 runs, 0 of 250 and at most 27 of 150 units stayed unsold. |
| The 40 ms trace | Expiry within 2 s | Also no refusal. It is a case of `TestOrdersAreAnsweredWhileUnitsReturnOnASlowNetwork`. |
| The 50 ms trace at half the rate | No refusal | Also expiry within 2 s, as a case of the same test. The longest delay on seeds 1 to 30 is 1.6 s. |
| The 50 ms trace at the full rate | Deleted | `TestMostOrdersAreAnsweredWhileUnitsReturnOnAVerySlowNetwork`. 5 of 30 seeds refuse 52 to 6,839 of 40,000 orders, and one expires a hold 2.96 s late, which stays a known issue. |
| `StalledHolderOfTheOverdraftIsEvicted` | Unconfirmed | `TestStalledHolderOfTheOversizedGrantIsEvicted` has the same steps. |
| `OrdinaryChildIsListedBeforeItsParentReports` | Deleted | `TestChildIsListedBeforeItsParentReports`. Its second half concerned a deleted rule. |
| `SplitAfterAnAcceptedLossLeavesNoRangeUnlisted` | Deleted | `TestChildOfAnUndoneSplitGetsNoKeys` now watches three later splits for a gap. |

`bench` still cannot judge a `STOCK_RESERVED` once more units have been ordered than the item had. `verify` and the simulation bound it by fresh reads.
Its count assumes that a gateway's own retry follows the rollback of its earlier lock.

All twelve traces with returning units passed on seeds 1 to 30, with no refusal and no late expiry.

## Paths that `TestSeeds` reached by chance

Any change of timing could have made 100 seeds miss these. Each now has a fault of its own, which changes what every seed does.

| Path | Fault | Hits in 100 seeds |
|---|---|---|
| `stock_reserved_after_wait` | `stallLastUnit` | 4, now 23 |
| `raftlog_write_retry` | `failLogWritesOf` | 1 to 12, now 110 |

The rarest required paths are now reached about 11 times in 100 seeds.

## Two changes to the simulation, reviewed

**The overload traces start at 3.5 s, not 1 s.** That is as strict. With 1 s, on seeds 1 to 10, only one run of `TestCommandsShareMessagesAndEntriesUnderLoad` fails,
on its p99, as its author reported. The traces promise a cluster without faults, and a new cluster's leadership transfers have their own tests.

**The operator accepts a loss in more states.** The checker still requires every commit afterwards, and given-up disks return again, so no wrong answer can hide there.
One case is weaker for liveness: it takes `ErrHalfDeclared` and `ErrDeclaredMember` from the command, without checking them against the injected faults.
So the simulation would not notice a declaration that S33 refuses without need. The recovery model's R5 and the tests of `declare-lost` cover that.

## A second check

| Test | Was | Is |
|---|---|---|
| `TestWritesResumeAfterLeaderFailure` | Failed the leader only after 300 to 600 ms of load | Also in the first 300 ms, within the former 1.2 s |
| `TestRecentItemIsNeverOlderThanItsLimit` | Required the exact lifetime of a tenth of the answers | Of every answer, in a second case without locks |
| `TestAllocationCountIsIndependentOfBatchSize` | The lowest of 30 runs, which failed once under the race detector | The mean again. With the race detector, the lowest of up to 300 runs. |
| `TestSlowServerIsSuspectedAndNotRelayed` | Skipped the tick of a new suspicion | Bounds that tick by the number of servers, and the next ten as before |

Three changes stay. A late server is now exempt only if it reports that it is busy, and large clusters gather their leaders: both are changes of the design.
The simulated backups run two seeds under the race detector, and still four without it. A run has one thread.
