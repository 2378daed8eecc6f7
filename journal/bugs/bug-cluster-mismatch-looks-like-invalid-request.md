# Another cluster's gateway made a held order look invalid

**Found by** an independent check of the clients.

**Symptom.** The checkout example answered 400 to the reload of a held order during a move to a restored cluster. `order resolve` exited with 1, as for an order that holds nothing.

**Cause.** `ErrClusterMismatch` had the code `InvalidArgument`, which callers take for a verdict on the request.

**Fix.** Its code is `PermissionDenied`, which describes a send and not the order. Programs need no change.

**Cost.** None.

**Test.** `TestClientRefusesGatewaysOfTwoClusters` and `TestClientDoesNotContinueOnAReplacedCluster`.
