# A burst below a second's capacity was refused

**Found by** an independent test of real processes.

**Symptom.** An idle cluster refused 29% to 62% of a burst of 0.8 s of its capacity.

**Cause.** A loop's queues held 327,680 keys, which it starts in 0.3 to 0.5 s.

**Fix.** Rule 3 of [limits.md](../limits.md). They hold 1,048,576 keys, apart from those of contended keys. While they shrink, an order may wait 2 s instead of 1 s, because idle windows need time to grow. An order that has waited 3 s for a slow loop is refused.

**Test.** `TestBurstOfASecondAtTheHighestRateQueues` and `TestQueueThatIsDrainingOutlastsTheBurstTimeout` in `flow`.

**Cost.** A lasting overload is recognized after up to 1 s instead of 0.4 s, so its first orders wait longer.

**What failed.** With longer queues alone, 39% were still refused: the burst took 1.2 s. Extending the wait only if over half of the backlog had started within 1 s failed in one burst of three.

**Changed tests.** `TestInboxTakesABurstAndStaysShortUnderOverload` measures the wait after 1.4 s of overload instead of 1 s, since the inbox must now accept a second of work. At four times the capacity it fills after 0.33 s, and draining that takes 1 s, so no inbox that keeps the promise about bursts can be short at 1 s. Its limits are the same.
`TestOrdersAreRefusedOutsideALoopThatHasNoTime` sends 12,000 carts instead of 8,000, whose 816,000 keys must now be accepted. Its checks are the same.
