# Beside slow catch-ups, a resumed consumer never catches up

**Found by** an independent test of [an earlier fix](bug-small-watch-window-strands-live-consumer.md). Open.

**Symptom.** Beside five slow catch-ups on a gateway of 1 GiB, a fast consumer that reconnects 11 s behind falls ever further behind a sale of 10,000 orders a second.
Before that fix it took ten slow ones. Release c7968569 has no small windows, and exceeds its memory instead.

**Cause.** Catch-ups may have half of the full windows, and keep them however slowly their consumers read.

**Why that fix stays.** Without it, ten slow consumers do the same to one that has never been disconnected. A smaller reserve for live watches only moves the number.

**Next step.** Take a full window from a watch that mostly waits for its consumer. That needs a window that can shrink, by dropping its later passes.

**Test.** `TestKnownBugResumedWatchGetsASmallWindowBesideCatchUps`.
