# The orders of a replaced stream were never resent

**Found by** an independent test of the clients behind balancers.

**Symptom.** The 141 orders of the 7 s before the replacement ended unknown after one send, while later ones committed.

**Cause.** A replaced stream was only closed for sending, and a paused gateway never ends it.

**Fix.** Both clients cancel a replaced stream, and so retry its orders, once it has had no result for 7 s and its replacement has answered. Without a later order, they do so after 21 s, which a running gateway never takes.

**Rejected.** Cancelling at once: the orders may only be waiting for a shard, and a refusal would become an unknown result.

**Still open.** A unary call that a balancer gives to a paused gateway has one send for its whole timeout. Some valid calls take longer than 20 s, so silence does not show the pause.

**Tests.** `TestOrdersOfAPausedStreamAreResent`, and "the orders of a silent stream are resent once its replacement answers" in `orders.test.ts`.
