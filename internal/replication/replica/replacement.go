package replica

import (
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/codec"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// A promotion and a removal would pass through an even number of voters, half of them in one zone. A replacement
// passes through Raft's joint configuration instead, in which the two voters share one vote (S39).

// proposeReplacement proposes the first of a replacement's two entries.
func (r *replica) proposeReplacement(c *pendingChange) error {
	next := r.copyMembership()
	learner, _ := next.FindMemberOnNode(c.NodeID)
	voter, _ := next.FindMemberOnNode(c.ReplacedNodeID)
	if !learner.IsLearner || !next.HasVoter(voter.ID) || !recovery.AllowsReplacement(next.Descriptor) {
		return fmt.Errorf("%w: shard %d needs a learner on node %d, and one of three or more voters on node %d",
			ErrInvalidChange, r.shard, c.NodeID, c.ReplacedNodeID)
	}
	next.Replicas[slices.Index(next.Replicas, learner)].IsLearner = false
	next.Replacement = keyspace.Replacement{IncomingID: learner.ID, OutgoingID: voter.ID}
	if !r.isPromotable(r.findFollower(learner.ID)) || !r.hasFollowerQuorum(next.Descriptor, r.isCurrent) {
		return fmt.Errorf("%w: shard %d, node %d", ErrNotCaughtUp, r.shard, c.NodeID)
	}
	if voter.ID == r.id {
		return r.transferForChange(c, r.chooseSuccessor())
	}
	remaining := keyspace.Descriptor{Replicas: next.ListVotersExcept(voter.ID)}
	if err := r.checkRemainingVoters(remaining, r.findFollower(voter.ID), c.Kind); err != nil {
		return err
	}
	c.stage = stageProposed
	proposed := codec.Command{Kind: codec.CommandChangeMembers, Membership: next}
	return r.proposeCommand(proposed, codec.NewJointEntry(proposed))
}

// getReplacementExit returns the only change of members that Raft allows during the applied replacement.
func (r *replica) getReplacementExit() reconfig.Change {
	outgoing, _ := r.appliedMembership.FindMember(r.appliedMembership.Replacement.OutgoingID)
	return reconfig.Change{Kind: reconfig.Remove, ShardID: r.shard, Epoch: r.appliedMembership.Epoch, NodeID: outgoing.NodeID}
}

// completeReplacement runs on a leader's retry timer. It needs no metadata group, because no voter can be demoted before it.
func (r *replica) completeReplacement() {
	if r.change != nil || !r.appliedMembership.Replacement.IsInProgress() {
		return
	}
	r.beginChange(r.getReplacementExit(), func(_ keyspace.Descriptor, err error) {
		if err == nil {
			pathVoterReplaced.Record()
		}
	})
}
