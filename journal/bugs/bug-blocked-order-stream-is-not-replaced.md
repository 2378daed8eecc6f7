# Under load, the Go client could not replace a stalled order stream

**Found by** an independent test of the clients behind balancers.

**Symptom.** At 2,000 orders/s through HAProxy, no order committed for 16 s after the stream's gateway was paused, instead of 7 s.

**Cause.** Only the sender looked for a stall, and flow control had blocked it.

**Fix.** The client's ticker decides, and asks the sender to replace the stream. If that has not happened 250 ms later, the ticker cancels the stream, whose orders are then retried. This replaces the rule for abandoned streams.

That passed on a mock, and changed nothing behind HAProxy, which [stops reading the whole connection](bug-slow-consumer-blocks-calls-behind-haproxy.md), health checks included. The 16 s were the keepalive's.
So the client also closes a connection whose stream has had no result for 7 s while every health check timed out.

**Still open.** The TypeScript client waits for its keepalive, 15 s, in that case.

**Cost.** A stream without an answer gets eight health checks a second from its fifth second on. A client leaves its only gateway's connection after a pause of 7 s instead of 15 s, and resends its orders.

**Tests.** `TestOrdersOfAPausedStreamAreResent/a_blocked_send` and `TestOrdersLeaveAConnectionThatABalancerHasStoppedReading`.
