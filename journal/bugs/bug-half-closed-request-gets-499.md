# A committed order was answered with HTTP 499

**Found by** an independent check of the clients.

**Symptom.** A client that closed its sending side after the request got 499, and the order committed. The Python client reported
a final refusal.

**Cause.** net/http cancels a request's context at the end of its input, and the gateway mapped `CANCELLED` to a client error
while the transaction continued.

**Fix.** `writeCallError`, through which every HTTP error passes, reports a cancellation as 503. The Python client treats every
status that is not a documented refusal as unknown, which also covers older gateways.

**Rejected.** Ignoring the cancellation would give that client its outcome, but a half-close looks like a disconnect, so every
abandoned call would keep its handler.

**Cost.** A client that half-closes usually gets 503 instead of its outcome.

**Test.** `TestHalfClosedWriteGetsItsOutcomeOrUnknown` in `internal/gateway`.
