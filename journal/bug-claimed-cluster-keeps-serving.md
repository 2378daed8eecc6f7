# A second cluster of several servers kept serving after a claim

**Found by** reading the code beside an earlier fix, and reproduced in the simulator only.

**Symptom.** `init` ran on two erased seeds behind a partition. After it healed, both clusters served, and the second only logged a warning.

**Cause.** Only a cluster of one server acted on a claim, and only for the directory and the timestamps.

**Fix.** Nodes report claims in their heartbeats. If one cluster claims most nodes, the leader's replies make every server refuse
metadata, timestamp and shard requests. Heartbeats continue, and end that state 5 s after the majority is gone.

**What remains.** A second cluster of mostly new addresses keeps serving its running gateways. It receives the same messages as a
correct cluster that has reused one address of another's dead node, so a rule that stops one stops both. One mistake on one server would then stop a whole cluster.

**Cost.** Two atomic loads for each message to the shards (not measured), and two JSON fields that older servers ignore.

**Tests.** In `internal/node`: `TestClusterStopsServingWhileAnotherClaimsMostOfItsNodes`, and
`TestKnownBugSecondClusterWithMostlyNewAddressesKeepsServing` for what remains.
