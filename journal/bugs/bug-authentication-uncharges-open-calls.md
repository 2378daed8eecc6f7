# A connection's first token removed the charge of its open calls

**Found by** an independent check of the limits before authentication. No release has the bug.

**Symptom.** Connections that opened 60 health watches and then sent a `stock` token took a gateway with `--memory 256MiB` above 770 MiB.

**Cause.** The token removed the connection's entry from the anonymous pool. The open calls still charged that entry, so no pool counted them.

**Fix.** The entry keeps the sum of its calls' reservations, over gRPC and HTTP. The first token must reserve that sum in the share of calls without a token, and the
entry passes later changes to that reservation. A sum of up to one health check is charged to the token's class, so that other clients cannot take its room.

**Rejected.** Keeping the entry in the anonymous pool would let a flood close a connection that carries orders. Cancelling the calls does not free their unread replies.

**Cost.** If the sum does not fit, the connection stays in the anonymous pool, answers calls other than health checks with `UNAVAILABLE`, and is closed within 5 s.

**Test.** `TestOpenCallsStayChargedWhenTheirConnectionAuthenticates`.
