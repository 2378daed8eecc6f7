# Behind a balancer, the Go client sent every order to a gateway that was marked down

**Found by** an independent check of the clients.

**Symptom.** With one gateway cut off or paused, 40 of 40 checkouts through HAProxy failed for as long as the fault lasted.

**Cause.** The order stream stayed open, and health checks reached the other gateway.

**Fix.** The client replaces a stream that has had no answer for 7 s, if a health check then succeeds. Its orders keep waiting there, so a shard's outage causes no resend. A silent stream whose orders have all expired is cancelled after 14 s, which also ends a blocked send.

**The first attempt** had two regressions, which an independent check found. It counted an invalid order and the idle time after it as a stall, and so gave up a stream at a gateway's limit on streams.
And it replaced the stream without a health check, so a total outage behind HAProxy made every order unknown instead of refused.

A later reading found that the idle time after one refusal still counted as soon as the next order waited, so a second order replaced a healthy stream. It now counts only if another refusal follows.

**Rejected.** A `draining` notice from an unready gateway would miss a paused one. HAProxy's `on-marked-down shutdown-sessions` would also end the calls of a gateway that drains.

**Cost.** Orders that were already sent to a paused gateway end as unknown at their timeout. While all of a client's orders wait for one shard, one new stream every 7 s, which a gateway at its limit can refuse. A balancer that forwards TCP keeps the new stream on the same connection, so the manual states that limit.

**Test.** `TestStreamWithoutOutcomesIsReplaced`, `TestIdleStreamIsKept`, `TestIdleTimeAfterARefusalIsNoStall` and `TestRefusingStreamIsKeptWhileNoGatewayIsReady`.
