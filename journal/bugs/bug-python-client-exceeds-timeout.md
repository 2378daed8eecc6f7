# The Python client exceeded its timeout

**Found by** an independent check of the clients.

**Symptom.** With a paused gateway and `timeout_seconds=5` a call took 15 s, and never tried the second gateway.

**Cause.** Each send had a fixed timeout of 15 s.

**Fix.** A send gets the timeout divided by the number of gateways, and at most what remains. The caller waits for a thread,
because a socket's timeout bounds neither a name lookup nor a reply that arrives in parts.

**Cost.** One thread for each send of the example client.

**Test.** `TestTimeoutBoundsTheWholeCall` in `examples/python`.
