# Threads that shared a Python client returned to the silent gateway

**Found by** an independent check of the clients.

**Symptom.** With one of two gateways paused, 40 to 57 of 225 calls were unknown after 30 s, and never reached the healthy gateway.

**Cause.** Every failure advanced one shared cursor, so the second failure on a gateway moved it back there.

**Fix.** Each call advances its own index. It moves the shared one only if that still names the gateway that failed.

**Cost.** None.

**Test.** `TestConcurrentCallsAllLeaveASilentGateway`.
