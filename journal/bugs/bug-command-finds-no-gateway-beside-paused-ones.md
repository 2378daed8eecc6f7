# A command reported "no gateway is reachable" beside a healthy one

**Found by** an independent test of the clients.

**Symptom.** With five of six gateways paused, 14 to 19 of 40 commands failed before they sent anything.

**Cause.** A command gives `Ping` 3 s, and `Ping` spent 0.9 s on each silent gateway in turn.

**Fix.** If it has no answer after a quarter of the failover timeout, `Ping` checks every gateway at once.

**Test.** `TestPingFindsTheOnlyGatewayThatIsNotPaused`.
