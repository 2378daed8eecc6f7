# A zone's failure during a decommission from nine servers to eight stopped all orders

**Found by** an independent test of membership changes.

**Symptom.** The metadata voters were spread 2-2-1, and the single one was decommissioned. Another zone then failed, and 0 of 10 orders committed.

**Cause.** Below nine servers the group shrank to three voters by single removals, through 2-2-0. No order of removals helps: four voters in
three zones never survive every zone's failure.

**Fix.** The proposal of a decommission carries the group's size, and the state keeps five voters while the remaining servers can hold them with
at most two in a zone. The decommissioned voter is then replaced through the existing joint configuration.

**Rejected.** A size that is inferred from the voters shrinks after each demotion. A size that is derived when any decommission applies
would depend on which entries of an earlier release a replica replays after its checkpoint.

**Tests.** `TestMetadataGroupKeepsFiveVotersDownToFiveNodes` in `internal/cluster/placement`, and
`TestZoneOutageAfterADecommissionFromNineServersStopsNoShard` in `internal/serving/node`.

**Cost.** A cluster in three zones that shrinks to between five and eight servers keeps two more metadata voters. The state and the proposal each have a new optional field.

**Open.** The group still [passes through four voters](bug-known-zone-failure-during-metadata-growth.md) when it grows, and when it has to shrink.
From reading, a decommission also takes a spare in another zone if the voter's own zone has no usable one, or only one that has recently stalled.
