# One gateway of another cluster in `--address` halved a backup

**Found by** an independent check of backup and restore.

**Symptom.** `backup` wrote 971 of 2,200 rows, and the file verified. `export` omitted orders. Both exited with 0.

**Cause.** No request, response or page token named a cluster. Timestamps follow the clock, so any cluster accepted the snapshot.

**Fix.** A call may carry the header `jorvik-cluster-id`, and a gateway of another cluster refuses it before any effect.
`internal/clusterpin` adds it to every call of the Go client and of the tools' connections. Before the first call it asks all
gateways for their cluster, and fails if they disagree: adopting the first answer could have backed up the wrong cluster whole. It
asks a released gateway through `GetStatus`. From gateway version 3 on, page tokens name their cluster too, which protects other
clients.

**Rejected.** `FAILED_PRECONDITION` as the refusal's code, because it is a final result of a refund. A comparison of the responses
alone, because a write has taken effect by then.

**Cost.** With several addresses, a client's first call waits up to `FailoverTimeout` for a silent gateway. A program must create
a new client to move to a restored cluster. A released gateway ignores the header, so a change of its cluster after the first call
goes unnoticed, except by `restore`. Page tokens are 16 bytes longer.

**Tests.** `TestClientRefusesGatewaysOfTwoClusters`, `TestClientAvoidsAGatewayThatHasChangedItsCluster`,
`TestOldGatewaysOfTwoClustersAreRefused`, `TestHTTPCallCanNameItsCluster` and `TestPageTokenWorksOnlyInItsCluster`.
