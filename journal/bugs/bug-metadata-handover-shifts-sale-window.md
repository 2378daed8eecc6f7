# A restart of the metadata leader opened and closed sales early

**Found by** an independent test of the transactions.

**Symptom.** After SIGTERM to the metadata leader, orders committed up to 176 ms before `opens_at`, and were rejected for good up to 213 ms before `closes_at`.

**Cause.** A new oracle starts at the previous bound, which led the clock by 125 to 250 ms. A handover takes only milliseconds.

**Fix.** It answers nothing until the majority's clock has reached that bound, and the bound leads by eight intervals between rounds, from 20 to 200 ms, instead of 250.
It skips a wait of over
250 ms, which only a jump of the clocks or a restore causes. The leader's own two uses of a timestamp date nothing, so they do not wait.

**Rejected.** A lower bound at a graceful handover misses crashes. Holding every round whose date is ahead would pause orders at each backward step of a clock.

**Cost.** The longest fresh read across a change of the leader, in ms. Three servers and a gateway shared four cores of a busy 32-core machine, and the builds alternated.

| | Before | After |
|---|---|---|
| SIGTERM | 45, 45, 46, 49, 51, 53, 56, 60, 61, 65 | 44, 54, 54, 56, 56, 58, 62, 64, 64, 73 |
| SIGKILL | 15, 44, 47, 48, 49, 50, 53, 54, 60, 60 | 46, 49, 53, 56, 56, 58, 60, 62, 75, 90 |

Those runs had a fixed lead of 20 ms, which a busy oracle still has. It logs about 67 bounds a second instead of 8, beside up to 1,000 batch records.

**A fixed lead was wrong for light traffic,** as an independent test showed. Nearly every request then waited for a sync. At 15 calls a second, with 8 ms added
to each sync, the median fresh read went from 3 to 22 ms, and an order from 37 to 55. The lead that follows the traffic gave 20 and 37 ms. Renewing the bound
only at its end, and not at half its lead, gave 2.6 and 37 ms. A handover under such traffic pauses for up to 200 ms, which delays about eight rounds.

**Test.** `TestNoDateIsAheadOfTheClocksAfterAHandover`, `TestWindowFollowsTheIntervalBetweenRounds` and `TestHandoverPausesTimestampsForAtMostTheWindow` in `tso`. The simulation allowed every
timestamp a lead of 300 ms, and now allows 2 ms unless a clock has jumped. The original script passes.
