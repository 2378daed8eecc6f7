package replica

import (
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/network/transport"
)

// peerExpiryTicks is how long the session of a node that shares no group is kept.
const peerExpiryTicks = 300

// peer is the session with the process at one address.
//
// Incarnations are random, since an old disk cannot count restarts. A process
// therefore proves that it is the newest by echoing token, which is replaced
// whenever the session moves: its predecessor died before that token existed. One that
// returns from a machine image is refused until it rejoins (S29).
type peer struct {
	record *processRecord
	// node and incarnation are zero until the first proof.
	node        keyspace.NodeID
	incarnation incarnation
	token       uint64
	// peerToken is the peer's own challenge, to be echoed.
	peerToken uint64
	condition nodeCondition
	// isSuspected holds from a broken connection until the next proof, so that
	// messages still in flight from a dead process do not revive it.
	isSuspected bool
	// wasSilent is the result of the last tick.
	wasSilent bool
	// lastUseTick is the last tick at which a replica needed the session.
	lastUseTick     int64
	creationTick    int64
	nextContactTime time.Duration
	lastHeardTick   atomic.Int64
}

// peerStatus is what this node knows of the node of one member.
type peerStatus struct {
	incarnation incarnation
	condition   nodeCondition
	// isSilent reports a heartbeat timeout; isLive also excludes a broken connection.
	isSilent, isLive bool
	// silentTicks counts the ticks in which this process has expected a heartbeat and had none.
	silentTicks int64
	// isReplaced reports a new identity at the member's address (S14).
	isReplaced bool
}

func (s peerStatus) canLead() bool { return s.isLive && s.condition.canLead() }

func (h *Host) getPeerStatus(member keyspace.Replica) peerStatus {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	status, p := peerStatus{isSilent: true}, h.peers[member.Address]
	if p != nil {
		status.silentTicks = h.tickCount.Load() - max(p.lastHeardTick.Load(), p.creationTick)
	}
	switch {
	case p == nil || p.incarnation == 0:
	case p.node != member.NodeID:
		status.isReplaced = true
	default:
		status.incarnation, status.condition = p.incarnation, p.condition
		status.isSilent = h.hasTimedOut(p.lastHeardTick.Load())
		status.isLive = !status.isSilent && !p.isSuspected
	}
	return status
}

func (h *Host) getPeerLocked(address keyspace.Address) *peer {
	p := h.peers[address]
	if p == nil {
		p = &peer{record: h.getProcessRecordLocked(address), token: h.drawToken(), wasSilent: true, creationTick: h.tickCount.Load()}
		p.lastHeardTick.Store(math.MinInt32)
		h.peers[address] = p
	}
	p.lastUseTick = h.tickCount.Load()
	return p
}

func (h *Host) drawToken() uint64 { return h.config.Runtime.Uint64() | 1 }

// send sends a message built by newMessage to the current process of member's
// node, or of any node at its address if NodeID is zero. Without a session it
// drops the message and starts one. It does the same after a broken connection, until
// a heartbeat has shown whether this process has been set back (S29).
func (h *Host) send(member keyspace.Replica, message []byte) {
	header := sessionHeader{fromNode: h.config.NodeID, fromIncarnation: h.incarnation}
	h.mutex.RLock()
	if p := h.peers[member.Address]; p != nil && (p.node == member.NodeID || member.NodeID == 0) && !p.isSuspected && h.unstoppedCount.Load() == 0 {
		header.toIncarnation = p.incarnation
	}
	h.mutex.RUnlock()
	if header.toIncarnation == 0 {
		h.contactPeer(member.Address)
		return
	}
	header.writeTo(message)
	h.config.Network.Send(member.Address, messageKind(message[sessionHeaderSize]).getChannel(), message)
}

// contactPeer sends a heartbeat outside the schedule, at most once per retry interval.
func (h *Host) contactPeer(address keyspace.Address) {
	now := h.config.Runtime.Now()
	var message []byte
	h.mutex.Lock()
	if p := h.getPeerLocked(address); now >= p.nextContactTime {
		p.nextContactTime = now + h.config.getRetryInterval()
		message = h.encodeHeartbeatLocked(p, heartbeat{requestsReply: true})
	}
	h.mutex.Unlock()
	h.sendHeartbeat(address, message)
}

func (h *Host) encodeHeartbeatLocked(p *peer, beat heartbeat) []byte {
	beat.token, beat.echo, beat.condition = p.token, p.peerToken, h.getCondition()
	return h.addressHeartbeatLocked(p, p.record.current, beat)
}

func (h *Host) addressHeartbeatLocked(p *peer, recipient heardProcess, beat heartbeat) []byte {
	beat.continuity = h.newContinuity(p.record, recipient)
	message := appendHeartbeat(newMessage(kindHeartbeat, route{}, 16*len(beat.claims)), beat)
	sessionHeader{h.config.NodeID, h.incarnation, recipient.incarnation}.writeTo(message)
	return message
}

func (h *Host) sendHeartbeat(address keyspace.Address, message []byte) {
	if message != nil {
		h.config.Network.Send(address, transport.ChannelReplicaControl, message)
	}
}

// sendHeartbeats sends one message to each node that shares a group with this one.
func (h *Host) sendHeartbeats() {
	claims := map[keyspace.Address][]leaderClaim{}
	h.mutex.Lock()
	for _, r := range h.sortedReplicas {
		r.collectClaims(claims)
	}
	addresses := slices.Sorted(maps.Keys(claims))
	messages := make([][]byte, len(addresses))
	for i, address := range addresses {
		p := h.getPeerLocked(address)
		// A node that does not count this one as a peer sends heartbeats only on request.
		isOverdue := h.tickCount.Load()-p.lastHeardTick.Load() > 2
		messages[i] = h.encodeHeartbeatLocked(p, heartbeat{requestsReply: isOverdue, claims: claims[address]})
	}
	h.mutex.Unlock()
	for i, address := range addresses {
		h.sendHeartbeat(address, messages[i])
	}
}

// acceptHeartbeat updates the session, and returns the reply if one is due.
func (h *Host) acceptHeartbeat(e envelope, beat heartbeat) (reply []byte) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	p := h.getPeerLocked(e.address)
	if refused, isRefused := p.record.findRefusal(e.fromIncarnation, beat.continuity); isRefused {
		// The reply has no token, and gets none in return.
		if h.checkContinuityLocked(p.record, e, beat.continuity, false); beat.token == 0 {
			return nil
		}
		return h.addressHeartbeatLocked(p, refused, heartbeat{condition: h.getCondition()})
	}
	needsReply := beat.requestsReply || beat.token != p.peerToken || e.fromIncarnation != p.incarnation
	p.peerToken = beat.token
	isProof := beat.echo == p.token
	h.checkContinuityLocked(p.record, e, beat.continuity, isProof)
	if isProof && e.fromIncarnation != p.incarnation {
		p.node, p.incarnation, p.token = e.fromNode, e.fromIncarnation, h.drawToken()
		h.notifyReplicasLocked(func(r *replica) { r.handleNewProcess(e.address) })
	}
	if e.fromIncarnation == p.incarnation {
		hasChanged := p.wasSilent || p.condition != beat.condition || isProof && p.isSuspected
		p.lastHeardTick.Store(h.tickCount.Load())
		p.wasSilent, p.condition = false, beat.condition
		if isProof {
			p.isSuspected = false
		}
		if hasChanged {
			h.notifyReplicasLocked((*replica).checkLiveness)
		}
	}
	if !needsReply {
		return nil
	}
	return h.encodeHeartbeatLocked(p, heartbeat{})
}

func (h *Host) handleDisconnect(address keyspace.Address) {
	h.mutex.Lock()
	p := h.peers[address]
	isNew := p != nil && !p.isSuspected && !h.isClosed
	if isNew {
		p.isSuspected, p.token = true, h.drawToken()
		h.notifyReplicasLocked((*replica).checkLiveness)
	}
	h.mutex.Unlock()
	if isNew {
		h.loop.Post(func() { h.contactPeer(address) })
	}
}

// detectFailures wakes the replicas if a peer or a leader has become silent.
func (h *Host) detectFailures() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	hasChanged := false
	for address, p := range h.peers {
		isSilent := h.hasTimedOut(p.lastHeardTick.Load())
		hasChanged = hasChanged || isSilent != p.wasSilent
		p.wasSilent = isSilent
		if h.tickCount.Load()-p.lastUseTick > peerExpiryTicks {
			delete(h.peers, address)
		}
	}
	for _, r := range h.sortedReplicas {
		state := r.getPublishedState()
		isFollowing := state.leader.ID != 0 && state.leader.ID != r.id
		if hasChanged || isFollowing && h.hasTimedOut(r.leaderContactTick.Load()) {
			r.loop.Post(r.checkLiveness)
		}
	}
}
