# A zone's failure stops all orders while the metadata group has four voters (open)

**Found by** a review of the journal, and then shown on real processes.

**Symptom.** A ninth server joins. The zone with two of the four metadata voters fails before the fifth is promoted, and no order commits until it returns.

**Cause.** The group changes between three and five voters one at a time, and four voters in three zones never survive every zone's failure.

**Narrowed.** The group [keeps five voters](bug-zone-failure-during-decommission-stops-orders.md) down to five servers in three zones. So the replacement
of a server in a cluster of eight or nine no longer passes through four twice. What remains is the first growth to nine servers, and the decommission
after which the servers cannot hold five voters with at most two in a zone.

**Not attempted.** The fix is one joint configuration that adds or removes two voters. `Descriptor.Replacement` holds one pair, so the codec,
`HasQuorum`, S26, S27, S33 and the recovery model must change first.

**Tests.** `TestKnownBugGrowingMetadataGroupDependsOnOneZone` and `TestKnownBugShrinkingMetadataGroupDependsOnOneZone` in `internal/cluster/placement`.
