# Beside ten catch-ups, a live consumer fell behind without bound

**Found by** an independent test of [an earlier fix](bug-slow-feed-consumers-stall-live-consumer.md), which had caused it.

**Symptom.** At 15,000 orders of 1 KB a second and a round trip of 2 ms, it was over 20 s behind after a sale of 20 s.

**Cause.** Slow catch-ups kept every full window. The live watch got a small one, which reads 16 KiB for each range and round trip.

**Fix.** A watch that is over 10 s behind gets a full window only while fewer than half of them belong to such watches.

**Still open.** Watches that take a window at the present, and fall behind later, keep it. Taking it back needs a window that shrinks while it holds rows,
and the rows of later passes could then leave the first pass no room. `TestKnownBugLiveWatchesThatFallBehindKeepTheirFullWindows` shows it.

**Cost.** Half as many catch-ups run at full speed.

**Test.** `TestCatchUpsLeaveAFullWindowToALiveWatch`.
