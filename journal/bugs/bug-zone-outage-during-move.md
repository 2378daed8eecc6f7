# A zone's outage during a move stops the moving shard

**Found by** an independent check of the operator's commands, on real processes.

**Symptom.** Six servers ran in three zones, and one was being decommissioned. Its zone lost power. Groups with four voters, two of them in that zone, had no leader
until the zone returned or was declared lost. In one of three runs that was the metadata group. No order was lost.

**Cause.** A move promotes its learner, and removes the former voter 50 to 100 ms later.

**Fix.** A move passes through Raft's joint configuration ([the decision](../joint-moves.md)).

**Test.** `TestZoneOutageDuringAMoveStopsNoShard` in `internal/serving/node`.
