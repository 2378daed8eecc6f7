# The Python client continued on another cluster

**Found by** an independent reading of the clients, and reproduced with mock gateways.

**Symptom.** After a failover to a gateway of another cluster, `resolve_order` returned that cluster's answer, which is "aborted" for an order that its own cluster has committed.

**Cause.** The client sent no `jorvik-cluster-id`.

**Fix.** It sends the ID of the first reply that has one, and skips a gateway of another cluster. If every gateway is one, it raises `ClusterMismatchError`,
or `OutcomeUnknownError` after a send without an answer.

An independent check then showed that a first order, whose reply was lost, could still take another cluster's outcome. With several URLs, the first call now asks each gateway for its cluster, as the Go client does.
A survey without any answer is repeated by the next call. If a send that named no cluster was lost, another gateway's answer to that call gives `OutcomeUnknownError`.
A third check showed that this test read the client's headers instead of the send's, which differ once another thread has adopted a cluster.

**Rejected.** Naming the unknown cluster in the first send, which a gateway refuses with its own ID. A silent first gateway then decides nothing either, two running clusters in the list go unnoticed, and a single URL pays a round trip too.

**Cost.** A program must create a new `Client` to move to a restored cluster. The first call waits up to 1 s for a silent gateway.
If no gateway answers the survey and the first send is lost, even the same cluster's commit gives `OutcomeUnknownError`, because the silent gateway's cluster is not known. A repeat gets the outcome.
As with the Go client, a gateway below version 3 ignores the ID, and so can answer for another cluster.

**Tests.** `TestClientStaysWithItsFirstCluster` and `TestLostSendIsUnknownAfterAnotherThreadAdoptsACluster` in `examples/python`.
