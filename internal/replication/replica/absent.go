package replica

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/codec"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// replyForAbsentReplica handles a message to a replica that has neither data nor a tombstone here.
func (h *Host) replyForAbsentReplica(e envelope) {
	switch e.kind {
	case kindRaft, kindRejoinRequest:
		h.send(e.getSender(), newMessage(kindMembershipRequest, e.reverse(), 0))
	case kindSplitChild:
		// The holder of the range may be any ancestor, whose floor says nothing about this split.
		handleBodyWithHistory(e, codec.ReadMembership, func(child membership, attached historyMetadata) {
			for _, r := range h.listReplicas() {
				if r.id == e.to && r.getPublishedState().heldRange.Overlaps(child.Range) {
					r.loop.Post(func() { r.createChildWithoutStore(child, attached, recovery.Rejoin{}) })
				}
			}
		})
	case kindMembership:
		handleBodyWithHistory(e, codec.ReadMembership, func(m membership, attached historyMetadata) {
			// A predecessor with a lower ID must remove itself first.
			if !h.postToReplica(m.ID, func(r *replica) { r.receiveMembership(e.getSender(), m, attached) }) && h.createReplica(m) == recovery.AbsenceLost {
				h.send(e.getSender(), appendHistoryMetadata(codec.AppendMembership(newMessage(kindGone, e.reverse(), 0), m), historyMetadata{}))
			}
		})
	}
}

// createReplica creates this node's member of m, if S14 allows that, and returns why it was absent.
func (h *Host) createReplica(m membership) recovery.Absence {
	member, isMember := m.FindMemberOnNode(h.config.NodeID)
	if !isMember {
		return recovery.AbsenceLost
	}
	h.mutex.Lock()
	absence := recovery.ClassifyAbsence(m, member.ID, h.process, h.listHeldRangesLocked())
	if h.replicas[m.ID] != nil {
		// A split has created it since the message arrived.
		absence = recovery.AbsenceBeforeSplit
	}
	if absence == recovery.AbsenceNamed && h.addWithoutStoreLocked(member.ID, codec.Registration{Membership: m}, recovery.Rejoin{Stage: recovery.StageRejoined}) {
		pathNamedReplica.Record()
	}
	h.mutex.Unlock()
	switch absence {
	case recovery.AbsenceInitial:
		h.Bootstrap(m.Descriptor, func(error) {}) // After a failure the peer repeats its message.
	case recovery.AbsenceLost:
		pathAbsentReplicaLost.Record()
	}
	return absence
}

// addWithoutStoreLocked adds a replica that its leader will send a snapshot, unless the node has or had it.
func (h *Host) addWithoutStoreLocked(id keyspace.ReplicaID, record codec.Registration, rejoin recovery.Rejoin) (isAdded bool) {
	shard := record.Membership.ID
	if h.isClosed || h.replicas[shard] != nil || id <= h.registry.GetTombstone(shard).ID {
		return false
	}
	r := h.addReplicaLocked(id, record)
	r.loop.Post(func() {
		r.register(rejoin)
		r.reopen()
	})
	return true
}

// listHeldRangesLocked returns the ranges from which the local replicas can still split off a child.
func (h *Host) listHeldRangesLocked() (ranges []recovery.HeldRange) {
	for _, r := range h.sortedReplicas {
		if state := r.getPublishedState(); state.phase < phaseRepaired {
			ranges = append(ranges, recovery.HeldRange{Range: state.heldRange, Replica: r.id})
		}
	}
	return ranges
}
