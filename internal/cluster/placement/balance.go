package placement

import (
	"cmp"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
)

// Differences in total count above these thresholds are balanced when no table
// gains or loses by it. Moving a replica copies data, so it needs more reason.
const (
	replicaCountThreshold = 3
	leaderCountThreshold  = 1
)

// canBalance reports whether a split or a move of the shard may start now. That takes only a caught-up quorum, because a
// voter may stay slow or full for ever. A voter that is down delays it, since that one soon returns or is demoted.
func (s *shardState) canBalance() bool {
	currentCount := 0
	for _, voter := range s.voters {
		if voter.node.Health < Live || voter.node.hasOtherWork() {
			return false
		}
		if voter.node.Health == Stable && !voter.node.HasDiskFault && !voter.isLagging {
			currentCount++
		}
	}
	return currentCount > (len(s.voters)+len(s.unregistered))/2
}

// hasDistinctZones reports whether no two voters share a zone.
func (s *shardState) hasDistinctZones() bool {
	return !slices.ContainsFunc(s.voters, func(m member) bool { return countInZone(s.voters, m.node.Zone) > 1 })
}

// isImprovement reports whether moving shard from source to target evens out the load.
func isImprovement(source, target *load, shard *shardState, countThreshold int) bool {
	order := compareLoads(source, target, shard, shard.getWidth())
	return order > 0 || order == 0 && source.count-target.count > countThreshold
}

// planSplit halves a shard that is too large, or that is more than one and a half
// times as wide as the node count calls for. A faulty disk could not store the child, so its voter moves first.
func (p *planner) planSplit(shard *shardState) {
	if shard.getWidth() < 2 || len(shard.learners) > 0 || !shard.canBalance() ||
		slices.ContainsFunc(shard.voterNodes, func(node *Node) bool { return node.HasDiskFault }) {
		return
	}
	isTooWide := slices.ContainsFunc(p.Tables, func(spec TableSpec) bool {
		tableWidth := int64(spec.Table.Range().End - spec.Table.Range().Start)
		return spec.Table == shard.getTable() && 2*shard.getWidth()*int64(spec.getShardCount(p.activeNodeCount)) > 3*tableWidth
	})
	position := shard.Range.Start + keyspace.Position(shard.getWidth()/2)
	if (isTooWide || shard.SizeBytes > p.SplitSizeBytes) && !p.hasShardBetween(position, shard.Range.End) {
		step := p.addStep(shard, reconfig.Split, 0, "")
		step.SplitPosition, step.IsBalancing = position, true
	}
}

// hasShardBetween reports whether a shard starts after start and before end. Release 838b2c3 may have listed a
// descendant of an undone split there, which serves its keys. A new child with that range would hide its orders.
func (p *planner) hasShardBetween(start, end keyspace.Position) bool {
	return slices.ContainsFunc(p.shards, func(other *shardState) bool { return start < other.Range.Start && other.Range.Start < end })
}

// planMove adds a learner where it would replace a voter with advantage.
// planRepair then makes that replacement.
func (p *planner) planMove(shard *shardState) {
	if len(shard.voters) != shard.expectedVoterCount || len(shard.learners) > 0 || !shard.canBalance() {
		return
	}
	// This check spares a balanced cluster the search through every node for every shard.
	if !slices.ContainsFunc(shard.voters, func(m member) bool {
		return p.zoneCount > 1 && countInZone(shard.voters, m.node.Zone) > 1 ||
			isImprovement(&m.node.replicas, &p.lowestLoad, shard, replicaCountThreshold)
	}) {
		return
	}
	p.beginMove(shard, (*nodeState).canBalance)
}

// planMetaSpread moves a voter of the metadata group out of a zone that has too many, or off a node that loses CPU. Every
// order needs that group, so it does not wait for a node that takes part in other balancing.
func (p *planner) planMetaSpread(shard *shardState) {
	if shard.ID == keyspace.MetaShardID && len(shard.voters) == shard.expectedVoterCount && len(shard.learners) == 0 &&
		!slices.ContainsFunc(shard.voters, func(m member) bool { return !shard.canUse(m.node) }) {
		p.beginMove(shard, func(*nodeState) bool { return true })
	}
}

func (p *planner) beginMove(shard *shardState, isAvailable func(*nodeState) bool) {
	source := chooseRemoval(shard, shard.voters)
	others := slices.DeleteFunc(slices.Clone(shard.voters), func(m member) bool { return m.ID == source.ID })
	target := p.chooseTarget(shard, others, func(node *nodeState) bool {
		// A voter with a disk fault leaves whatever its zone, and that fault may be brief.
		concentratesVoters := source.node.HasDiskFault && countInZone(others, node.Zone) > countInZone(others, source.node.Zone)
		return isAvailable(node) && !concentratesVoters && shard.canMoveTo(node) && p.isUsefulTarget(shard, node)
	})
	if target != nil {
		p.addLearner(shard, target).IsBalancing = true
	}
}

// isUsefulTarget reports whether some voter would better be on target.
func (p *planner) isUsefulTarget(shard *shardState, target *nodeState) bool {
	return slices.ContainsFunc(shard.voters, func(source member) bool {
		if p.zoneCount > 1 && source.node.Zone != target.Zone {
			remainingCount := countInZone(shard.voters, source.node.Zone) - 1
			if order := cmp.Compare(remainingCount, countInZone(shard.voters, target.Zone)); order != 0 {
				return order > 0
			}
		}
		// For load, a slow target replaces only a slow voter. The zones then determine that chooseRemoval selects that voter.
		if target.IsInBackoff && (!source.node.IsInBackoff || source.node.Zone != target.Zone || !shard.hasDistinctZones()) {
			return false
		}
		return p.isSteadierMetaVoter(shard, source.node, target) ||
			shard.ID != keyspace.MetaShardID && isImprovement(&source.node.replicas, &target.replicas, shard, replicaCountThreshold)
	})
}

// planTransfer hands leadership to a better voter.
func (p *planner) planTransfer(shard *shardState) {
	index := slices.IndexFunc(shard.voters, func(m member) bool { return m.Address == shard.Leader })
	if shard.ID == keyspace.MetaShardID && !p.isGathering() || index < 0 {
		return
	}
	needsSlowVoters := shard.needsSlowVoters()
	if shard.voters[index].node.IsInBackoff && !needsSlowVoters {
		return
	}
	candidates := shard.listLeaderCandidates(needsSlowVoters)
	if slices.ContainsFunc(candidates, func(m member) bool { return !m.node.canBalance() || m.isLagging }) {
		return
	}
	// The leader would refuse a voter that cannot reach another, in every round.
	if candidates = slices.DeleteFunc(candidates, func(m member) bool { return !shard.canUse(m.node) }); len(candidates) == 0 {
		return
	}
	chooseLeader := chooseSpreadLeader
	if shard.ID == keyspace.MetaShardID {
		chooseLeader = chooseOracleLeader
	} else if p.isGathering() && !needsSlowVoters {
		chooseLeader = p.chooseGatheredLeader
	}
	if target := chooseLeader(shard, shard.voters[index], candidates); target.Address != shard.Leader {
		p.addStep(shard, reconfig.TransferLeadership, target.NodeID, target.Address).IsBalancing = true
	}
}
