# A client's watch ended while one order shard was unavailable

**Found by** an independent test of the clients.

**Symptom.** After 43 s of a shard's outage the iterator failed, although both gateways were ready and accepted the watch.

**Cause.** A gateway ends such a stream without any response. The clients could not tell that from a refusal, and counted it against their timeout.

**Fix.** A ready gateway sends the stream's header once it has admitted a watch of orders or items. Both clients restart their timeout for each stream that had a header. A gateway that is at its limit,
draining or cut off from the cluster sends none, so the watch still fails then.

**Rejected.** A health check after each failure: behind a balancer it reaches another gateway, and it succeeds at the limit on streams.

**Cost.** `item watch` and `WatchItems` wait for as long as their shard is down. A caller that needs a limit uses its context, as `export orders --follow` does.

**Tests.** `TestWatchWaitsWhileItsGatewayAcceptsIt`, `TestAdmittedWatchSendsItsHeaderEvenIfItsFirstReadFails`, and "the feed waits beyond timeoutMs while a gateway accepts its streams" in `watch.test.ts`.
