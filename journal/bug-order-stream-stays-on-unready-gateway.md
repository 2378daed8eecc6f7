# Behind a balancer, the Go client sent every order to a gateway that was marked down

**Found by** an independent check of the clients.

**Symptom.** With one gateway cut off or paused, 40 of 40 checkouts through HAProxy failed for as long as the fault lasted.

**Cause.** The order stream stayed open, and health checks reached the other gateway.

**Fix.** The client replaces a stream that has had no outcome for 7 s. Its orders keep waiting there, so a shard's outage causes no resend. A stalled stream without orders is cancelled after 14 s, which also ends a blocked send.

**Rejected.** A `draining` notice from an unready gateway would miss a paused one. HAProxy's `on-marked-down shutdown-sessions` would also end the calls of a gateway that drains.

**Cost.** During an outage, one new stream every 7 s. A balancer that forwards TCP keeps the new stream on the same connection, so the manual states that limit.

**Test.** `TestStreamWithoutOutcomesIsReplaced` and `TestIdleStreamIsKept`.
