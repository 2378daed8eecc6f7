# A running listing lost a snapshot whose date was near the clock

**Found by** an independent check of transactions.

**Symptom.** With timestamps 11.5 minutes ahead of the clocks, a listing got `OUT_OF_RANGE` 2 s after its last page.

**Cause.** A gateway sent no hold for a snapshot within a minute of its wall clock. That distance is the snapshot's age only
while timestamps follow that clock.

**Fix.** The exception is gone.

**Cost.** A gateway that serves listings sends the metadata leader a hold about every 10 s, also for new snapshots.

**Tests.** `TestSnapshotsAreHeldAtAnyClockOffset`, which allowed 130 s without a hold and now allows 10 s.
