# Damage that a server found at its start raised no alert

**Found by** an independent check of the monitoring.

**Symptom.** After ten minutes of downtime, four lost replicas raised no `JorvikStoreFailure`.

**Cause.** The counter rises before the first scrape, so `increase()` has no earlier sample.

**Fix.** That rule and `JorvikForcedRecovery` also fire for any count of a process that started in the last ten minutes.

**Rejected.** `unless ... offset 10m` misses a restart after which the counter has its former value.

**Cost.** None on the order's path.

**Test.** `TestEachAlertFiresWithinASale` in `deploy`, which runs `promtool`.
