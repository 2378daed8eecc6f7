# The checkout example shipped nothing after a restore

**Found by** an independent check of the clients.

**Symptom.** Payments were accepted while fulfilment repeated `OUT_OF_RANGE` forever. An empty cursor file, as after a power loss,
did the same.

**Cause.** The example treated every error as transient, and read the same cursor again.

**Fix.** It starts again from cursor 0 in both cases. Shipping is idempotent, so the file needs no fsync.

**Cost.** None on the order's path.

**Test.** `TestFulfilmentStartsAgainAfterAnInvalidOrEmptyCursor` in `examples/checkout`.
