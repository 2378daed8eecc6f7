# A second cluster of several servers kept serving after a claim

**Found by** reading the code beside an earlier fix, and reproduced in the simulator only.

**Symptom.** `init` ran on two erased seeds behind a partition. After it healed, both clusters served, and the second only logged a warning.

**Cause.** Only a cluster of one server acted on a claim, and only for the directory and the timestamps.

**Fix.** Nodes report claims in their heartbeats. If one cluster claims most nodes, the leader's replies make every server refuse
metadata, timestamp and shard requests. Heartbeats continue, and end that state 5 s after the majority is gone.

A second cluster of mostly new addresses still served its running gateways. Stopping at any claimed node would let one reused address stop a correct cluster. A node now also
counts as claimed if most of its `--join` is, which is the rule by which `init` would have refused. That needs `--join` entries that equal advertised addresses. A correct
cluster whose only seed is another running cluster's dead node stops too.

**Cost.** Two atomic loads for each message to the shards (not measured), and two JSON fields that older servers ignore.

**Tests.** In `internal/node`: `TestClusterStopsServingWhileAnotherClaimsMostOfItsNodes`, and
`TestClusterStopsServingOnceAnotherClaimsMostOfItsSeeds`.
