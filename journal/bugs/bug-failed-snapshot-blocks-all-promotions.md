# One snapshot that did not fit kept a server from being promoted in every group

**Found by** an independent check of the fix for [silent snapshot failures](bug-snapshot-without-space-is-silent.md), which caused it. No release had it.

**Symptom.** One of three servers had no room for the snapshots of three shards. It was paused and demoted, and then stayed a learner in all 14 groups.
After another server was killed, no order committed, although the orders needed none of those three shards.

**Cause.** A failed snapshot set the disk fault that a node's Raft heartbeats carry. Every leader therefore reported the node's replica as lagging,
refused to promote it, and refused to demote a dead voter beside it.

**Fix.** A failed snapshot has its own flag, which only readiness, the report to the metadata leader and a recovery's survey read.
The replica that lacks the snapshot is not caught up, so no change relies on it. A leader spaces its transfers from the follower's second abort on.

**Cost.** A server with little free space keeps its leaderships until a write to its log or a store fails.

**Test.** `TestFailedSnapshotLeavesTheNodeUsableInOtherGroups` in `internal/replica`.
