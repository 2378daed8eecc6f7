# The flood limit outlasted an outage

**Found by** an independent test of real processes.

**Symptom.** A minute after an outage of 5 s, an idle cluster still refused half of a caller's orders.

**Cause.** Other callers counted as delayed above a fixed 20 ms, which is usual on a slower network. So the limit stayed at its lowest, and the retries of its refusals kept the caller flooding.

**Fix.** Rule 4 of [limits.md](../limits.md). If the others stay late although the caller has its least rate, the limit is lifted, and the next higher latency counts as late. A lower one is tried again after 30 s.

**Test.** `TestRetriesAfterAnOutageDoNotKeepACallerLimited` in `budget`.

**Cost.** On a slow cluster, a real flood delays the others for a moment at each such step.

**What failed.** Raising the latency without lifting the limit left the model's backlog undrained after 10 s at 70 ms, because the limit grows by only 3% a step. Lifting it periodically would break the 50 ms of `TestLightCallerDoesNotWaitBehindAFlood`.
