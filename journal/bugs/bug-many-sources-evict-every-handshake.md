# Silent connections from many addresses displaced every new caller

**Found by** an independent check of the limits before authentication. No release has the bug.

**Symptom.** With one silent connection from each of 2,200 addresses, a gateway with 256 MiB closed every new caller's connection and every health check. 1,500 to each server delayed a new gateway by up to 43 s.

**Cause.** `anonymous.Pool` evicted from the source that held the most. A real peer is charged for its first bytes, so it held more than any silent source.

**Fix.** Only a source with over a quarter of the pool is still evicted first. Otherwise the pool compares the product of a source's oldest age, its mean cost and
the square root of its connection count. A new connection starts at zero. An eviction compares at most 256 random sources, since it runs in the accept loop.

**Rejected.** By age alone, a few costly connections would displace all others. By count, a balancer's concurrent handshakes would lose to single silent ones.

**Cost.** In a flood from many sources, a lone connection has about capacity / (its cost × the flood's connection rate) to authenticate: half a second on a server at 2,000
connections a second. With n concurrent handshakes from one address, divide by the square root of n. An old idle connection without a token can now lose to a flood from four or more addresses.

**Test.** `TestFloodFromManySourcesSparesHandshakesInProgress`. `TestKnownBugFloodThatRefillsThePoolDisplacesASlowerHandshake` shows that a faster flood still closes a handshake.
