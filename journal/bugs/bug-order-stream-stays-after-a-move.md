# The order stream stayed on a gateway that health checks no longer reached

**Found by** an independent check of the [move to a name's new address](bug-go-client-stays-on-unusable-address-of-name.md), which caused it.

**Symptom.** A short fault moved the connection, and the former gateway was paused later. A few orders waited 15 s for the keepalive instead of failing over after 1 s.

**Cause.** The stream recovered on the previous connection and stayed there, while health checks passed on the new one.

**Failed attempt** (53a4494, undone). After a move the sender half-closed its stream, and opened another. That ended this case. But an independent check gave a balancer's name one of
three addresses per query, and cut one gateway off. Its failed health checks then replaced healthy streams, and up to 86 of 2,330 orders ended unknown, against none before.

**Why the move stays.** Without it, every call fails until the client restarts. A watch also stays on the previous connection.

**Test.** `TestKnownBugOrderStreamStaysBehindAMovedConnection` in `client`.
