package replica

import (
	"maps"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// sendMembership lets member's node create it, or delete it if it was removed.
func (r *replica) sendMembership(member keyspace.Replica) {
	r.host.send(member, appendHistoryMetadata(appendMembership(r.newMessage(kindMembership, member.ID, 0), r.membership), r.getHistoryMetadata()))
}

func (r *replica) requestMembership(members ...keyspace.Replica) {
	for _, member := range members {
		if member.NodeID != r.config.NodeID {
			r.host.send(member, r.newMessage(kindMembershipRequest, member.ID, 0))
		}
	}
}

// receiveGone handles the reply of a replica that is lost or was removed.
func (r *replica) receiveGone(sender keyspace.Replica, m membership, e historyMetadata) {
	r.goneReplicas[sender.ID] = true
	r.receiveMembership(sender, m, e)
}

// receiveMembership is observeMembership for a peer's message. It reports whether m belongs to this
// replica's history; otherwise nothing in that message counts (S28).
func (r *replica) receiveMembership(sender keyspace.Replica, m membership, e historyMetadata) (isAccepted bool) {
	if r.processReady(); r.phase >= phaseRemoved || m.ID != r.shard {
		return false
	}
	isCurrent := e.isConfirmed || m.NamedProcess == r.host.process
	isRemoval := m.Epoch >= r.membership.Epoch && r.isRemovedBy(m)
	switch relation := r.compareHistory(m, e); {
	case relation == recovery.RelationConsistent:
	case isRemoval && isCurrent && r.isCorrupt():
		// An operator has accepted the loss of this log's commits. The removal keeps its files.
	case relation == recovery.RelationDiverged && !e.isRelayed || e.isConfirmed && m.Epoch > r.membership.Epoch:
		r.recordDivergence(sender, m, e)
		return false
	default:
		return false
	}
	if d := r.findDivergence(sender.Address); d != nil && e.history.GetLast().Index > 0 {
		r.forgetDivergence(d)
	}
	// Two replicas would otherwise pass a stopped copy's removal to each other across their restarts.
	isRelayedRemoval := isRemoval && e.isRelayed && !r.isCorrupt() && !r.log.hasEntry(m.Entry)
	hasConflict := r.rejectConflictingReport(e)
	if !isCurrent && (r.deferToLeader(sender, m, e) || hasConflict || isRelayedRemoval || r.isRelayedMembership(m, e) || r.awaitsOtherShards(sender, e.getHistoryOf(m))) {
		if e.isRelayed {
			r.requestDirectReport(m)
		}
		return false
	}
	isInOwnLog := !e.isRelayed && e.history.GetLast().Index > 0 && r.log.hasEntry(e.history.GetLast())
	if heard := r.getHistoryMetadata(); heard.isRelayed && heard.getHistoryOf(r.membership).Compare(e.history) == recovery.RelationDiverged {
		if !isCurrent && (!isInOwnLog || isRemoval || r.isCorrupt()) {
			return false
		}
		if !isRemoval {
			r.dropReportedMembership("the shard's leader, or a committed entry of this log, contradicts it")
		}
	}
	if r.consistentPeers[sender.Address] = true; isInOwnLog && e.history.GetLast().Index > r.reportedCommit.Index {
		r.reportedCommit = e.history.GetLast()
	}
	if m.Epoch > r.membership.Epoch || m.Epoch == r.membership.Epoch && !r.reportedHistory.Contains(m.Entry) {
		r.reportedHistory = e.history
	}
	r.reportedColdStartTerm = max(r.reportedColdStartTerm, e.history.FindColdStartTerm(m))
	isNewer := m.Epoch > r.membership.Epoch
	if isRemoval && !isCurrent && !r.isCorrupt() && !r.log.hasEntry(m.Entry) {
		r.exclude(m)
	} else {
		r.observeMembership(m)
	}
	if isNewer && !isCurrent && r.node != nil && len(m.Replicas) > len(m.ListVoters()) && recovery.NeedsLearners(r.id, r.summarizeLog(), m) {
		r.restartRejoin()
	}
	return true
}

// deferToLeader reports whether a peer without a leader claims commits that this replica's leader has not
// sent. Either that leader sends them or fails soon, or they come from a copy of an idle group's disks.
// The leader then commits an entry, which the copy's history lacks.
func (r *replica) deferToLeader(sender keyspace.Replica, m membership, e historyMetadata) bool {
	leader, hasLeader := r.findContact(r.leaderID)
	if !hasLeader || leader.Address == sender.Address || r.summarizeLog().Contains(e.getHistoryOf(m).GetLast()) {
		return false
	}
	pathReportDeferred.Record()
	switch l := r.leadership; {
	case l == nil:
		r.requestMembership(leader)
	case l.lastIndex == r.commitIndex:
		r.machineGroup.Propose(nil)
	}
	return true
}

// dropReportedMembership returns to the membership on the disk, as a restart would. What a peer has
// reported since belongs to another history, or may.
func (r *replica) dropReportedMembership(reason string) {
	// Peers with and without a conflict may report the same membership in turn.
	if r.droppedEpoch != r.membership.Epoch {
		r.droppedEpoch = r.membership.Epoch
		r.logger.Warn("dropping a reported membership", "reason", reason, "epoch", r.membership.Epoch)
	}
	if r.membership = r.registration.membership; r.isInitialized() {
		r.membership = r.appliedMembership
	}
	r.reportedHistory, r.reportedColdStartTerm, r.rejoin.MissingCommit = recovery.History{}, 0, entryID{}
	if r.phase == phaseExcluded {
		r.resume()
	}
	r.restartRejoin()
}

// observeMembership switches to m if it is newer (S15). m must belong to this replica's history.
func (r *replica) observeMembership(m membership) {
	if r.phase >= phaseRemoved || m.Epoch < r.membership.Epoch || m.ID != r.shard {
		return
	}
	if m.Epoch > r.membership.Epoch {
		r.switchMembership(m)
	}
	if r.isRemovedBy(m) {
		r.remove()
		return
	}
	if r.phase == phaseLoaded && m.Entry.Index > r.applied.Index {
		r.rejoin.ObserveCommit(m.Entry, r.summarizeLog())
	}
	r.commitKnownEntry(m.Entry)
}

func (r *replica) switchMembership(m membership) {
	if r.needsRejoinResponses() && m.Epoch > r.appliedMembership.Epoch {
		pathNewerMembership.Record()
	}
	if r.membership = m; r.phase == phaseStopped {
		r.resume()
	}
	maps.DeleteFunc(r.contacts, func(id keyspace.ReplicaID, _ keyspace.Replica) bool { return id < m.NextReplicaID })
	maps.DeleteFunc(r.goneReplicas, func(id keyspace.ReplicaID, _ bool) bool { return m.HasRemoved(id) })
	// A leader commits its own removal if its predecessor proposed it.
	if r.leaderID != 0 && m.HasRemoved(r.leaderID) {
		r.loop.Post(r.checkLiveness)
	}
}

// commitKnownEntry advances the commit index without a leader. A removed voter
// deletes itself at once; if the leader then fails, the others may need this to
// learn that they no longer depend on that vote.
func (r *replica) commitKnownEntry(committed entryID) {
	if r.node != nil && committed.Index > r.commitIndex && r.log.hasEntry(committed) && r.node.commitWithoutLeader(committed.Index) {
		pathCommitFromMembership.Record()
	}
}
