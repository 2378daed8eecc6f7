# Dates trail by the delay between the metadata servers (not fixed)

**Found by** an independent test of clocks.

**Symptom.** With 400 ms in each direction between servers, and a new metadata leader, dates trailed the clocks by 350 to 400 ms. The manual promised 250 ms.

**Cause.** The oracle takes the lower end of each reading.

**Why it stays.** The leader gets the same messages if its own clock is 400 ms fast, the requests take 800 ms and the replies none. A date that is within 250 ms
of the median in the first case is ahead of the true time in the second, on one wrong clock, and expires holds early. The guarantees now state the limit.

**Considered, not built.** A member could keep the highest time that it has inherited, and a new leader could use that wherever the readings allow it. That covers a delay that
begins after the start. But the inherited time would then follow no backward step, and would itself advance dates beside one fast clock and a silent voter.

**Test.** `TestLimitDatesTrailByTheDelayOfClockReplies` in `tso`.
