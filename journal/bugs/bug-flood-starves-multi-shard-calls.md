# A flood starved calls that need many shards

**Found by** an independent test of real processes.

**Symptom.** Beside a flood, 12% to 45% of a light caller's pauses of 100 items were refused.

**Cause.** A transaction started only while all its windows were open at once. It lost its turn at one while it queued at the next.

**Fix.** Rule 3 of [limits.md](../limits.md). A transaction of more than eight keys may queue for 3 s, and passes a full window that was open at one of its turns, unless that shard is suspect or its caller has over 2,048 other keys queued. It reserves no slot, so an unavailable shard blocks no other.

**Test.** `TestLargeCartsOfALightCallerPassAFloodOfEveryShard` in `test/sim`.

**Cost.** Such transactions can exceed a window, which then admits fewer of the others.

**What failed.** With a turn counted only at its own window, and 1 s for all of them, 10 of 75 pauses were still refused. With turns for every caller, a flood of large carts passed each window at its first opening. Its backlog then got later orders refused in 2 of 30 seeds of `TestOrdersAreRefusedOutsideALoopThatHasNoTime`.
