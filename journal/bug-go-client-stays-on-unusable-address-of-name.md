# The Go client stayed with an unusable gateway after its name had been corrected

**Found by** an independent check of the clients.

**Symptom.** A name's old IP address had an unready gateway, or one of another cluster. Every call of a running `Client`
timed out or gave `ErrClusterMismatch`, without one DNS query, although the name led to a healthy gateway. The commands behaved alike.

**Cause.** gRPC resolves a name again only after a connection has failed or closed, and keeps one that answers pings.
The client marked the address as unavailable, but nothing replaced the connection.

**Fix.** `clusterpin.Connection` checks the health of each connection to a name, for the client and for the commands' pool.
If the gateway is unready, silent or foreign, it resolves the name and probes each address over a separate connection.
It moves only to a ready gateway that reports the client's cluster. gRPC lets calls in progress finish on the previous
connection, and the client cancels them only if that gateway answers nothing. A refusal by another cluster is retried until
the probes have found no alternative.

**Rejected.**

- Reconnecting to the next address without a probe. It could replace an unready gateway by a foreign one, whose refusal ends a watch,
  or by a foreign one below version 3, which does not refuse. It would also reconnect without end while the whole cluster is down.
- Trying the name's other addresses in the Python example, for the same two reasons. It resolves the name for every send, so it follows
  a correction. It stays with the first address that accepts a connection, which is a known issue.

**Cost.** One health check per second on each connection to a name, also an idle one. While its gateway is unusable, one lookup and
one connection to each address every 3 to 4 s. `ErrClusterMismatch` through a name comes up to 1 s later, or 4 s after an outage, plus the lookup and the probes.
A client that has only met a gateway below version 3 through its only address knows no cluster, and does not move.

**Tests.** `client/relocation_test.go` and `TestMoveCancelsRequestsOnlyOnAGatewayThatAnswersNothing`. In `examples/python`,
`TestRetryFollowsACorrectedName` and `TestKnownBugPythonClientTriesOnlyTheFirstListeningAddressOfAName`.
