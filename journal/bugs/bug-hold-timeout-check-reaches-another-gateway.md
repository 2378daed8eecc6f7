# The check of `hold_timeout_ms` reached another gateway than the order stream

**Found by** an independent check of the clients.

**Symptom.** During an upgrade, a Go client reconnected to a 71cff9e gateway just before its host name led to an upgraded one.
In 10 s, two clients committed 982 orders whose holds never expire.

**Cause.** After a lookup or a GOAWAY, gRPC sends new calls to another address, while open streams stay on the previous connection.
The upgraded gateway passed [the check](bug-hold-timeout-ignored-by-old-gateway.md), and the result was recorded for the stream on the old one.

**Fix.** A passed check counts only if its remote address is the stream's. Otherwise the sender half-closes the stream, whose orders finish, and
retries the unsent orders with a timeout on a new one. Local addresses are not compared, because a balancer that limits a connection's requests could then fail
every check. So a balancer or proxy with one address still hides its gateways.

The other checks have no such fault. `changed_after_ts` is checked on the page itself, and each call and stream carries the cluster's ID to the gateway that serves it.

**Cost.** One retry delay and one more check after such a move.

**Test.** `TestHoldTimeoutIsNotSentOnTheStreamOfAPreviousConnection` in `client`.
