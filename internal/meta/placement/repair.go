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
		spare = p.chooseTarget(shard, retained, func(node *nodeState) bool { return !node.IsDecommissioning && shard.canUse(node) })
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
	case p.NeedsDemotions && len(shard.voters) >= ReplicationFactor:
		// Every restart waits for a dead voter (S15), but not for a dead learner.
		demoted := chooseRemoval(shard, shard.voters)
		if demoted.node.Health == Dead && !slices.ContainsFunc(retained, func(m member) bool { return m.isLagging }) {
			p.addStep(shard, replica.Demote, demoted.NodeID, demoted.Address)
		}
	}
}

// planLearners promotes or removes a learner, and reports whether the shard must
// wait for one. A dead or stalled learner stays unless canReplace, since it may
// continue with most of the data.
func (p *planner) planLearners(shard *shardState, canReplace bool) (mustWait bool) {
	for _, learner := range shard.learners {
		switch hasFailed := learner.node.Health == Dead || slices.Contains(shard.Stalled, learner.ID); {
		case learner.node.IsDecommissioning || hasFailed && canReplace:
			p.addStep(shard, replica.Remove, learner.NodeID, learner.Address)
			return true
		case learner.node.Health >= Live && !learner.isLagging:
			p.addStep(shard, replica.Promote, learner.NodeID, learner.Address)
			return true
		case !hasFailed:
			mustWait = true
		}
	}
	return mustWait
}
