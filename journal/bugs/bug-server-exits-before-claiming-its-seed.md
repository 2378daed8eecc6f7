# A restarted server exited before it had claimed its seed, so a second cluster there kept serving

**Found by** `TestOneServerClusterStopsServingOnceAnotherClaimsItsAddress`, in about 2 of 100 seeds. It was not tried on real processes.

**Symptom.** `init` had created a second cluster on the erased only seed. The first cluster's servers restarted and exited because of their `--join`, and the second cluster stayed ready.

**Cause.** Before it exits, a server claims a one-server cluster at a peer's address. The seed answered before any store was open, when the server knew no peers.

**Fix.** `verifyCluster` repeats while a store is being opened.

**Cost.** A server whose `--join` leads to another cluster of one server exits only after it has opened its stores.

**Test.** `TestServerOpensItsStoresAndClaimsAOneServerClusterBeforeItExits` in `internal/node`, which fails without the fix.
