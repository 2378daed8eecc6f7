# A watch of items showed old stock while no gateway admitted another stream

**Found by** an independent check of the [fix for paused gateways](bug-watch-stays-on-paused-gateway-behind-balancer.md).

**Symptom.** With its gateway paused behind a balancer, and the other gateway at its limit on streams, `WatchItems` showed a sold-out item's old stock without an error.

**Cause.** The client ignored the failure of a replacement stream, because it could not tell a paused gateway from unchanged items.

**Fix.** The client asks for heartbeats with the metadata `jorvik-heartbeat`. The gateway then sends an empty response after 5 s without a change, and only after a successful read.
After 25 s of silence, a failed replacement is a failure of the watch, which is retried for `Config.Timeout`.

**Rejected.** Heartbeats for every caller would give existing ones a response without items. Polling with `GetItem` needs up to 10,000 calls, and has no common snapshot.

**Cost.** One empty message every 5 s, instead of a new stream every 25 s. A watch whose reads are all shed for about 55 s now ends with an error.
A gateway of 838b2c3 sends no heartbeats, so an idle watch there gives up its stream if the gateway refuses a second one.

**Tests.** `TestSilentItemWatchFailsWhileNoGatewayAdmitsAnother` and `TestIdleItemWatchKeepsItsStreamAtTheStreamLimit` in `client`, and `TestWatchItemsSendsHeartbeatsOnlyOnRequest` in `internal/gateway`.
They replace the refused stream in `TestSilentItemWatchIsReopenedAndYieldsOnlyChanges`, which required the bug.
