# Relayed probes stopped all orders when a zone resumed

**Found by** an independent test of wide clusters (`resumed_zone_relay_probes_stop_orders`).

**Symptom.** With 210 servers on four cores, no order committed for 15 to 18 s.

**Cause.** A gateway probed every suspect directly and through a relay in each tick, for at least 5 s after its return.

**Fix.** Both kinds of probe have a bound for each tick ([design](../monitor-bounds.md)).

**Cost.** A gateway with more than four bad links finds their relays later.

**Tests.** `TestSilentZoneAddsFewProbesAndDelaysNoRelayOfABadLink`.
