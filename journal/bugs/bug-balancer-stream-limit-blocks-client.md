# A balancer's limit on streams blocked a client with many watches

**Found by** an independent check of the clients with balancers.

**Symptom.** With 150 watches on one Go client, an order waited for 26 s, and the watches failed.

**Cause.** HAProxy allows 100 streams on a connection and nginx 128. gRPC queues further calls, health checks included.

**Fix.** The documented settings raise both limits to the gateway's 4,096.

**Cost.** Existing deployments must add the setting.

**Test.** `TestDocumentedBalancersAdmitManyStreamsOfOneClient` in `deploy`.
