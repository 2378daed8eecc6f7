# Orphaned locks got the orders for a sold-out item refused

**Found by** an independent check of contention.

**Symptom.** With 1% of abandoned attempts and 500 cancellations a second, 9% to 52% of the orders for one item were refused.

**Causes.** Each stale lock ended the deferral of increments, so the locks seldom drained and few waiters could be rejected. The key's window
forgot its answers after 150 ms, which is less than the pause between two bursts of rejections. And while every attempt had waited, none
was a sample for the lock timeout, which fell to its minimum and rolled back live attempts.

**Fix.** Only [a time limit](bug-expiry-starves-on-sold-out-items.md) ends a deferral. A key's window counts the answers of one second: in a simulated trace
with a round trip of 12 ms, that alone took the refusals from 28% to none. Each answer counts twice, because with one of 30 seeds a new window grew too slowly.
A wait for the first key no longer excludes an attempt from the samples.

Longer waits made more waiters retry under S9, each with a new limit of 3 s, which failed `TestContendedKeySlowsOnlyItsOwnOrders`. Such a retry now keeps its limit.

**Failed.** Granting the deferred increments at fixed times of the wall clock. With 500 ms, before the other two changes, 65% were refused on a busy machine. With 750 ms
and those changes it was 10% to 41%, probably because a boundary can fall just after the row has granted them by itself.

**Second round.** An independent check with real processes still had 38% to 65% refused at a round trip of 12 ms, and 43% to 76% on a machine at three
times its cores. A trace of the row's locks and waiters showed three more causes.

| Cause | Fix |
|---|---|
| While one orphan held the row, no lock committed. After 1 s without a sample the lock timeout fell to 20 ms, and rolled back every live attempt three times. | The timeout keeps its value for 6 s without samples. |
| The item is sold out only for a moment in each cycle, and only the orders at its row were rejected then. Those in the gateway's queue, or at another item's row, missed it. | A coordinator shares the reply with every order that it received before it sent the command. That is the reply of a check which those orders could have sent, so the protocol model needs no new step. |
| A deferral that ends without rejections doubles the pause between two bursts, which the key's window did not outlast. | The window counts 2 s, and a waiter's rejection counts more than a grant. Counting all answers so failed `TestContendedKeySlowsOnlyItsOwnOrders`. |

Refusals in 40,000 simulated orders, for seeds 1 to 4. A round trip is about 1.5 times the longest one-way delay.

| Longest one-way delay | Before | After |
|---|---|---|
| One item, 16 ms | | 1,278; 0; 0; 0 (none in 26 more seeds) |
| One item, 20 ms | 15,028; 21,762; 5,743; 9,765 | 0; 0; 0; 0 (358 in one of four more seeds) |
| One item, 30 ms | 26,964; 26,155; 14,999; 20,822 | 28,538; 28,555; 9,912 |
| Carts, 6 ms | 9,979 (seed 1) | 0; 0; 0; 0 |

| Tried without gain | Result |
|---|---|
| Extending a deferral to three lock timeouts once all locks of the row are overdue | At 30 ms up to 37% were still refused, and at 20 ms holds expired up to 2.5 s late. |
| Halving the lock timeout of a row with deferred increments | At 20 ms, two of three seeds refused 37% and 58%. |
| Making increments overdue at the same times on every row | Carts at 12 ms were refused more often. |
| An age limit of 1.3 s, because a `start_ts` may be 200 ms old | Fewer refusals in some seeds and more in others, and holds expired 0.3 s later. |
| No repeated checks of a waiter's other keys | No clear difference with real processes, on a machine at five times its cores. |

With real processes on an otherwise idle 32-core VM (20,000 orders and 500 cancellations a second, six runs each), none was refused at round trips of 3 and 12 ms,
before or after. At 20 ms these fixes did not help: 0% to 84% were refused before, and 39% to 76% after. On a machine at over three times its cores, with busy disks,
three simultaneous pairs of runs at 3 ms refused 68% to 78% before, and 48% to 87% after.
Three further changes were tried at 20 ms, and none is included, because each costs another promise and none passed every run.

| Change | Refused |
|---|---|
| An age limit of 1.35 s | 18% to 71% |
| No repeated checks, which cost 20 commands a second for each waiter | 0% to 63% |
| Both | 0% to 59%, and under 4% in three runs |
| Both, with a deferral of 1.3 s and an age limit of 1.65 s | 33% and 36% in two runs, and under 0.2% in four |

**Third round.** Traces of the row and of each refusal showed causes that no timer could cure.

| Cause | Fix |
|---|---|
| A waiter is resent every second. A copy that crossed its rejection queued again, was the oldest, got a returned unit and held it for a lock timeout. Hundreds did so in turn, and more with each longer round trip. | A rollback follows a failed prewrite that was resent. |
| While a key's window was full no order started, so a sell-out rejected none that had queued since the last start. | One starts at least every 50 ms. |
| The key's queue refused after 1 s, which is less than one sale, and then refused at once. | It waits 2 s, and 3 s after recent rejections, which also end its overload. |
| Orders that left that queue were too old for a shard's queue. They were refused there and marked the shard as overloaded, for unrelated orders too. | They queue like the backlog of a failover, and only for the shard of their fence. |
| Rejections grew the window to the whole demand. With real processes 29,000 waiters were checked and resent, each rollback scanned them all, and the cluster stalled for seconds. | Rejections admit about 1,000 waiters for each loop. One pass serves all rollbacks of a task. |
| A sale takes a number of round trips, and the deferral had a fixed length. | Two periods are joined when the lock timeout shows that one is too short. |

Refusals in 40,000 simulated orders, for seeds 1 to 4:

| Longest one-way delay | Before | After | Longest expiry delay |
|---|---|---|---|
| 16 ms | 1,278; 0; 0; 0 | none in 30 seeds | under 2 s |
| 30 ms | 28,538; 28,555; 9,912 | 0; 0; 0; 0 | 2.5 s |
| 40 ms | | 462; 2,040; 5,345; 560 | 3.3 s |
| 20 ms, and 500 restocks a second | | 7,840; 0; 0; 29,419 | 1.7 s |

With real processes at a round trip of 20 ms, on a machine at four times its cores, three simultaneous pairs of runs refused 89% to 91% before, and 4%, 22% and 78% after.
One pair at 12 ms refused 95% and 84%. At six times its cores, three pairs at 20 ms refused 94% to 96% before and 72% to 84% after, and one at 3 ms 84% and 98%.
At three times its cores and 3 ms, three pairs refused 72% to 91% before and none after; a further run alone refused 43%. An idle machine was not measured.

| Tried without gain | Result |
|---|---|
| 65% of the lock timeout | Live attempts were rolled back, and one seed of three refused 23,000. |
| A longer memory for S9, so that waiters need no new `start_ts` | No clear difference. |
| A deferral of 2.5 lock timeouts, timed by each row | Carts were refused, and their holds expired over 2 s late. |

**What remains.** A rejection is true only if the stock was 0 at some timestamp, so no increment may commit until the returned units are sold, and ignoring later
increments is [wrong](../storms.md). One cycle is the increments' attempt, a lock timeout for the orphan, and another attempt for its unit: 32 to 45 round trips.
No rule can keep both that and an expiry within 2 s at every round trip. Orders are refused if the cycles fail for 3 s (`TestKnownBugOrphanedLocksRefuseOrdersOnASlowNetwork`).
With steady restocks that begins at a round trip of 30 ms, where a cycle just exceeds one period. At 45 ms two periods serve most seeds. Joining periods earlier would make the holds of carts late.

**Cost.** Behind a lock that cannot settle, a restock waits 1.3 s instead of one lock timeout. With joined periods it waits up to 2.6 s, and holds can expire over 2 s late.
Orders wait for seconds instead of being refused. For 6 s after slow commits, an orphan on an otherwise idle shard waits for their longer timeout.

**Tests.** `TestOrphanedLockAdmitsNoIncrementBeforeTheRejections`, and `TestUnitsReturnToSoldOutItemsWhileTheirOrdersAreAnswered`.
`TestIncrementWaitsOnePeriodBehindAStaleLock` replaces a test that required the faulty rule.
`TestOrdersAreAnsweredBehindOrphanedLocksOnASlowNetwork`, `TestLockTimeoutOutlastsTheWaitForAnOrphanedLock` and `internal/txn/shared_failure_test.go` cover the second round.
`TestResentPrewriteThatCrossesItsRejectionLeavesNoLock`, `TestQueueThatAKeyReleasesDoesNotOverloadAShard`,
`TestOrdersAreAnsweredBesideSteadyRestocksOnASlowNetwork` and `TestOrdersAreAnsweredWhileOrphanedLocksOutlastADeferralPeriod` cover the third.
