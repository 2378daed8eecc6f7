# A degraded leader won the election that its eviction had caused

**Found by** an independent run of the degraded-server traces with more seeds: 2 and 8 of `TestFollowersEvictALeaderThatHearsNoComplaint` on 838b2c3.

**Symptom.** The degraded server led the metadata group for 3 s longer than documented.

**Cause.** The evicting voter lacked one entry and lost. The deposed leader, which had heard no complaint, campaigned at once with the newest
log, while the others left the failed election 200 ms. Both voters used up their eviction that way.

**Fix.** A voter grants a degraded candidate its pre-vote only after two election timeouts of its own.

**Cost.** If only a degraded voter can win, the election takes those two timeouts longer.

**Test.** `TestEvictedLeaderDoesNotWinAfterAFailedEviction` in `internal/replica`. The traces now run seeds 1 to 30.
