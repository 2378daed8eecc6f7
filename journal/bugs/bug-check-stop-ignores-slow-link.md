# `check-stop` allowed a stop that left a quorum across a slow link

**Found by** an independent check of the operator's commands.

**Symptom.** On an idle cluster with a round trip of 700 ms between the two remaining voters, it exited with 0. After the stop, orders took
about 5 s instead of 10 ms.

**Cause.** It counted only links on which no heartbeat arrives. An idle voter does not lag, and an idle server sends no probes.

**Fix.** An inspection makes a server probe the members of its groups. `check-stop` inspects again 800 ms later, and refuses if a round trip
between two remaining voters takes 500 ms or more. Either end of that link may still stop.

**Rejected.** The probes' suspects include a distant zone for good. Reading the delays without starting probes missed the idle cluster.

**Cost.** The command takes 800 ms longer. The inspection has one more JSON field, which 838b2c3 ignores. Such a server does not send it,
so a slow link between two of them is not seen.

**Test.** `TestCheckStopFindsASlowLinkInAnIdleCluster` in `internal/node`.
