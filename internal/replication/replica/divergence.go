package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// divergence is a peer whose history is not this replica's (S28). Neither can tell which of the
// two is the cluster's, so each keeps its files and takes nothing from the other.
type divergence struct {
	peer           keyspace.Replica
	lastReportTick int64
	// isBlocking keeps this replica from leading, because the peer's epoch is no lower than its own (R4).
	isBlocking bool
	// isPermanent outlasts the peer: its history has a leader, has removed this replica, and may be the cluster's.
	isPermanent bool
	// mayBeCopy reports that the peer's history has left this replica's by a cold start.
	mayBeCopy bool
	// isGivenUp reports that the peer's history has left this replica's by an accepted loss, which casts no doubt on this disk.
	isGivenUp bool
}

// compareHistory returns how the history that has committed m relates to this replica's.
func (r *replica) compareHistory(m membership, e historyMetadata) recovery.Relation {
	own := r.getHistory()
	if r.reportedCommit.Index > r.getCommitIndex() && r.log.hasEntry(r.reportedCommit) {
		own = r.getHistoryThrough(r.reportedCommit.Index)
	}
	// Histories from before cluster version 3 may share their terms, and differ only in their memberships.
	applied := r.appliedMembership
	isProposal := m.Entry.Index > r.log.getTruncatedIndex() && r.log.hasEntry(m.Entry) && !slices.Contains(r.log.ListConfChanges(m.Entry.Index-1), m.Entry.Index)
	isContradicted := isProposal || m.Epoch > applied.Epoch && m.Entry.Index <= r.applied.Index ||
		m.Epoch == applied.Epoch && (m.Entry != applied.Entry || !slices.Equal(m.Replicas, applied.Replicas))
	if m.Entry.Index > 0 && (isContradicted || own.Excludes(m.Entry)) {
		return recovery.RelationDiverged
	}
	relation := own.Compare(e.getHistoryOf(m))
	// An earlier report has shown that m follows own, so every history with the entry of m continues own, however it is trimmed.
	followsOwn := m.Entry == r.membership.Entry && m.Entry.Index > own.GetLast().Index &&
		r.reportedHistory.Contains(m.Entry) && own.Compare(r.reportedHistory) == recovery.RelationConsistent
	if relation == recovery.RelationUnknown && followsOwn {
		return recovery.RelationConsistent
	}
	return relation
}

// contradictsCommit reports an append whose previous entry differs from one that this replica has committed.
func (r *replica) contradictsCommit(message *raftpb.Message) bool {
	if message.GetLogTerm() == 0 || message.GetIndex() > r.commitIndex {
		return false
	}
	previous := entryID{Index: message.GetIndex(), Term: message.GetLogTerm()}
	return !r.log.hasEntry(previous) && r.getHistory().Excludes(previous)
}

// awaitsOtherShards reports whether this replica and a peer without a leader end in different terms, while their
// servers may differ in another shard's history. A copy's commits look like later ones in a shard that has been idle.
func (r *replica) awaitsOtherShards(peer keyspace.Replica, history recovery.History) bool {
	ownLast, peerLast := r.getHistory().GetLast(), history.GetLast()
	return ownLast.Index > 0 && peerLast.Index > 0 && ownLast.Term != peerLast.Term && r.hasOtherReplica(func(state publishedState) bool {
		return state.isOpening || slices.Contains(state.unverifiedPeers, peer.Address)
	})
}

// listUnverifiedPeers returns the servers that have another history, or that S15 has yet to hear from.
func (r *replica) listUnverifiedPeers() (addresses []keyspace.Address) {
	for _, d := range r.divergences {
		addresses = append(addresses, d.peer.Address)
	}
	if r.rejoin.Stage == recovery.StageWaiting && r.phase == phaseLoaded {
		for _, voter := range r.membership.ListVoters() {
			if !r.heardPeers[voter.Address] {
				addresses = append(addresses, voter.Address)
			}
		}
	}
	return addresses
}

func (r *replica) findDivergence(address keyspace.Address) *divergence {
	if index := slices.IndexFunc(r.divergences, func(d *divergence) bool { return d.peer.Address == address }); index >= 0 {
		return r.divergences[index]
	}
	return nil
}

func (r *replica) recordDivergence(peer keyspace.Replica, m membership, e historyMetadata) {
	delete(r.consistentPeers, peer.Address)
	d := r.findDivergence(peer.Address)
	if d == nil {
		pathDivergence.Record()
		r.logger.Error("a peer has another history of the shard; keeping every file, and taking nothing from it",
			"peer", peer.Address, "peer_epoch", m.Epoch, "epoch", r.membership.Epoch, "remedy", recovery.GetRemedy(recovery.ErrDiverged))
		d = &divergence{peer: peer}
		r.divergences = append(r.divergences, d)
		r.loop.After(r.config.HeartbeatInterval, func() { r.superviseDivergence(d) })
		// At one epoch, a peer that runs has had this replica's response in S15, and that disk had no such commits.
		if m.Epoch != r.membership.Epoch || r.node != nil {
			r.sendMembership(peer)
		}
		r.shareHistory()
	}
	d.lastReportTick, d.isBlocking = r.host.clock.GetTick(), m.Epoch >= r.membership.Epoch
	own := r.getHistory()
	d.isGivenUp = own.WasGivenUpBy(e.history)
	if e.isConfirmed && m.HasRemoved(r.id) {
		d.mayBeCopy = e.history.MayBeCopyOf(own)
		d.isPermanent = d.isPermanent || !d.mayBeCopy || own.MayBeCopyOf(e.history)
	}
	d.isPermanent = d.isPermanent && d.isBlocking
	r.scheduleFlush()
}

// superviseDivergence asks the peer again, and forgets one that no longer reports another history.
func (r *replica) superviseDivergence(d *divergence) {
	switch {
	case r.phase >= phaseRemoved || d.isPermanent && !d.mayBeCopy:
	case r.host.clock.HasTimedOut(d.lastReportTick) && (!d.isPermanent || r.host.peers.GetStatus(d.peer).IsReplaced):
		// If either history may be the copy, only a new directory at the peer's address shows that an operator has chosen.
		r.forgetDivergence(d)
	case slices.Contains(r.divergences, d):
		// A running replica forgets a lower epoch, whose tombstone would otherwise shut out a later replica on that server.
		if r.isBlockedBy(d) {
			r.sendRejoinRequests([]keyspace.Replica{d.peer})
			r.shareHistory()
		}
		r.loop.After(r.config.HeartbeatInterval, func() { r.superviseDivergence(d) })
	}
}

// shareHistory tells the other members of this replica's commits. A leader that a divergence
// has deposed may be the only one to know that the entry which shows it has committed.
func (r *replica) shareHistory() {
	for _, member := range r.membership.Replicas {
		if r.node != nil && member.ID != r.id && r.findDivergence(member.Address) == nil {
			r.sendMembership(member)
		}
	}
}

func (r *replica) forgetDivergence(d *divergence) {
	r.divergences = slices.DeleteFunc(r.divergences, func(other *divergence) bool { return other == d })
	r.scheduleFlush()
}

// isBlockedBy is true at any epoch for a replica that has yet to rejoin.
func (r *replica) isBlockedBy(d *divergence) bool { return d.isBlocking || r.node == nil }

// checkDivergences returns an error that wraps recovery.ErrDiverged if a peer keeps this replica from leading.
func (r *replica) checkDivergences() error {
	var addresses []keyspace.Address
	for _, d := range r.divergences {
		if r.isBlockedBy(d) {
			addresses = append(addresses, d.peer.Address)
		}
	}
	if len(addresses) == 0 {
		return r.checkConfirmingPeer()
	}
	return fmt.Errorf("%w: the commits at %v do not continue those at %s", recovery.ErrDiverged, addresses, r.config.Network.LocalAddress())
}
