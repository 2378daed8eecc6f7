# A flood of HTTP batches collapsed a gateway

**Found by** an independent test of real processes.

**Symptom.** At two to three times its capacity in `orders:batchPlace` calls, a gateway committed 10% of that capacity.

**Cause.** Thousands of handlers decoded at once, and thousands more polled the pool. The coordinator's loop starved, took healthy shards for leaderless, and refused what had been decoded.

**Fix.** Rule 3 of [limits.md](../limits.md). Requests above 4 KiB take turns on half of the cores, each after a yield to the started work, and are refused undecoded after 2 s. The waiters of the pool poll 5,000 times a second together. On a loaded machine, two runs committed 81% and 63%.

**Test.** `TestLargeRequestsTakeTurnsToDecodeAndTheirExcessIsRefused` and `TestThousandsOfWaitersPollRarely` in `budget`.

**Cost.** Decoding alone can use only half of a gateway's cores.

**What failed.** The slots without the yield gave 31%: each decoder woke the next, ahead of the loop.
