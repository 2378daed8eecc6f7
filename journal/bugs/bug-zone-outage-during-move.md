# A zone's outage during a move stops the moving shard (open)

**Found by** an independent check of the operator's commands, on real processes.

**Symptom.** Six servers ran in three zones, and one was being decommissioned. Its zone lost power. Groups with four voters, two of them in that zone, had no leader
until the zone returned or was declared lost. In one of three runs that was the metadata group. No order was lost.

**Cause.** A move promotes its learner, and removes the former voter 50 to 100 ms later.

**No fix** exists while an entry changes one voter.

- A move then passes through four voters or two. With three zones, some zone has half of either. Two are worse, because both of their zones are needed.
- The two remaining voters of four have every commit, but the other two may be running too. No membership is forced beside a silent member without an operator.
- A Raft joint configuration would close the gap. It was not tried: rejoining, muting, forced memberships and their model all assume one change per entry.

**Test.** `TestKnownBugZoneOutageDuringAMoveStopsItsShard` in `internal/node`. It also requires every row once the zone has returned, or has been declared lost.
