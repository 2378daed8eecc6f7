# Unary orders that the gateway itself refused were not counted

**Found by** an independent check on real processes.

**Symptom.** Up to 18% of orders got `RESOURCE_EXHAUSTED` while `jorvik_gateway_orders_total` had no refusal, so no alert fired.

**Cause.** Only the coordinator's callback recorded a result.

**Fix.** `callMemory.recordRefusal` counts the refusals for memory, for the limits of calls and connections, and for the cluster's phase. A refused `PlaceOrders` stream has no orders to count.

**Cost.** None.

**Tests.** `TestUnaryOrdersThatTheGatewayRefusesAreCounted`.
