package replica

import (
	"maps"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/codec"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// sendMembership lets member's node create it, or delete it if it was removed.
func (r *replica) sendMembership(member keyspace.Replica) {
	r.host.send(member, appendHistoryMetadata(codec.AppendMembership(r.newMessage(kindMembership, member.ID, 0), r.membership), r.getHistoryMetadata()))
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
	report := recovery.MembershipReport{
		Sender: sender, Membership: m, HistoryMetadata: e, IsCurrent: e.IsConfirmed || m.NamedProcess == r.host.process,
		IsRemoval: m.Epoch >= r.membership.Epoch && r.isRemovedBy(m),
	}
	if !r.admitReport(report) {
		return false
	}
	r.histories.AcceptReport(report)
	isNewer := m.Epoch > r.membership.Epoch
	if r.histories.IsUnverifiedRemoval(report) {
		r.exclude(m)
	} else {
		r.observeMembership(m)
	}
	hasLearners := len(m.Replicas) > len(m.ListVoters())
	if isNewer && !report.IsCurrent && r.node != nil && hasLearners && recovery.NeedsLearners(r.id, r.summarizeLog(), m) {
		r.restartRejoin()
	}
	return true
}

// admitReport carries out the tracker's decisions on report, and reports whether the replica may take its membership.
func (r *replica) admitReport(report recovery.MembershipReport) bool {
	if r.histories.FindDivergence(report.Sender.Address) != nil {
		// The report may end that divergence, which the flush publishes.
		defer r.scheduleFlush()
	}
	if relation := r.histories.ClassifyReport(report); relation != recovery.RelationConsistent {
		if relation == recovery.RelationDiverged {
			r.recordDivergence(report)
		}
		return false
	}
	hasConflict, mustDrop := r.histories.RejectConflictingReport(report.HistoryMetadata)
	if mustDrop {
		r.dropReportedMembership("its source has another history of some shard, or no confirming peer")
	}
	if !report.IsCurrent && (r.deferToLeader(report) || hasConflict || r.histories.NeedsDirectReport(report) || r.awaitsOtherShards(report)) {
		if report.IsRelayed {
			r.requestDirectReport(report.Membership)
		}
		return false
	}
	isAccepted, mustDrop := r.histories.CompareWithRelayed(report)
	if mustDrop {
		r.dropReportedMembership("the shard's leader, or a committed entry of this log, contradicts it")
	}
	return isAccepted
}

// deferToLeader reports whether a peer without a leader claims commits that this replica's leader has not
// sent. Either that leader sends them or fails soon, or they come from a copy of an idle group's disks.
// The leader then commits an entry, which the copy's history lacks.
func (r *replica) deferToLeader(report recovery.MembershipReport) bool {
	leader, hasLeader := r.findContact(r.leaderID)
	reportedCommit := report.GetHistoryOf(report.Membership).GetLast()
	if !hasLeader || leader.Address == report.Sender.Address || r.summarizeLog().Contains(reportedCommit) {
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
	if r.membership = r.registration.Membership; r.isInitialized() {
		r.membership = r.appliedMembership
	}
	r.histories.DropReportedHistory()
	r.rejoin.MissingCommit = entryID{}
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
	if r.node != nil && committed.Index > r.commitIndex && r.log.HasEntry(committed) && r.node.commitWithoutLeader(committed.Index) {
		pathCommitFromMembership.Record()
	}
}
