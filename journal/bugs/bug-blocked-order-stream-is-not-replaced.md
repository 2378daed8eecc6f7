# Under load, the Go client could not replace a stalled order stream

**Found by** an independent test of the clients behind balancers.

**Symptom.** At 2,000 orders/s through HAProxy, no order committed for 16 s after the stream's gateway was paused, instead of 7 s.

**Cause.** Only the sender looked for a stall, and flow control had blocked it.

**Fix.** The client's ticker decides, and asks the sender to replace the stream. If that has not happened 250 ms later, the ticker cancels the stream, whose orders are then retried. This replaces the rule for abandoned streams.

**Cost.** A stream without an answer gets eight health checks a second from its fifth second on.

**Test.** `TestOrdersOfAPausedStreamAreResent/a_blocked_send`.
