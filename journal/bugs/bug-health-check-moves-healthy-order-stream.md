# One failed gateway behind a balancer made every Go client leave its healthy order stream

**Found by** an independent check of 094a515. No release had it.

**Symptom.** Six clients reached nginx by name, with their streams on healthy gateways. While a third gateway was paused for 45 s, 4,360 of about 16,900 orders ended unknown.

**Cause.** The [monitor of a name](bug-go-client-stays-on-unusable-address-of-name.md) assumed that a health check reaches the gateway of the connection's streams.
A gRPC balancer routes each call separately. After a failed check the connection moved to the same balancer, which could give the new stream to the failed gateway.

**Fix.** The monitor was removed.

**Test.** `TestFailedHealthChecksBehindABalancerKeepTheConnection` in `client`.
