# A slow feed consumer was evicted again and again, and never caught up

**Found by** an independent check on real processes.

**Symptom.** Beside repeated exports on a gateway with 256 MiB, a consumer of 1,500 orders a second got 57,836 of 120,000 orders, and no error.

**Cause.** While a response waited for the consumer, the watch kept the 20 MiB of its finished read. That exceeded the share of stalled clients. A pass has no intermediate cursor, so each eviction restarted it.

**Fix.** While it sends, a watch [holds only its encoded responses and its unsent rows](bug-watch-keeps-memory-overdraft.md).

Slow consumers that together hold over an eighth of an exhausted pool are still evicted, and then [resume their pass](bug-disconnected-feed-repeats-its-pass.md).

**Cost.** None.

**Tests.** `TestLineOfAWatchHoldsItsMemoryAndItsDeadlineOnlyWhileItIsWritten`, `TestWhatAWatchKeepsIsChargedOrKeepsTheOverdraft`.
