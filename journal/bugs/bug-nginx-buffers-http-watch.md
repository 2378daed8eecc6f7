# Behind nginx, an HTTP watch of items delivered nothing

**Found by** an independent check on real processes.

**Symptom.** No line arrived in 8 s.

**Cause.** nginx buffers a response until its buffer is full.

**Fix.** Watches send `X-Accel-Buffering: no`.

**Cost.** None.

**Tests.** `TestLineOfAWatchHoldsItsMemoryAndItsDeadlineOnlyWhileItIsWritten`.
