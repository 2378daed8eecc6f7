# A watch stayed on a paused gateway behind a balancer

**Found by** an independent check of the clients.

**Symptom.** `WatchOrders` and `WatchItems` delivered nothing until the balancer's idle timeout.

**Cause.** Health checks reached another gateway.

**Fix.** The Go client opens a new stream after 25 s without a response. A healthy `WatchItems` is silent too, so the first fix left it out. It is now reopened as well, and the new stream's first response is dropped if no item has changed.
The old stream is kept until then: closing it first could end the watch at a gateway's limit on streams, as an independent check showed.

**Cost.** A watch on a paused gateway stayed silent while every other gateway was at its limit, until [heartbeats](bug-item-watch-ignores-failed-replacements.md) told it from an idle one. One timer for each response. `WatchItems` copies each response, and an idle one opens a stream every 25 s.

**Test.** `TestWatchLeavesAPausedGatewayBehindABalancer` and `TestSilentItemWatchIsReopenedAndYieldsOnlyChanges`.
