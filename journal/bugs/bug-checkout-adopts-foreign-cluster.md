# The checkout example adopted another cluster

**Found by** reading the example.

**Symptom.** Once its gateways served another cluster, the example created a new client a second later, and sold and shipped from that cluster.

**Cause.** It took every `ErrClusterMismatch` for a restore.

**Fix.** It exits with that error.

**Cost.** An operator starts it again after a restore.

**Test.** `TestCheckoutStopsAtAnotherCluster` in `examples/checkout`.
