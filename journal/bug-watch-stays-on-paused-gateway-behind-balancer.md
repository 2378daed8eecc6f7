# A watch stayed on a paused gateway behind a balancer

**Found by** an independent check of the clients.

**Symptom.** `WatchOrders` delivered nothing until the balancer's idle timeout.

**Cause.** Health checks reached another gateway.

**Fix.** The Go client opens a new stream after 25 s without a response. A healthy `WatchItems` is silent too, so only the idle timeout of the balancer ends that one.

**Cost.** One timer for each response.

**Test.** `TestWatchLeavesAPausedGatewayBehindABalancer`.
