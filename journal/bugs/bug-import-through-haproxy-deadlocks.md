# An import through HAProxy deadlocked

**Found by** an independent test of the clients and interfaces.

**Symptom.** `jorvik import` of 600,000 accounts to a gateway with 512 MiB stalled for 5 to 10 s at a time, and ended with an unknown outcome.

**Cause.** A call that waited for memory left its request unread, so HAProxy stopped reading the client's connection, which also carried the rest of the holders' requests.

**Fix.** Rule 1 of [limits.md](../limits.md). Order streams follow it too. The import takes 3 s, as without HAProxy.

**Test.** `TestUnreadRequestDoesNotWaitForIncompleteOnes` and `TestUnreadRequestWaitsForCompleteOnesWhichLeaveRoomForOtherConnections` in `budget`.

**Cost.** As in [the HTTP/2 report](bug-http2-batches-deadlock-on-one-connection.md).
