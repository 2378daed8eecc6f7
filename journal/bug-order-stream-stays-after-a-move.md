# The order stream stayed on a gateway that health checks no longer reached

**Found by** an independent check of the [move to a name's new address](bug-go-client-stays-on-unusable-address-of-name.md), which caused it.

**Symptom.** A short fault moved the connection, and the former gateway was paused later. A few orders waited 15 s for the keepalive instead of failing over after 1 s.

**Cause.** The stream recovered on the previous connection and stayed there, while health checks passed on the new one.

**Fix.** After a move the sender half-closes its stream, whose orders finish, and opens another.

**Left as it is.** A watch stays on the previous connection until it ends or fails.

**Test.** `TestOrderStreamFollowsAMovedConnection` in `client`.
