# A gateway evicted a responsive HTTP/2 client

**Found by** an independent test of the input pool, on real processes.

**Symptom.** With 120 concurrent reads of up to 1 MB on one connection, a gateway with 256 MiB closed it every 4 to 7 s.

**Cause.** A call could wait 1 s for the input pool with its body unread, which stopped the connection's shared window. After a series of such waits, the
bodies that held memory counted as stalled.

**Fix.** Rule 1 of [limits.md](../limits.md). A JSON call over HTTP/2 never waits unread. No other call does while a message of its connection is incomplete,
which covers a balancer. The script has no eviction, and 4,566 of its 7,814 calls succeed.

**Test.** `TestUnreadRequestDoesNotWaitInFrontOfOthersOfItsConnection` in `budget`.

**Cost.** Such calls are refused at once while the input pool is full.

**Rejected on paper.** If bodies did not count as stalled while their connection had a waiter, a client could keep the pool by always having one.
