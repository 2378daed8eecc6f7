package placement

import (
	"cmp"
	"slices"

	"github.com/jorvik-market/jorvik/internal/network/health"
)

// From minGatheringNodeCount nodes on, a third of them lead. Each leading node costs every gateway a packet
// for each flush, and that limits a large cluster long before its leaders' CPU does (journal/gathered-leaders.md).
const minGatheringNodeCount = 48

func (p *planner) isGathering() bool { return p.activeNodeCount >= minGatheringNodeCount }

// needsSlowVoters reports whether some voter is in backoff, and the others are overloaded without it.
func (s *shardState) needsSlowVoters() bool {
	var load health.LeaderLoad
	for _, node := range s.voterNodes {
		if node.Health >= Live {
			load.AddVoter(node.CPUPercent, !node.IsInBackoff && !node.HasDiskFault)
		}
	}
	return load.IsOverloaded() && slices.ContainsFunc(s.voterNodes, func(node *Node) bool { return node.IsInBackoff })
}

// listLeaderCandidates returns the voters that share the leaderships. Even if needsSlowVoters, a degraded
// one is listed only if most voters are degraded, because every commit then waits for one anyway.
func (s *shardState) listLeaderCandidates(needsSlowVoters bool) []member {
	listVotersExcept := func(isExcluded func(*nodeState) bool) []member {
		return slices.DeleteFunc(slices.Clone(s.voters), func(m member) bool { return isExcluded(m.node) })
	}
	if !needsSlowVoters {
		return listVotersExcept(func(node *nodeState) bool { return node.IsInBackoff })
	}
	if timely := listVotersExcept(func(node *nodeState) bool { return node.IsDegraded }); len(timely) > len(s.voters)/2 {
		return timely
	}
	return listVotersExcept(func(node *nodeState) bool { return node.IsSilent })
}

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
// Within that limit it avoids the oracle's node, which every order waits for, and then one that loses clearly more CPU than another.
func (p *planner) chooseGatheredLeader(_ *shardState, leader member, candidates []member) member {
	limit := ReplicationFactor*len(p.shards)/p.activeNodeCount + 1
	countOthers := func(m member) int {
		if m.node == leader.node {
			return m.node.leaders.count - 1
		}
		return m.node.leaders.count
	}
	steadiest := slices.MinFunc(candidates, func(a, b member) int {
		return cmp.Or(compareBools(a.node.isOracleLeader, b.node.isOracleLeader), compareStolenCPU(a.node, b.node))
	}).node
	return slices.MinFunc(append(candidates, leader), func(a, b member) int {
		return cmp.Or(
			cmp.Compare(max(countOthers(a), limit-1), max(countOthers(b), limit-1)),
			compareBools(a.node.isOracleLeader, b.node.isOracleLeader),
			compareBools(a.node.losesMoreCPUThan(steadiest), b.node.losesMoreCPUThan(steadiest)),
			cmp.Compare(countOthers(b), countOthers(a)),
			compareBools(a.node != leader.node, b.node != leader.node),
			compareStolenCPU(a.node, b.node),
			// The multiplication scatters the leading nodes over the zones.
			cmp.Compare(uint64(a.NodeID)*0x9e3779b97f4a7c15, uint64(b.NodeID)*0x9e3779b97f4a7c15),
		)
	})
}
