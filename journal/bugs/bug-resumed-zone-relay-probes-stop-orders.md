# Relayed probes stopped all orders when a zone resumed

**Found by** an independent test of wide clusters (`resumed_zone_relay_probes_stop_orders`).

**Symptom.** With 210 servers on four cores, no order committed for 15 to 18 s.

**Cause.** A gateway probed every suspect directly and through a relay in each tick, for at least 5 s after its return.

**Fix.** Both kinds of probe have a bound for each tick ([design](../monitor-bounds.md)).

**Cost.** A gateway with more than four bad links finds their relays later.

**Tests.** `TestSilentZoneAddsFewProbesAndDelaysNoRelayOfABadLink`.

**Still open.** On idle cores the script passes two runs of three, with gaps of 7.2, 2.8 and 4.3 s against 23.8, 10.6 and 6.1 s for c7968569. On a heavily loaded machine the gap was 12.2 s. The remaining cause is unknown.
