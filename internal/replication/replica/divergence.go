package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// contradictsCommit reports an append whose previous entry differs from one that this replica has committed.
func (r *replica) contradictsCommit(message *raftpb.Message) bool {
	if message.GetLogTerm() == 0 || message.GetIndex() > r.commitIndex {
		return false
	}
	previous := entryID{Index: message.GetIndex(), Term: message.GetLogTerm()}
	return !r.log.HasEntry(previous) && r.getHistory().Excludes(previous)
}

// recordDivergence takes in the report of a peer with another history, and starts to supervise one that is new.
func (r *replica) recordDivergence(report recovery.MembershipReport) {
	defer r.scheduleFlush()
	d, isNew := r.histories.RecordDivergence(report, r.host.clock.GetTick())
	if !isNew {
		return
	}
	pathDivergence.Record()
	r.logger.Error("a peer has another history of the shard; keeping every file, and taking nothing from it",
		"peer", d.Peer.Address, "peer_epoch", report.Membership.Epoch, "epoch", r.membership.Epoch,
		"remedy", recovery.GetRemedy(recovery.ErrDiverged))
	r.loop.After(r.config.HeartbeatInterval, func() { r.superviseDivergence(d) })
	// At one epoch, a peer that runs has had this replica's response in S15, and that disk had no such commits.
	if report.Membership.Epoch != r.membership.Epoch || r.node != nil {
		r.sendMembership(d.Peer)
	}
	r.shareHistory()
}

// superviseDivergence asks the peer again, and forgets one that no longer reports another history.
func (r *replica) superviseDivergence(d *recovery.Divergence) {
	switch {
	case r.phase >= phaseRemoved || d.IsFinal():
	case r.histories.HasExpired(d, r.host.peers.GetStatus(d.Peer).IsReplaced):
		r.histories.ForgetDivergence(d)
		r.scheduleFlush()
	case r.histories.FindDivergence(d.Peer.Address) == d:
		// A running replica forgets a lower epoch, whose tombstone would otherwise shut out a later replica on that server.
		if r.histories.IsBlockedBy(d) {
			r.sendRejoinRequests([]keyspace.Replica{d.Peer})
			r.shareHistory()
		}
		r.loop.After(r.config.HeartbeatInterval, func() { r.superviseDivergence(d) })
	}
}

// shareHistory tells the other members of this replica's commits. A leader that a divergence
// has deposed may be the only one to know that the entry which shows it has committed.
func (r *replica) shareHistory() {
	for _, member := range r.membership.Replicas {
		if r.node != nil && member.ID != r.id && r.histories.FindDivergence(member.Address) == nil {
			r.sendMembership(member)
		}
	}
}
