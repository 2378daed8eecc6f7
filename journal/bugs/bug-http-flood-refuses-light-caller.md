# A flood of HTTP batches got another token's orders refused

**Found by** an independent test of real processes.

**Symptom.** Beside such a flood, 79 to 177 of a light token's 201 orders were refused.

**Cause.** That of [the collapse](bug-http-flood-collapses-gateway.md).

**Fix.** The same. Small requests need no turn, and a caller has only a few large ones in the shared queue. One of 201 was refused.

**Test.** `TestLargeRequestsTakeTurnsToDecodeAndTheirExcessIsRefused` in `budget`.

**Cost.** None beyond that.
