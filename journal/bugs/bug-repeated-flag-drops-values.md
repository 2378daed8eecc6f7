# A repeated flag dropped its earlier value

**Found by** an independent check of the clients.

**Symptom.** `export orders --state held --state captured` omitted the held orders, and `order cancel` with two IDs cancelled one.
Both exited with 0.

**Cause.** The flag library keeps the last value.

**Fix.** A second, different value of a flag that selects or writes data is a usage error. Connection settings and the flags of
servers, gateways, `cluster up` and `bench` can still be overridden.

**Cost.** None on the order's path.

**Test.** `TestRepeatedFlagDropsNoValue` in `internal/cli`.
