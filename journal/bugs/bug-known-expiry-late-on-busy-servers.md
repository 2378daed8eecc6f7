# Holds expire late while orders keep the servers busy

**Found by** an independent test of real processes.

**Symptom.** At 70% of the servers' capacity for orders, with holds of 3 s, up to 95% expired over 2 s late.

**Cause.** Expiries may fill half of a window, on the servers' own coordinators. Nothing makes the gateways' orders yield to them.

**Fix.** None yet. Three servers on one core of a loaded machine got 38,000 orders a second for 20 s, in one run for each row:

| Tried | Within 2 s | Within 4 s | Orders a second |
|---|---|---|---|
| The priority of orders, from a delay of 0.1 s | 66% | 85% | 20,000 |
| 1.25 windows and a long queue, from 0.1 s | 77% | 94% | 22,900 |
| The same for every delay up to 5 s | 77% | 91% | 20,200 |

None is included: each delays orders during a wave of expiries, and none keeps the promise. In the simulation the last cut the longest delay from 29 s to 8 to 17 s.
Windows divide a saturated shard by their floors, and an expiry needs several round trips through its backlog. The next step is for a leader to evaluate
expiries first, and to tell gateways to shrink their windows while expiries wait.

**Test.** `TestKnownBugHoldsExpireLateWhileOrdersKeepTheServersBusy` in `test/sim` passes while the bug exists.

**Cost.** None.
