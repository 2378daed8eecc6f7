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

**What remains.** The locks must drain within the deferral's second, which takes about two lock timeouts. With real processes, three runs on a machine loaded to
twice its cores refused nothing. At over three times its cores, 10 of 12 runs refused 43% to 76% of the orders, while five runs without abandoned attempts refused none.
Halving the lock timeout did not help there. `TestKnownBugCartsAreRefusedWhileReturnedUnitsSellSlowly` shows this limit with carts.

An independent check with the data on tmpfs had no refusal at round trips of 3 and 6 ms, and 38% to 65% at 12 ms (`TestKnownBugOrphanedLocksRefuseOrdersOnASlowNetwork`).
A longer deferral is no remedy: at 20 ms, holds already expired 2.1 to 2.4 s late in four of eight simulated sales. Ignoring later increments is [wrong](storms.md).

**Cost.** Behind a lock that cannot settle, a restock waits 1 s instead of one lock timeout. More orders wait at the shard instead of being refused.

**Tests.** `TestOrphanedLockAdmitsNoIncrementBeforeTheRejections`, and `TestUnitsReturnToSoldOutItemsWhileTheirOrdersAreAnswered`.
`TestIncrementWaitsOneSecondBehindAStaleLock` replaces a test that required the faulty rule.
