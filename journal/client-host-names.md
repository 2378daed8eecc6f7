# One gateway for each IP address of a name

## Problem

A name was one gRPC connection with `pick_first`, which hides the name's other addresses. To leave a bad address, the
client had its own resolver, probe connections, and a rule that moved the connection under its open order stream.
Three known issues remained: the client stayed while the name still listed the address, the order stream stayed behind a
moved connection, and the tools never moved. The resolver also repeated a failed lookup every 250 ms for ever.

## Decision

The client makes one `gateway` for each address, so the failover between entries of `Addresses` covers names too. Each
connection has the name as its target, for TLS, and a manual resolver with one address.

| Question | Choice | Rejected |
|---|---|---|
| Requests before the first lookup | A gateway without an address, whose resolver reports the lookup's error | An empty list: every caller of `selectGateway` would need a wait and an error path. |
| A dropped address | No new requests; closed after its last one | Closing it after a timeout interrupts watches. |
| The name lists only unusable gateways | The dropped one stays preferred while it accepts connections. | The first version chose at random. A short outage of the right gateway then ended orders with `ErrClusterMismatch`. |
| The addresses of the first lookup | Available at once, like listed addresses | Unavailable until checked: in the first 125 ms a refusal found no alternative, and was final. |

The tools use gRPC's DNS resolver with `round_robin`, and a minimum of 1 s between lookups. That resolver looks up again
only after a connection fails, so `Pool.Retry` requests a lookup after a transient error. `healthCheckConfig` was not used:
it would replace an unready gateway's reason by gRPC's own error, and hold a stream on every connection.

## Tests

- The three `TestKnownBug` tests became `TestClientFailsOverBetweenTheAddressesOfAName`,
  `TestRetiredGatewayFinishesItsOrdersAndIsClosed` and `TestPoolLeavesAnUnreadyGatewayThatItsNameNoLongerLists`.
- Deleted with the moving of connections: `TestConnectionMovesOnlyIfItsClusterIsKnown` and
  `TestMovedClientReconnectsInTheOrderOfTheLookup`. `TestFailedHealthChecksBehindABalancerKeepTheConnection` waits for
  16 health checks instead of lookups, which now back off.
- Deleted with the support for old gateways: `old_gateway_test.go`, `hold_timeout_test.go`,
  `TestCheckOfHoldTimeoutSupportKeepsTheOrdersDeadline`, and the cases without a state or a cluster ID of other tests.
- Every gateway sends heartbeats, so a silent item watch is a failure, as for `WatchOrders`. `TestSilentItemWatchIsReopened`
  therefore runs with retries.
