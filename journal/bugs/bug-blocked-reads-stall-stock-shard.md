# Reads behind stuck locks saturated a leader

**Found by** an independent test of real processes.

**Symptom.** 1,000 fresh reads a second of an item with 1,800 stuck locks raised the median of other items' orders from 3 ms to over 400 ms.

**Cause.** Every 4 ms, the leader visited every lock of the key for each blocked read.

**Fix.** Rule 5 of [limits.md](../limits.md). A read whose first lock is stuck examines no other. The interval between passes also grows by 100 ns for each lock that the last one has visited.

**Test.** `TestReadBehindAStuckLockExaminesNoFurtherLock` in `shard`.

**Cost.** Such a read's other locks are settled by the sweep, or once the first has gone.
