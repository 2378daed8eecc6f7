# After decommissions, a dead server left the metadata group at four voters

**Found by** an independent test of the [fix that keeps five voters](bug-zone-failure-during-decommission-stops-orders.md), which caused it. No release has it.

**Symptom.** Nine servers shrank to five, in zones a, a, b, b and c. One in zone b died. The voters stayed at a, a, b, c, and no order committed after zone a failed.

**Cause.** The stored size changed only with a decommission, and counted dead servers. The dead voter was demoted, no spare existed, and four voters were not too many.

**Fix.** The metadata leader lowers the stored size to three as soon as the servers that need no replacement cannot hold five voters with at most two in a zone.
That is after `--dead-node-delay`. Placement then removes a voter from the fullest zone.

**Rejected.** Deriving the size from the nodes' health in each plan. A new leader at first takes a dead node for one that is down, and the node may return.
Either would make the group grow through four voters again.

**Test.** `TestMetadataGroupShrinksOnceTheLiveServersCannotHoldFiveVoters` in `internal/serving/node`.

**Cost.** The group then has three voters until the cluster has nine servers again.
