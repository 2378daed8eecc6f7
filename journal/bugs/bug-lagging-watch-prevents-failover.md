# A lagging watch kept the Go client from failing over

**Found by** an independent check of the clients.

**Symptom.** With a slow consumer, orders stayed on a paused gateway until their timeout.

**Cause.** Each response that the consumer took from gRPC's buffer counted as a sign of life, however old it was.

**Fix.** Only a response that had to be awaited counts. Otherwise health checks decide.

**Rejected.** Counting no response at all would fail over during a catch-up on a slow link, where a health check waits behind the
feed's own data.

**Cost.** Up to eight health checks a second for a gateway with a lagging watch.

**Test.** `TestBufferedWatchResponsesDoNotPreventFailover` in `client`.
