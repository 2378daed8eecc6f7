# Connections of a revoked token kept their slots

**Found by** an independent check of the limits before authentication.

**Symptom.** 1,024 idle connections had used a token before its revocation. A ready gateway with 256 MiB then refused every order on a new connection.

**Cause.** A connection kept the class of its best token for good.

**Fix.** A connection records the hashes of its valid tokens, and the gateway looks them up once a second. With none left, the connection gives up its slot and is anonymous
again. With only `stock` or `read` left, it is subject to their limit.

**Rejected.** Closing the connection would fail the calls of a client that changes its token. The last token alone says nothing about a balancer's other callers.

**Cost.** One lock and one map write for each call with a token. Like any anonymous connection, such a one can be closed under pressure, also with a call still in progress.

**Test.** `TestConnectionsLoseTheSlotsOfARevokedRole`.
