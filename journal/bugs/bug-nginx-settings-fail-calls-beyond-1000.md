# With the manual's nginx settings, a connection ended after 1,000 calls

**Found by** an independent test of the clients.

**Symptom.** On a healthy cluster, about 4,000 of 10,000 orders ended unknown with "the connection is draining".

**Cause.** The manual omitted `keepalive_requests`. nginx drops the streams that follow its GOAWAY, and the manual's retry buffer of 0 stops gRPC from resending them.

**Fix.** The manual lists every default of nginx that ends a healthy connection or stream by count or age, and the limit on connections. The first text had `keepalive_time 1y`, which nginx refuses; the test found that.

**Cost.** Existing deployments must add the settings.

**Test.** `TestDocumentedNginxKeepsAConnectionBeyond1000Calls`. It shows that nginx accepts the timeouts, but does not wait for them.
