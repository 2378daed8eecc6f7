package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/codec"
	"github.com/jorvik-market/jorvik/internal/replication/peer"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

type changeStage uint8

const (
	stageWaiting changeStage = iota
	// stageCheckpointing: a split has proposed its checkpoint command.
	stageCheckpointing
	stageProposed
	stageTransferring
)

// pendingChange is a call of ApplyChange in progress.
type pendingChange struct {
	reconfig.Change
	done      func(keyspace.Descriptor, error)
	startTime time.Duration
	stage     changeStage
	// leadership is the term in which the change began.
	leadership *leadership
}

func (r *replica) beginChange(change reconfig.Change, done func(keyspace.Descriptor, error)) {
	switch {
	case r.leadership == nil:
		done(r.appliedMembership.Descriptor, ErrNotLeader)
	case r.change != nil:
		done(r.appliedMembership.Descriptor, ErrChangeInProgress)
	default:
		r.change = &pendingChange{Change: change, done: done, startTime: r.config.Runtime.Now(), leadership: r.leadership}
		r.scheduleFlush()
	}
}

func (r *replica) finishChange(err error) {
	if change := r.change; change != nil {
		r.change = nil
		r.publishState()
		change.done(r.appliedMembership.Descriptor, err)
	}
}

// advanceChange runs in every flush.
func (r *replica) advanceChange() {
	c := r.change
	switch {
	case c == nil:
	case r.config.Runtime.Now()-c.startTime > r.config.ChangeTimeout:
		r.finishChange(ErrTimeout)
	case c.stage == stageTransferring:
		r.observeTransfer()
	case r.leadership != c.leadership:
		r.finishChange(ErrNotLeader)
	case r.applied.Index < r.leadership.urgentIndex || r.leadership.transferTarget != 0:
		// Raft would silently drop a command while another, or an earlier term's entry, is unapplied.
	case c.stage == stageProposed:
		r.finishChange(nil)
	case c.Epoch != r.appliedMembership.Epoch:
		r.finishChange(fmt.Errorf("%w: shard %d is at epoch %d, not %d", ErrStaleEpoch, r.shard, r.appliedMembership.Epoch, c.Epoch))
	case c.Kind != reconfig.TransferLeadership && r.hasUnconfirmedChild():
	default:
		r.refreshFollowers()
		if err := r.executeChange(c); err != nil {
			r.finishChange(err)
		}
	}
}

func (r *replica) observeTransfer() {
	c := r.change
	leader, _ := r.findContact(r.leaderID)
	switch {
	case r.leadership == c.leadership && r.leadership.transferTarget == 0:
		r.finishChange(ErrTimeout)
	case r.leadership == c.leadership || r.leaderID == 0:
	case c.Kind == reconfig.TransferLeadership && leader.NodeID == c.NodeID:
		r.finishChange(nil)
	default:
		r.finishChange(ErrNotLeader)
	}
}

// executeChange takes the next step of c, or returns nil to be called again.
func (r *replica) executeChange(c *pendingChange) error {
	if r.appliedMembership.Replacement.IsInProgress() && c.Kind != reconfig.TransferLeadership && c.Change != r.getReplacementExit() {
		return fmt.Errorf("%w: shard %d is replacing a voter", ErrChangeInProgress, r.shard)
	}
	switch c.Kind {
	case reconfig.Replace:
		return r.proposeReplacement(c)
	case reconfig.AddLearner:
		return r.proposeLearner(c)
	case reconfig.Split:
		return r.proposeSplit(c)
	case reconfig.Promote, reconfig.Demote, reconfig.Remove, reconfig.TransferLeadership:
	default:
		return fmt.Errorf("%w: unknown kind %d", ErrInvalidChange, c.Kind)
	}
	member, isMember := r.appliedMembership.FindMemberOnNode(c.NodeID)
	f := r.findFollower(member.ID)
	switch {
	case !isMember:
		return fmt.Errorf("%w: shard %d has no member on node %d", ErrInvalidChange, r.shard, c.NodeID)
	case c.Kind == reconfig.Promote && !member.IsLearner, c.Kind == reconfig.Demote && member.IsLearner, c.Kind == reconfig.TransferLeadership && f == nil:
		r.finishChange(nil)
		return nil
	case c.Kind == reconfig.Promote && r.skipTermsForGrowth():
		return ErrNotLeader
	case f == nil:
		return r.transferForChange(c, r.chooseSuccessor())
	case c.Kind == reconfig.TransferLeadership:
		return r.transferForChange(c, f)
	default:
		return r.proposeMemberChange(c, f)
	}
}

func (r *replica) transferForChange(c *pendingChange, target *follower) error {
	if target == nil || !r.canSucceed(target) || r.isDamaged(target) ||
		c.Kind == reconfig.TransferLeadership && !r.mayTransferTo(target.Address) {
		return fmt.Errorf("%w: no suitable voter can take over shard %d", ErrNotCaughtUp, r.shard)
	}
	c.stage = stageTransferring
	r.beginTransfer(target.ID)
	return nil
}

// copyMembership returns the applied membership at the next epoch.
func (r *replica) copyMembership() membership {
	next := r.appliedMembership
	next.Epoch++
	next.Replicas, next.Entry = slices.Clone(next.Replicas), entryID{}
	return next
}

func (r *replica) proposeLearner(c *pendingChange) error {
	next := r.copyMembership()
	isTaken := slices.ContainsFunc(next.Replicas, func(member keyspace.Replica) bool {
		return member.NodeID == c.NodeID || member.Address == c.Address
	})
	if isTaken || c.Address == "" {
		return fmt.Errorf("%w: shard %d cannot take a second member on node %d or at address %q", ErrInvalidChange, r.shard, c.NodeID, c.Address)
	}
	learner := keyspace.Replica{ID: next.NextReplicaID, NodeID: c.NodeID, Address: c.Address, IsLearner: true}
	status := r.host.peers.GetStatus(learner)
	if !status.IsLive {
		if r.config.Runtime.Now()-c.startTime > r.config.FailureTimeout {
			return fmt.Errorf("%w: node %d does not answer at %s", ErrNotCaughtUp, c.NodeID, c.Address)
		}
		r.host.peers.Contact(c.Address)
		return nil
	}
	if !status.CanLead() {
		return fmt.Errorf("%w: the node at %s has a disk fault or is shutting down", ErrNotCaughtUp, c.Address)
	}
	next.Replicas, next.NextReplicaID, next.NamedProcess = append(next.Replicas, learner), learner.ID+1, status.Process
	c.stage = stageProposed
	return r.proposeSingleChange(codec.Command{Kind: codec.CommandChangeMembers, Membership: next}, raftpb.ConfChangeAddLearnerNode, learner.ID)
}

func (r *replica) proposeMemberChange(c *pendingChange, f *follower) error {
	next := r.copyMembership()
	index := slices.Index(next.Replicas, f.Replica)
	changeType := raftpb.ConfChangeRemoveNode
	switch c.Kind {
	case reconfig.Promote:
		next.Replicas[index].IsLearner, changeType = false, raftpb.ConfChangeAddNode
	case reconfig.Demote:
		next.Replicas[index].IsLearner, changeType = true, raftpb.ConfChangeAddLearnerNode
	default:
		next.Replicas = slices.Delete(next.Replicas, index, index+1)
	}
	next.Replacement = keyspace.Replacement{}
	if c.Kind == reconfig.Promote && !r.isPromotable(f) || !r.hasFollowerQuorum(next.Descriptor, r.isCurrent) {
		return fmt.Errorf("%w: shard %d, node %d", ErrNotCaughtUp, r.shard, c.NodeID)
	}
	// The outgoing voter has passed checkRemainingVoters when its replacement began, and no other change may precede its removal.
	endsReplacement := r.appliedMembership.Replacement.IsInProgress()
	if c.Kind != reconfig.Promote && !f.IsLearner {
		if err := r.checkRemainingVoters(next.Descriptor, f, c.Kind); err != nil && !endsReplacement {
			return err
		}
		switch err := recovery.CheckDeparture(next.Descriptor, r.hasEveryCommit); {
		case errors.Is(err, recovery.ErrVotersLag):
			return nil // They are caught up, so they have it within a round trip.
		case err != nil:
			return fmt.Errorf("%w: shard %d, node %d: %w", ErrNotCaughtUp, r.shard, c.NodeID, err)
		}
	}
	c.stage = stageProposed
	proposed := codec.Command{Kind: codec.CommandChangeMembers, Membership: next}
	if endsReplacement {
		return r.proposeCommand(proposed, codec.NewJointExit(proposed))
	}
	return r.proposeSingleChange(proposed, changeType, f.ID)
}

func (r *replica) isCurrent(f *follower) bool {
	return r.isCaughtUp(f) && r.host.peers.GetStatus(f.Replica).IsLive
}

func (r *replica) isPromotable(f *follower) bool {
	return r.isCurrent(f) && !r.isDamaged(f) && r.getMemberCondition(f.Replica).CanLead()
}

// checkRemainingVoters returns an error if next, which a change of the given kind leaves without the voter leaving, would depend on a faulty node.
func (r *replica) checkRemainingVoters(next keyspace.Descriptor, leaving *follower, kind reconfig.ChangeKind) error {
	// A voter that may return is worth more than one whose disk may accept no entry. A server
	// that is shutting down gains by a demotion, since it restarts without that voter (S15).
	isReliable := func(member keyspace.Replica) bool {
		condition := r.getMemberCondition(member)
		return (member.ID == r.id || r.isCurrent(r.findFollower(member.ID))) && !condition.HasDiskFault && (!condition.IsDraining || kind == reconfig.Demote)
	}
	isFaulty := func(member keyspace.Replica) bool { return !r.getMemberCondition(member).CanLead() }
	prefersFaultyVoter := kind != reconfig.Demote && isReliable(leaving.Replica) && slices.ContainsFunc(next.ListVoters(), isFaulty)
	if !r.isLost(leaving.Replica) && (prefersFaultyVoter || !next.HasQuorum(isReliable)) {
		return fmt.Errorf("%w: without node %d, shard %d would depend on a node that has a disk fault or is shutting down", ErrNotCaughtUp, leaving.NodeID, r.shard)
	}
	return nil
}

func (r *replica) getMemberCondition(member keyspace.Replica) peer.Condition {
	if member.ID == r.id {
		return r.host.getCondition()
	}
	return r.host.peers.GetStatus(member).Condition
}

func (r *replica) hasEveryCommit(member keyspace.Replica) bool {
	commitIndex := r.node.BasicStatus().GetCommit()
	if f := r.findFollower(member.ID); f != nil {
		return f.match >= commitIndex && !r.isLost(member)
	}
	return r.leadership.durableIndex >= commitIndex
}

func (r *replica) proposeSingleChange(c codec.Command, changeType raftpb.ConfChangeType, member keyspace.ReplicaID) error {
	return r.proposeCommand(c, codec.NewConfChange(c, changeType, member))
}

// proposeCommand takes the confChange that has c as its context.
func (r *replica) proposeCommand(c codec.Command, confChange raftpb.ConfChangeI) error {
	err := r.node.ProposeConfChange(confChange)
	if err != nil {
		// Raft has already counted the command as pending, and would turn the next one into an empty entry.
		r.stepDown("a command was dropped")
		return fmt.Errorf("%w: %w", ErrNotLeader, err)
	}
	l := r.leadership
	l.lastIndex++
	l.urgentIndex, r.logged = l.lastIndex, c.Membership.Descriptor
	return nil
}
