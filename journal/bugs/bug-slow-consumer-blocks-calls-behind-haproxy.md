# Behind HAProxy, a slow feed consumer blocked other clients' orders

**Found by** an independent check of the clients with balancers.

**Symptom.** While `export orders --follow` caught up into a slow pipe, other processes' orders through HAProxy ended as unknown. Both gateways stayed ready.

**Cause.** The documented `http-reuse always` puts different clients' streams on one HTTP/2 connection to a gateway. HAProxy 2.6 stops reading that connection while one stream's buffer is full.

**Fix.** The documented setting is `http-reuse safe`, which reserves a busy connection for one client connection.

**Still open.** The other calls on the consumer's own connection wait in the same way. A second connection for the Go client's watches was rejected: failover relies on
health checks, responses and requests sharing one connection, and every watching client would count twice toward a gateway's limit on connections.

**Cost.** HAProxy opens a connection to a gateway for each client connection. Existing deployments must change the setting.

**Tests.** `TestSlowConsumerBehindHAProxyBlocksNoOtherClient` and `TestKnownBugSlowConsumerBehindHAProxyBlocksItsOwnConnection` in `deploy`.
