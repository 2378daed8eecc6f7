# With the first nameserver down, the Go client never connected to a gateway by name

**Found by** an independent review of the project's use of libraries.

**Symptom.** Each lookup took 5 s. `jorvik status` failed with "no gateway is reachable" at any `--timeout`.

**Cause.** With the `passthrough` scheme, gRPC resolves the name within each connection attempt, which ended after 5 s.

**Fix.** `dialing.NewGRPCClient` gives gRPC a resolver that uses the [transport's lookup](bug-dead-nameserver-blocks-connections.md)
outside the attempt, and repeats it after each failed or closed connection. gRPC then also tries every address of the name.
The client and the commands' connection pool use it.

**Rejected.** A custom dialer disables `HTTPS_PROXY`. gRPC's `dns` scheme resolves at most every 30 s, so a gateway
with a new IP address would stay unreachable for that long.

**Cost.** A reconnection tries the former addresses while the lookup runs.

**Tests.** `TestLookupMayOutlastTheConnectTimeout` in `client`. `TestNameIsResolvedAgainAfterAFailedLookupOrConnection` guards the repeated lookup.
