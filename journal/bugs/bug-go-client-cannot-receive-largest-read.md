# The Go client could not receive the largest valid read, and repeated it

**Found by** an independent test of the clients.

**Symptom.** A read of 10,000 refunded orders of 100 lines gave "received message larger than max" for 30 s, while the gateway built the reply again and again.

**Cause.** The limit of 256 MiB ignored returned and released lines, and gRPC reports it with the code of overload.

**Fix.** The client has no limit below gRPC's own, as in TypeScript. The other permanent error with that code was a request above 16 MiB, which both clients now refuse at once without a send.

**Tests.** `TestReplyAbove256MiBIsReceived`, `TestOversizedRequestFailsAtOnce`, and "a request above the gateways' limit fails without a retry" in `slow-link.test.ts`.
