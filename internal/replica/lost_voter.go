package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/jorvik-market/jorvik/internal/keyspace"
)

// A group has two voters while a dead third one is demoted or rebuilt. If one of
// the two is then lost, Raft can never elect a leader. But every quorum included
// the survivor, so its log holds all that was committed, and it can take the two
// steps that the lost voter's vote and acknowledgement would have allowed:
// append a membership change in a new term, and commit it.

// findPartner returns the other voter if this replica is one of two.
func (r *replica) findPartner() (partner keyspace.Replica, isFound bool) {
	if !r.canCampaign() || r.membership.Epoch != r.appliedMembership.Epoch {
		return keyspace.Replica{}, false
	}
	return r.findOtherVoter(r.appliedMembership.Descriptor)
}

// findAwaitedPartner returns the voter, if any, without which the group cannot commit. A leader
// that is demoting the third voter already depends on it, because of isWithheld.
func (r *replica) findAwaitedPartner() (partner keyspace.Replica) {
	switch l := r.leadership; {
	case r.leaderID == 0:
		partner, _ = r.findPartner()
	case l != nil && l.proposed.Epoch > r.appliedMembership.Epoch:
		partner, _ = r.findOtherVoter(l.proposed)
	}
	return partner
}

func (r *replica) findOtherVoter(descriptor keyspace.Descriptor) (other keyspace.Replica, isFound bool) {
	voters := descriptor.ListVoters()
	index := slices.IndexFunc(voters, func(voter keyspace.Replica) bool { return voter.ID == r.id })
	if len(voters) != 2 || index < 0 {
		return keyspace.Replica{}, false
	}
	return voters[1-index], true
}

// replaceLostPartner takes one step at each election timeout, and reports whether it applies.
func (r *replica) replaceLostPartner() bool {
	partner, isFound := r.findPartner()
	if !isFound || !r.isLost(partner) {
		return false
	}
	if r.pendingWriteCount > 0 || r.applied.Index < r.commitIndex {
		return true
	}
	pending, err := r.log.listMemberships(r.applied.Index)
	switch {
	case err != nil:
		r.handleStoreFailure(err)
	case len(pending) == 0:
		r.appendReplacement(partner)
	case slices.ContainsFunc(pending[0].Descriptor.ListVoters(), func(voter keyspace.Replica) bool { return voter.ID == r.id }):
		// The entries after a promotion belong to three voters, and may have been replaced.
		r.commitKnownEntry(pending[0].Entry)
	}
	return true
}

// appendReplacement promotes a learner, with which the survivor is a majority
// again. Only if there is none does it remove partner and continue alone.
func (r *replica) appendReplacement(partner keyspace.Replica) {
	pathLostPartnerReplaced.Record()
	r.logger.Warn("the only other voter is lost; changing the membership without it", "address", partner.Address)
	next := r.copyMembership()
	changeType, changedID := raftpb.ConfChangeRemoveNode, partner.ID
	if index := slices.IndexFunc(next.Replicas, func(member keyspace.Replica) bool { return member.IsLearner && !r.isLost(member) }); index >= 0 {
		next.Replicas[index].IsLearner = false
		changeType, changedID = raftpb.ConfChangeAddNode, next.Replicas[index].ID
	} else {
		next.Replicas = slices.DeleteFunc(next.Replicas, func(member keyspace.Replica) bool { return member == partner })
	}
	// A message without required fields always marshals.
	data, _ := proto.Marshal(newConfChange(command{kind: commandChangeMembers, membership: next}, changeType, changedID))
	last, term := r.log.getLastEntry(), r.term+1
	r.step(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), Term: &term, Index: &last.Index, LogTerm: &last.Term,
		Entries: []*raftpb.Entry{{Type: raftpb.EntryConfChange.Enum(), Term: &term, Index: new(last.Index + 1), Data: data}},
	})
}
