# The Python client continued on another cluster

**Found by** an independent reading of the clients, and reproduced with mock gateways.

**Symptom.** After a failover to a gateway of another cluster, `resolve_order` returned that cluster's answer, which is "aborted" for an order that its own cluster has committed.

**Cause.** The client sent no `jorvik-cluster-id`.

**Fix.** It sends the ID of the first reply that has one, and skips a gateway of another cluster. If every gateway is one, it raises `ClusterMismatchError`,
or `OutcomeUnknownError` after a send without an answer.

**Cost.** A program must create a new `Client` to move to a restored cluster. Sends before the first reply name no cluster, so the first gateway that answers decides.

**Test.** `TestClientStaysWithItsFirstCluster` in `examples/python`.
