# The status page overstated latencies

**Found by** an independent check of the status page.

**Symptom.** Orders that took 1.1 s gave a p50 of 1.8 s and a p99 of 2.5 s.

**Cause.** The quantiles are interpolated within a bucket, and one reached from 1 s to 2.5 s.

**Fix.** Above 100 ms each bound is at most a third above the previous one. All former bounds remain.

**Cost.** Fourteen more series for each gateway.

**Test.** `TestLatencyEstimateIsCloseToEqualLatencies`.
