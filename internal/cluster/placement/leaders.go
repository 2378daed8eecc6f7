package placement

import (
	"cmp"
	"slices"
)

// From minGatheringNodeCount nodes on, a third of them lead. Each leading node costs every gateway a packet
// for each flush, and that limits a large cluster long before its leaders' CPU does (journal/gathered-leaders.md).
const minGatheringNodeCount = 48

// chooseSpreadLeader returns the least loaded of candidates, or leader if that would not even out the load.
func chooseSpreadLeader(shard *shardState, leader member, candidates []member) member {
	target := slices.MinFunc(candidates, func(a, b member) int {
		return cmp.Or(compareLoads(&a.node.leaders, &b.node.leaders, shard, 0), cmp.Compare(a.node.leaders.count, b.node.leaders.count))
	})
	if isImprovement(&leader.node.leaders, &target.node.leaders, shard, leaderCountThreshold) {
		return target
	}
	return leader
}

// chooseGatheredLeader returns the voter that leads the most other shards, up to what a copyset has on average.
// Every order waits for the oracle, so its node is the last choice within that limit.
func (p *planner) chooseGatheredLeader(_ *shardState, leader member, candidates []member) member {
	limit := ReplicationFactor*len(p.shards)/p.activeNodeCount + 1
	countOthers := func(m member) int {
		if m.node == leader.node {
			return m.node.leaders.count - 1
		}
		return m.node.leaders.count
	}
	return slices.MinFunc(append(candidates, leader), func(a, b member) int {
		return cmp.Or(
			cmp.Compare(max(countOthers(a), limit-1), max(countOthers(b), limit-1)),
			compareBools(a.node.isOracleLeader, b.node.isOracleLeader),
			cmp.Compare(countOthers(b), countOthers(a)),
			compareBools(a.node != leader.node, b.node != leader.node),
			// The multiplication scatters the leading nodes over the zones.
			cmp.Compare(uint64(a.NodeID)*0x9e3779b97f4a7c15, uint64(b.NodeID)*0x9e3779b97f4a7c15),
		)
	})
}
