package replica

import (
	"maps"

	"github.com/jorvik-market/jorvik/internal/keyspace"
)

// sendMembership lets member's node create it, or delete it if it was removed.
func (r *replica) sendMembership(member keyspace.Replica) {
	r.host.send(member, appendMembership(r.newMessage(kindMembership, member.ID, 0), r.membership))
}

// receiveGone handles the reply of a replica that is lost or was removed.
func (r *replica) receiveGone(from keyspace.ReplicaID, m membership) {
	r.goneReplicas[from] = true
	r.observeMembership(m)
}

// observeMembership switches to m if it is newer (S15).
func (r *replica) observeMembership(m membership) {
	if r.phase >= phaseRemoved || m.Epoch < r.membership.Epoch || m.ID != r.shard {
		return
	}
	if m.Epoch > r.membership.Epoch {
		r.switchMembership(m)
	}
	if m.HasRemoved(r.id) {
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
