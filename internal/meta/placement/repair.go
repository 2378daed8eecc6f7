package placement

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/replica"
)

// maxLearnersPerNode bounds the replicas that a node receives at once.
const maxLearnersPerNode = 4

// planRepair takes a shard one step toward its expected number of voters, all on
// nodes that stay. It also completes the moves that planMove begins.
func (p *planner) planRepair(shard *shardState) {
	if len(shard.lost) > 0 {
		p.addStep(shard, replica.Remove, shard.lost[0].NodeID, shard.lost[0].Address)
		return
	}
	retained := slices.DeleteFunc(slices.Clone(shard.voters), func(m member) bool { return m.node.mustBeReplaced() })
	var spare *nodeState
	isUnderReplicated := len(retained) < shard.expectedVoterCount
	if isUnderReplicated {
		spare = p.chooseTarget(shard, retained, (*nodeState).canReceiveReplica)
	}
	if p.planLearners(shard, spare != nil || !isUnderReplicated) {
		return
	}
	switch {
	case len(shard.voters) > shard.expectedVoterCount:
		removed := chooseRemoval(shard, shard.voters)
		p.addStep(shard, replica.Remove, removed.NodeID, removed.Address)
	case spare != nil:
		if spare.learnerCount < maxLearnersPerNode {
			p.addLearner(shard, spare)
		}
	}
}

// planLearners promotes or removes a learner, and reports whether the shard must
// wait for one. A dead learner stays unless canReplace, since it may return with
// most of the data.
func (p *planner) planLearners(shard *shardState, canReplace bool) (mustWait bool) {
	for _, learner := range shard.learners {
		switch {
		case learner.node.IsDecommissioning || learner.node.Health == Dead && canReplace:
			p.addStep(shard, replica.Remove, learner.NodeID, learner.Address)
			return true
		case learner.node.Health >= Live && !learner.isLagging:
			p.addStep(shard, replica.Promote, learner.NodeID, learner.Address)
			return true
		case learner.node.Health != Dead:
			mustWait = true
		}
	}
	return mustWait
}
