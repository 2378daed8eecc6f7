# Holds of carts did not expire while their items were sold out and in demand

**Found by** an independent check of the order lifecycle.

**Symptom.** Without any fault, holds expired up to 39 s late, and a quarter of the orders took over 5 s.

**Causes.** A row deferred every increment for as long as any decrement waited, and an expiry needs all its items at once. A cart
yielded to any older lock, so only the oldest cart could complete its locks. A simulated trace with 1% of abandoned attempts found a third: each
yield doubled the lock timeout, so the orphan of a cart held its items for 3 s.

**Fix.** Once a deferred increment's transaction is 1 s old, the row grants all its deferred increments (`limitDeferral`). A deferred
increment holds no other lock. A decrement that fits beside the older locks waits for the younger ones. Only the first yield counts as a retry.
All four change only who waits.

| Simulated sale of carts, one seed each | Before | After |
|---|---|---|
| Yields do not count: longest expiry delay with orphans | 8.3 s | 0.8 s |
| A deferred increment holds nothing: median order | 44 ms | 20 ms |
| Waiting for younger locks: retries, and p99, at 5,000 carts/s with a round trip of 6 ms | 444,000; 16 s | 40,000; 4.2 s |

The first two rows were measured with a limit of 500 ms.

**Rejected.** Granting each increment at its own time limit, on paper: one would always be locked. Granting them in fixed periods
[failed the opposite bug](bug-orphaned-locks-refuse-sold-out-item.md).

At 5,000 carts/s and a round trip of 6 ms, 9% to 26% of the orders were still refused. A larger key window, more frequent checks and a longer lock timeout made no
clear difference. [Sharing each sold-out reply](bug-orphaned-locks-refuse-sold-out-item.md) ended that, because a cart is now rejected when any of its items runs out
(`TestCartsAreAnsweredWhileReturnedUnitsSellSlowly`).

**What remained.** Orders wait until the returned units are sold. If contended carts sell them no faster than they return, the excess is refused: 1% to 10% of
3,000 simulated carts/s at a round trip of about 18 ms. With real processes on a machine at four times its cores, holds were at most 1.6 s late, but 23% of 10,000 carts/s
took over 5 s. In that trace the latest hold expired after 2.05 s.

**Second round.** A trace of one row's locks and waiters showed two causes.

- Each row timed its own deferral, and a cart's increments need all their rows. So they reached every row at the times of all the others, and one was nearly
  always locked. Now all rows share periods of timestamps (`shard/deferral.go`).
- The oldest waiters were the largest carts. Each took a last unit for four round trips and yielded it at another item: 25 units took 1.2 s to sell.
  Each further item now lowers a cart's priority, in the table below by 1 s, and since [within a bound](bug-large-cart-starves-behind-failing-orders.md).

Neither suffices alone, which is why common times had failed before. Refusals of 15,000 simulated carts:

| Longest one-way delay | Before | Periods only | Priority only | Both |
|---|---|---|---|---|
| 12 ms, seeds 1 and 2 | | 1,426; 5,103 | | 0; 0 |
| 20 ms, seeds 1 and 2 | 2,085 (seed 1) | 0; 0 | 903; 12 | 0; 0 |
| 30 ms, seeds 1 and 2 | | 2,515; 2,109 | | 391; 155 |

The last three columns include some of the changes for [orphaned locks](bug-orphaned-locks-refuse-sold-out-item.md), which also has what remains.
A window of 2,000 waiters made it worse (8,733 at 20 ms). `TestCartsAreAnsweredWhileUnitsReturnOnASlowNetwork` has the first two rows.

**Cost.** A retried decrement on a contended counter examines up to 1,024 locks. An increment waits up to 1.3 s. Large carts lose last units to later small ones,
and their priority takes 9 more bytes in each lock. On a saturated machine the holds of carts expire later, probably because periods are joined. In two simultaneous pairs of runs
at three times its cores, up to 1% were over 2 s late before (at most 2.6 s), and 17% to 19% after (at most 4.1 s). 13% to 72% more orders took over 5 s.
So a shard now joins no periods while carts wait. In two pairs at six to eight times its cores, that took the latest expiry from 5.4 and 4.5 s to 4.4 and 2.8 s.
Simulated carts at delays of 30 ms pay for it: 4,986 are refused, and holds still expire 2.7 s late (`TestKnownBugCartsAreRefusedWhileReturnedUnitsSellSlowly`).
It also [got a single item's orders refused](bug-few-carts-refuse-single-item-sale.md), so it now applies only to a sale of mostly carts. `TestPeriodsAreNotJoinedWhileCartsWait` covers the rule.
A period of 1 s expired holds up to 0.3 s sooner, but refused 405 and 750 carts at 20 ms.

**Third round.** Two more attempts to keep the 2 s failed. Each ran six seeds at a longest one-way delay of 30 ms, unless noted.

| Change | Latest expiry before | After | Refusals before | After |
|---|---|---|---|---|
| No joined periods, one item | 2.3 s | 2.2 s | 0 | 27,161 |
| The same, with steady restocks | 3.0 s | 2.3 s | 8,362 | 142,846 |
| An expiry's priority 300 ms earlier, about its `expires_at`, one item | 2.3 s | 2.3 s | 0 | 0 |
| The same, carts at 20 ms | 2.0 s | 1.9 s | 93 | 34,373 |

So `TestOrdersAreAnsweredWhileOrphanedLocksOutlastADeferralPeriod` keeps its limit of 3 s: five of six seeds exceed 2 s. The bug is open (`TestKnownBugHoldsOfSoldOutItemsExpireLateOnASlowNetwork`).

**Tests.** `TestUnitsReturnToSoldOutItemsWhileTheirOrdersAreAnswered` in `test/sim`, `internal/shard/wait_queue_test.go`, and `TestYieldsDoNotLengthenTheLockTimeout`.
