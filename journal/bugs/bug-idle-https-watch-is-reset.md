# Over HTTP/2, an idle watch was reset after two minutes

**Found by** an independent check on real processes.

**Symptom.** 120 s after the last line, curl reported `INTERNAL_ERROR`.

**Cause.** Each line set a write deadline, at which HTTP/2 resets a stream even without a write in progress.

**Fix.** The deadline is cleared after each line.

**Cost.** None.

**Tests.** `TestLineOfAWatchHoldsItsMemoryAndItsDeadlineOnlyWhileItIsWritten`.
