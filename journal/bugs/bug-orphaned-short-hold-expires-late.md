# A short hold expired 2.7 s late after its gateway stopped

**Found by** an independent check of expiry.

**Symptom.** A hold of 500 ms expired late if its coordinator stopped before the primary's commit, and nothing else needed its keys.

**Cause.** Only a committed version starts a shard's expiry, and the sweep settled the fast lock after 3 s.

**Fix.** The sweep recovers a fast primary lock once its hold timeout has passed, but not before 500 ms.

**Cost.** An order with such a timeout whose first attempt takes longer than that may be retried.

**Test.** `TestSweepRecoversAFastPrimaryOnceItsValueIsDue` in `internal/shard`.
