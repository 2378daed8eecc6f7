package placement

import (
	"cmp"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/network/health"
)

// A cluster that gathers its leaders can choose them, and the metadata group's voters, among the nodes whose
// hosts withhold the least CPU. That part hardly depends on what a node leads (journal/steadiest-leaders.md).

// stolenCPUMargin and a factor of 1.5 keep the noise of healthy nodes from moving anything.
const stolenCPUMargin health.CPUPercent = 5

// losesMoreCPUThan reports whether the node's stolen CPU is clearly above other's.
func (n *nodeState) losesMoreCPUThan(other *nodeState) bool {
	return n.StolenCPUPercent > other.StolenCPUPercent+other.StolenCPUPercent/2+stolenCPUMargin
}

func compareStolenCPU(a, b *nodeState) int {
	return cmp.Compare(a.StolenCPUPercent, b.StolenCPUPercent)
}

// compareForMetaGroup is compareStolenCPU for the metadata group, and zero for other shards.
func compareForMetaGroup(shard *shardState, a, b *nodeState) int {
	if shard.ID != keyspace.MetaShardID {
		return 0
	}
	return compareStolenCPU(a, b)
}

// isSteadierMetaVoter reports whether target should replace source in the metadata group. Only a voter
// that is worse than most nodes is replaced, so the group does not follow the very best node around.
func (p *planner) isSteadierMetaVoter(shard *shardState, source, target *nodeState) bool {
	if shard.ID != keyspace.MetaShardID || !p.isGathering() || !target.canBalance() || target.IsInBackoff || !source.losesMoreCPUThan(target) {
		return false
	}
	steadierCount := 0
	for _, node := range p.nodes {
		if node.Health >= Live && compareStolenCPU(node, source) < 0 {
			steadierCount++
		}
	}
	return steadierCount > len(p.nodes)/2
}

// chooseOracleLeader keeps leader unless it loses clearly more CPU than another voter, because a new one postpones garbage collection.
func chooseOracleLeader(_ *shardState, leader member, candidates []member) member {
	best := slices.MinFunc(candidates, func(a, b member) int { return compareStolenCPU(a.node, b.node) })
	if leader.node.losesMoreCPUThan(best.node) {
		return best
	}
	return leader
}
