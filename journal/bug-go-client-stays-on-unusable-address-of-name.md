# The Go client stays with an unusable gateway after its name has been corrected

**Found by** an independent check of the clients.

**Symptom.** A name's old IP address had an unready gateway, or one of another cluster. Every call of a running `Client`
timed out or gave `ErrClusterMismatch`, without one DNS query, although the name led to a healthy gateway. The commands behaved alike.

**Cause.** gRPC resolves a name again only after a connection has failed or closed, and keeps one that answers pings.
The client marked the address as unavailable, but nothing replaced the connection.

**Failed attempt** (094a515 and 8e5996d, reverted). A monitor checked the health of each connection to a name every second. After a failed check it
probed each of the name's addresses, and moved to a ready gateway of the same cluster. It passed the case above, but caused two bugs in ordinary use:
[healthy streams were replaced behind a balancer](bug-health-check-moves-healthy-order-stream.md), and
[a moved client kept its address](bug-moved-client-keeps-preferred-address.md).

**Still open.** The Python example resolves the name for every send, so it follows a correction. It stays with the first address that accepts a connection.
Trying the others without a probe could replace an unready gateway by a foreign one.

**Tests.** `TestKnownBugClientStaysWithAnUnusableGatewayOfAName` in `client`. In `examples/python`,
`TestRetryFollowsACorrectedName` and `TestKnownBugPythonClientTriesOnlyTheFirstListeningAddressOfAName`.
