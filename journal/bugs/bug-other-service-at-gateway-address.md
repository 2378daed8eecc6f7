# Another gRPC service at a gateway's former IP address counts as an available gateway

**Found by** an independent check of the clients, by reading. Reproduced with gRPC's standard health server.

**Symptom.** Without TLS, calls that went to that address failed with `Unimplemented`, and orders ended unknown. A corrected name changed nothing.

**Cause.** The health check named no service, so any program with health checks passed it, and an error other than `Unavailable` or a timeout counted as a response.

**Failed attempt.** The [monitor of a name](bug-go-client-stays-on-unusable-address-of-name.md) asked for the health of `OrderService`, and looked for
another address after `NotFound` or `Unimplemented`. It was removed because of its regressions.

**Still open.** Calls are not retried on another gateway while an address leads to that service. `Unimplemented` is also the final answer of an earlier release
to a newer call, and only the message, which differs between gRPC libraries, tells the two apart.

**Test.** `TestKnownBugAnotherServiceAtAGatewayAddressFailsCalls` in `client`.
