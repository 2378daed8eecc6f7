# After a suspend, a gateway committed orders after `closes_at` and served an old item

**Found by** an independent check of recorded calls, with a clock offset in one process. 838b2c3 has the bug too.

**Symptom.** An order that was sent 3 s after `closes_at` committed, and `GetItem` exceeded `max_staleness_ms` by the length of the suspend.

**Cause.** The ages of a prefetched `start_ts` and of a cached item came from the monotonic clock, which stands still during a suspend. A leader skips its own clock when `start_ts` is far from the closing time.

**Fix.** `loop.Instant` takes the longer interval of the two clocks. A jump of the wall clock can only discard a value early. No other cached value depends on its age for correctness.

**Cost.** One more reading of the clocks in each task of a coordinator, and in each such `GetItem`. A machine whose wall clock is wrong after its resume is outside the promise's condition.

**Test.** `TestStartTimestampFromBeforeASuspendIsNotUsed` and `TestItemFromBeforeASuspendIsNotRecent`.
