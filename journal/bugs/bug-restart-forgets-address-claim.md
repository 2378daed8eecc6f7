# A restart forgot another cluster's claim

**Found by** reading the code beside an earlier fix.

**Symptom.** A server or a whole cluster that another cluster had claimed served again after a restart, until the claim was repeated. A claiming cluster that was down repeated none.

**Cause.** Claims were held in memory, and a restart was the remedy for a stale one.

**Fix.** `claim.json` holds the claim on the address and the one that stops the cluster. A server deletes it once it has joined the claiming cluster. The cluster's stop
ends 5 s after the leader's first denial, instead of 5 s after its last confirmation, which a long election could outlast.

**Failed attempt.** A server refused to start with a corrupt file. Every replaced disk has the file until it joins, so seed 930033 of the simulation stopped an ordinary server.
A corrupt file is now ignored with a warning, and has a checksum.

**Cost.** An operator deletes the file to end a claim, also after a decommission in the other cluster.

**Tests.** In `internal/node`: `TestClaimOnAnAddressOutlastsARestart`, `TestClusterStopsServingWhileAnotherClaimsMostOfItsNodes` and `TestReplacedDiskKeepsNoClaimOfItsOwnCluster`.
