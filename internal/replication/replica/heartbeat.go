package replica

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/codec"
	"github.com/jorvik-market/jorvik/internal/replication/peer"
)

// newSessions connects the sessions' events to the replicas.
func (h *Host) newSessions() *peer.Sessions {
	return peer.NewSessions(peer.Config{
		Runtime: h.config.Runtime, Network: h.config.Network, Logger: h.config.Logger, Clock: h.clock,
		NodeID: h.config.NodeID, Process: h.process, ContactInterval: h.config.getRetryInterval(),
		GetCondition: h.getCondition, GetFitness: h.config.GetFitness,
		OnNewProcess: func(address keyspace.Address) {
			h.notifyReplicas(func(r *replica) { r.handleNewProcess(address) })
		},
		OnStatusChange: func() { h.notifyReplicas((*replica).checkLiveness) },
		OnResume:       h.restartRejoins,
	})
}

// send sends a message whose first part starts with an envelope. peer.Sessions.Send says when it is dropped.
func (h *Host) send(member keyspace.Replica, parts ...[]byte) {
	h.peers.Send(member, messageKind(parts[0][peer.HeaderSize]).getChannel(), parts...)
}

// sendHeartbeats sends one message to each node that shares a group with this one.
func (h *Host) sendHeartbeats() {
	claims := map[keyspace.Address][]byte{}
	h.mutex.RLock()
	for _, r := range h.sortedReplicas {
		r.collectClaims(claims)
	}
	h.mutex.RUnlock()
	h.peers.SendHeartbeats(claims)
}

func (h *Host) receiveHeartbeat(e envelope) {
	payload, err := h.peers.ReceiveHeartbeat(e.address, e.Header, e.body)
	claims, claimsErr := codec.Decode(payload, readClaims)
	if err != nil || claimsErr != nil {
		malformedMessages.Inc()
		return
	}
	for _, claim := range claims {
		e.kind, e.route, e.body = kindRaft, claim.route, nil
		h.dispatchMessage(e, func(r *replica) { r.acceptClaim(e.getSender(), claim) })
	}
}

// acceptClaim runs outside the replica's loop, and wakes it only if claim has news.
func (r *replica) acceptClaim(leader keyspace.Replica, claim leaderClaim) {
	state := r.getPublishedState()
	if state.leader.ID == leader.ID && state.term == claim.term {
		r.leaderContactTick.Store(r.host.clock.GetTick())
		r.retainedIndex.Store(claim.retainedIndex)
		if claim.commitIndex <= state.commitIndex {
			return
		}
	}
	r.loop.Post(func() { r.receiveRaftMessage(leader, newClaimHeartbeat(claim)) })
}

func (h *Host) handleDisconnect(address keyspace.Address) {
	if h.peers.HandleDisconnect(address) {
		h.loop.Post(func() { h.peers.Contact(address) })
	}
}

// detectFailures wakes the replicas if a peer or a leader has become silent.
func (h *Host) detectFailures() {
	hasChanged := h.peers.DetectFailures()
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	for _, r := range h.sortedReplicas {
		state := r.getPublishedState()
		isFollowing := state.leader.ID != 0 && state.leader.ID != r.id
		if hasChanged || isFollowing && h.clock.HasTimedOut(r.leaderContactTick.Load()) {
			r.loop.Post(r.checkLiveness)
		}
	}
}

// restartRejoins makes every replica run S15 again, because this process may come from a machine image (S29).
// That precedes every later message to a replica, and none is sent until all have left Raft.
func (h *Host) restartRejoins() {
	pathImageResumed.Record()
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	for _, r := range h.sortedReplicas {
		resumeSends := h.peers.SuspendSends()
		r.loop.Post(func() {
			r.rejoin.recordRequest = nil
			r.restartRejoin()
			resumeSends()
		})
	}
}
