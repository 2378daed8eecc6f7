# The Go client stayed with an unusable gateway after its name had been corrected

**Found by** an independent check of the clients.

**Symptom.** A name's old IP address had an unready gateway, or one of another cluster. Every call of a running `Client`
timed out or gave `ErrClusterMismatch`, without one DNS query, although the name led to a healthy gateway. The commands behaved alike.

**Cause.** gRPC resolves a name again only after a connection has failed or closed, and keeps one that answers pings.
The client marked the address as unavailable, but nothing replaced the connection.

**Failed attempt** (094a515 and 8e5996d, reverted). A monitor checked the health of each connection to a name every second. After a failed check it
probed each of the name's addresses, and moved to a ready gateway of the same cluster. It passed the case above, but caused two bugs in ordinary use:
[healthy streams were replaced behind a balancer](bug-health-check-moves-healthy-order-stream.md), and
[a moved client kept its address](bug-moved-client-keeps-preferred-address.md).

**Fix.** After a failed health check, `gateway.followName` resolves the name. Only if the lookup succeeds and lacks the connected IP address does it probe the
new addresses. It gives gRPC those that report the client's cluster, because a foreign gateway below version 3 would not refuse calls. It replaces no stream and stores no preference.

**Cost.** Up to one lookup per second while health checks fail, and one connection to each new address per lookup until one is accepted.
An order through an unready gateway took 9 s, because refusals start a health check only after the stream has stalled.

**Still open.** The client stays while the name still has the address, or its cluster is unknown. `internal/gatewaypool` has no health checks, and stays too.
The Python example resolves the name for every send, so it follows a correction. It stays with the first address that accepts a connection.
Trying the others without a probe could replace an unready gateway by a foreign one.

**Tests.** In `client`, `TestClientLeavesAnUnusableGatewayThatItsNameNoLongerLists`, `TestClientMovesToNoGatewayThatMayBeOfAnotherCluster`,
`TestConnectionMovesOnlyIfItsClusterIsKnown`, `TestKnownBugClientStaysWithAnUnusableGatewayOfAName` and `TestKnownBugPoolStaysWithAGatewayThatItsNameNoLongerLists`. In `examples/python`,
`TestRetryFollowsACorrectedName` and `TestKnownBugPythonClientTriesOnlyTheFirstListeningAddressOfAName`.
