# Another gRPC service at a gateway's former IP address counts as an available gateway

**Found by** an independent check of the clients, by reading. Reproduced with gRPC's standard health server.

**Symptom.** Without TLS, calls that went to that address failed with `Unimplemented`, and orders ended unknown. A corrected name changed nothing.

**Cause.** The health check named no service, so any program with health checks passed it, and an error other than `Unavailable` or a timeout counted as a response.

**Fix.** The [monitor of a name](bug-go-client-stays-on-unusable-address-of-name.md) asks for the health of `OrderService`, which every release reports,
and looks for another address after `NotFound` or `Unimplemented`.

**Still open.** Calls are not retried on another gateway while an address leads to that service. `Unimplemented` is also the final answer of an earlier release
to a newer call, and only the message, which differs between gRPC libraries, tells the two apart.

**Cost.** Behind a proxy that does not forward health checks, the client probes the name's addresses every 3 to 4 s without moving.

**Tests.** `TestClientLeavesAnotherServiceAtTheFormerAddressOfAName` and `TestKnownBugAnotherServiceAtAGatewayAddressFailsCalls` in `client`.
