# One fast clock closed a sale up to 2 s early

**Found by** an independent test of clocks.

**Symptom.** With the clock of an item's leader 1.8 s fast, every order of the last 1.8 s waited until `closes_at`, and was then rejected.

**Cause.** The leader waits while a limit lies between its clock and a fresh timestamp ([why](bug-oracle-lag-shifts-sale-window.md)). It trusted
its clock up to the largest lag that any oracle can have, 2 s.

**Fix.** Each reply of the oracle says how far its dates can trail, which is the widest round trip of its clock readings plus 2 ms. A leader ignores a clock that leads by more.

**Cost.** Eight bytes in each reply.

**Test.** `TestGateIgnoresAClockThatLeadsByMoreThanTheOracleCanLag` in `shard`, and `TestReplyBoundsTheLagOfItsDate` in `tso`. The oracle of
`TestGateWaitsWhileTimestampsTrailTheClockAcrossALimit` now reports the lag that it has. The original script passes.
