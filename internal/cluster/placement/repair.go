package placement

import (
	"cmp"
	"slices"

	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
)

// maxLearnersPerNode bounds the replicas that a node receives at once.
const maxLearnersPerNode = 4

// planRepair takes a shard one step toward its expected number of voters, all on
// nodes that stay. It also completes the moves that planMove begins.
func (p *planner) planRepair(shard *shardState) {
	if len(shard.lost) > 0 {
		p.addStep(shard, reconfig.Remove, shard.lost[0].NodeID, shard.lost[0].Address)
		return
	}
	retained := slices.DeleteFunc(slices.Clone(shard.voters), func(m member) bool { return m.node.mustBeReplaced() })
	var spare *nodeState
	isUnderReplicated := len(retained) < shard.expectedVoterCount
	if isUnderReplicated {
		spare = p.chooseSpare(shard, retained)
	} else if len(shard.unregistered) > 0 {
		// An earlier removal would cost a working copy, and the leader refuses one that leaves a single voter.
		p.addStep(shard, reconfig.Remove, shard.unregistered[0].NodeID, shard.unregistered[0].Address)
		return
	}
	if p.planLearners(shard, spare != nil || !isUnderReplicated) {
		return
	}
	switch {
	case len(shard.voters) > shard.expectedVoterCount:
		removed := chooseRemoval(shard, shard.voters)
		p.addStep(shard, reconfig.Remove, removed.NodeID, removed.Address)
	case spare != nil:
		if successor, isNeeded := shard.chooseRepairLeader(spare); isNeeded {
			p.addStep(shard, reconfig.TransferLeadership, successor.NodeID, successor.Address)
		} else if spare.learnerCount < maxLearnersPerNode {
			p.addLearner(shard, spare)
		}
	}
}

// chooseSpare returns a node with a broken link to a voter only if no other node is usable.
func (p *planner) chooseSpare(shard *shardState, retained []member) *nodeState {
	if spare := p.chooseTarget(shard, retained, func(node *nodeState) bool { return !node.IsDecommissioning && shard.canUse(node) }); spare != nil {
		return spare
	}
	return p.chooseTarget(shard, retained, func(node *nodeState) bool { return !node.IsDecommissioning && node.CanRepair(shard.voterNodes) })
}

// chooseRepairLeader returns the voter that should take over from a leader that cannot add a
// learner on spare. The voters take turns, in the order of their IDs.
func (s *shardState) chooseRepairLeader(spare *nodeState) (successor member, isNeeded bool) {
	index := slices.IndexFunc(s.voters, func(m member) bool { return m.Address == s.Leader })
	if index < 0 || s.voters[index].node.hasLinkTo(&spare.Node) && !slices.Contains(s.StalledTargets, spare.ID) {
		return member{}, false
	}
	leaderID := s.voters[index].ID
	candidates := slices.DeleteFunc(slices.Clone(s.voters), func(m member) bool {
		return m.ID == leaderID || m.isLagging || !m.node.canLeadRepair(s.voterNodes, &spare.Node)
	})
	if len(candidates) == 0 {
		return member{}, false
	}
	return slices.MinFunc(candidates, func(a, b member) int {
		return cmp.Or(compareBools(a.node.IsInBackoff, b.node.IsInBackoff), compareBools(a.ID < leaderID, b.ID < leaderID), cmp.Compare(a.ID, b.ID))
	}), true
}

// planLearners promotes or removes a learner, and reports whether the shard must
// wait for one. A dead or stalled learner stays unless canReplace, since it may
// continue with most of the data. One on a decommissioning node stays until the
// shard has all its voters elsewhere, and votes meanwhile if it can.
func (p *planner) planLearners(shard *shardState, canReplace bool) (mustWait bool) {
	for _, learner := range shard.learners {
		switch hasFailed := learner.node.Health == Dead || slices.Contains(shard.Stalled, learner.ID); {
		case learner.node.IsDecommissioning && shard.hasAllLiveVoters() || hasFailed && canReplace || shard.blocksOwnSnapshot(learner):
			p.addStep(shard, reconfig.Remove, learner.NodeID, learner.Address)
			return true
		case learner.node.IsDecommissioning && len(shard.voters) >= shard.expectedVoterCount:
			// A silent voter returns, or is demoted.
		case learner.node.Health >= Live && !learner.isLagging:
			p.planPromotion(shard, learner)
			return true
		case !hasFailed && !learner.node.IsDecommissioning:
			mustWait = true
		}
	}
	return mustWait
}

// hasAllLiveVoters reports whether the shard has its expected number of voters on live nodes.
func (s *shardState) hasAllLiveVoters() bool {
	liveCount := 0
	for _, voter := range s.voters {
		if voter.node.Health >= Live {
			liveCount++
		}
	}
	return liveCount >= s.expectedVoterCount
}

// planPromotion makes learner a voter. If the shard has all its voters, learner replaces one, or is removed if it contributes least.
func (p *planner) planPromotion(shard *shardState, learner member) {
	if len(shard.voters) < shard.expectedVoterCount {
		p.addStep(shard, reconfig.Promote, learner.NodeID, learner.Address)
	} else if removed := chooseRemoval(shard, append(slices.Clip(shard.voters), learner)); removed.ID == learner.ID {
		p.addStep(shard, reconfig.Remove, learner.NodeID, learner.Address)
	} else {
		p.addStep(shard, reconfig.Replace, learner.NodeID, learner.Address).ReplacedNodeID = removed.NodeID
	}
}
