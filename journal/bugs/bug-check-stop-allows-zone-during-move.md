# `check-stop --zone` allowed a stop while replicas moved within that zone

**Found by** an independent check of the operator's commands.

**Symptom.** Shards were left with four voters, two of them in the stopped zone, and had no leader until it returned.

**Cause.** A move promotes before it removes. The check counted only present voters, and leaders promoted learners on servers that were shutting down.

**Fix.** The check counts stopping learners as voters, and refuses a stop of several servers during a decommission. Since a move can also start
after the check, a leader adds and promotes no replica on a draining server, and a server delays its exit while the draining
servers are exactly half of a group's four or more voters, until the move has removed one.

**Rejected.** Removing before promoting, which leaves two voters instead, so that either other zone's loss stops the shard.

**Cost.** SIGTERM takes 400 ms longer during a move, and up to the drain's 5 s. A zone's power loss between a promotion and the removal, 50 to 100 ms per move,
still stopped that shard until the zone returned. A joint configuration has since closed that: see [that bug](bug-zone-outage-during-move.md).

**Test.** `TestListStopObstacles` in `internal/meta`; `TestDrainOfHalfTheVotersAwaitsTheEndOfTheMove` and `TestChangesDoNotRelyOnAnUnusableNode` in `internal/replica`.
