# With the first nameserver down, no process could connect to a server by name

**Found by** an independent review of the project's use of libraries.

**Symptom.** Each lookup took 5 s, because the first of two nameservers was silent. A restarted server and a restarted
gateway never became ready.

**Cause.** `net.Dialer` resolved the name within the dial timeout of 2 s, and each dial started again at the first nameserver.

**Fix.** The transport resolves a name first (`internal/dialing`), bounded only by the resolver's own timeouts, and applies
the dial timeout to each IP address. The commands had the same mistake one level up: they probe each server once, for
3 s. Their calls' timeouts now start when the first lookup of each name has finished.

**Rejected.** A longer dial timeout fails again with a second silent nameserver or a search domain, and delays the
detection of a healed network.

**Cost.** Messages to a peer wait in its bounded queue during a lookup, and no disconnect is reported meanwhile.

**Test.** `TestLookupMayOutlastTheDialAndProbeTimeouts` in `internal/server`.
