# A restart of the metadata leader opened and closed sales early

**Found by** an independent test of the transactions.

**Symptom.** After SIGTERM to the metadata leader, orders committed up to 176 ms before `opens_at`, and were rejected for good up to 213 ms before `closes_at`.

**Cause.** A new oracle starts at the previous bound, which led the clock by 125 to 250 ms. A handover takes only milliseconds.

**Fix.** It answers nothing until the majority's clock has reached that bound, and the bound leads by 20 ms instead of 250. It skips a wait of over
250 ms, which only a jump of the clocks or a restore causes. The leader's own two uses of a timestamp date nothing, so they do not wait.

**Rejected.** A lower bound at a graceful handover misses crashes. Holding every round whose date is ahead would pause orders at each backward step of a clock.

**Cost.** The longest fresh read across a change of the leader, in ms. Three servers and a gateway shared four cores of a busy 32-core machine, and the builds alternated.

| | Before | After |
|---|---|---|
| SIGTERM | 45, 45, 46, 49, 51, 53, 56, 60, 61, 65 | 44, 54, 54, 56, 56, 58, 62, 64, 64, 73 |
| SIGKILL | 15, 44, 47, 48, 49, 50, 53, 54, 60, 60 | 46, 49, 53, 56, 56, 58, 60, 62, 75, 90 |

A busy oracle logs 100 bounds a second instead of 8, beside up to 1,000 batch records. Without orders, more fresh reads wait for that sync. Their median
was 2.0 to 4.0 ms before and 1.9 to 9.3 ms after, on a disk that other work shared.

**Test.** `TestNoDateIsAheadOfTheClocksAfterAHandover` and `TestHandoverPausesTimestampsForAtMostTheWindow` in `tso`. The simulation allowed every
timestamp a lead of 300 ms, and now allows 2 ms unless a clock has jumped. The original script passes.
