# A drain dropped orders of a stream whose client had closed its side in time

**Found by** an independent check on real processes.

**Symptom.** With two servers paused and `--max-connection-age 1s`, one message of 10,000 orders got 5,976 results, and "the gateway is shutting down".

**Cause.** The grace period was a fixed timer. A client's close is visible only after all its earlier input, which waited for the gateway's memory.

**Fix.** The period is extended while the gateway, not the client, is the one that delays, up to the input that a client can have had under way. A gateway that shuts down
refuses the orders that it starts late, so each has a result. The notice is sent once, and an aged stream ends with its own message.

**Cost.** A client that ignores the notice keeps a busy stream longer.

**Tests.** `TestDrainWaitsForTheGatewayButNotForTheClient`.
