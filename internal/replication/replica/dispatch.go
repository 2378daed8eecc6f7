package replica

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/replication/codec"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/replication/registry"
	"github.com/jorvik-market/jorvik/internal/replication/snapshot"
)

// receiveMessage is the network handler of all three channels.
func (h *Host) receiveMessage(from keyspace.Address, message []byte) {
	e, err := codec.Decode(message, readEnvelope)
	e.address = from
	switch {
	case err != nil || e.FromProcess == 0:
		malformedMessages.Inc()
	case e.kind == kindHeartbeat:
		h.receiveHeartbeat(e)
	default:
		if e.kind == kindRaft {
			h.peerWatch.messageCount.Add(1)
		}
		h.dispatchMessage(e, func(r *replica) { r.loop.Post(func() { r.receiveMessage(e) }) })
	}
}

// dispatchMessage calls deliver if e belongs to the current session and its replica exists.
func (h *Host) dispatchMessage(e envelope, deliver func(*replica)) {
	var r *replica
	var removed registry.Tombstone
	isHandled := false
	isCurrent := h.peers.DeliverIfCurrent(e.address, e.Header, func() {
		h.mutex.RLock()
		defer h.mutex.RUnlock()
		if r = h.replicas[e.shard]; r != nil && r.id == e.to {
			deliver(r)
			isHandled = true
		} else {
			removed, isHandled = h.registry.GetTombstone(e.shard), h.isClosed
		}
	})
	switch {
	case isHandled:
	case !isCurrent:
		pathStaleSession.Record()
		h.peers.Contact(e.address)
	case e.kind == kindLogRequest:
		handleBody(e, readLogChunk, func(request recovery.LogChunk) { h.serveRetainedLog(e.getSender(), e.route, request) })
	case e.to <= removed.ID:
		h.replyGone(e.getSender(), e.kind, e.route, removed.Membership, historyMetadata{History: removed.History})
	case r != nil && e.to < r.id:
		h.postToReplica(e.shard, func(r *replica) { r.replyGone(e.getSender(), e.kind, e.route) })
	default:
		h.replyForAbsentReplica(e)
	}
}

// replyGone answers a request, but never a reply, to a replica that is removed or lost.
func (h *Host) replyGone(sender keyspace.Replica, kind messageKind, request route, m membership, e historyMetadata) {
	if kind == kindRaft || kind == kindRejoinRequest || kind == kindChunk {
		h.send(sender, appendHistoryMetadata(codec.AppendMembership(newMessage(kindGone, request.reverse(), 0), m), e))
	}
}

// replyGone answers for this replica, or for one that it has succeeded on this node.
func (r *replica) replyGone(sender keyspace.Replica, kind messageKind, request route) {
	if r.phase < phaseRemoved {
		r.host.replyGone(sender, kind, request, r.membership, r.getHistoryMetadata())
	}
}

func (r *replica) receiveMessage(e envelope) {
	sender := e.getSender()
	if r.phase.isUnusable() && e.kind != kindMembership && e.kind != kindGone && e.kind != kindLogRequest {
		r.replyGone(sender, e.kind, e.route)
		return
	}
	if r.node == nil && e.kind != kindRaft && e.kind != kindRejoinRequest {
		r.histories.ObservePeer(e.address)
	}
	switch e.kind {
	case kindRaft:
		handleBody(e, readRaftMessage, func(m *raftMessage) {
			m.from, m.to = uint64(e.from), uint64(e.to)
			r.receiveRaftMessage(sender, &m.Message)
			// Raft's response points into m until the log is durable, and must not keep a repeated append's data alive.
			m.Entries, m.Context = nil, nil
		})
	case kindRejoinRequest:
		handleBody(e, (*wire.Reader).Uvarint, func(sequence uint64) { r.receiveRejoinRequest(sender, sequence) })
	case kindRejoinResponse:
		handleBodyWithHistory(e, readRejoinResponse, func(response recovery.RejoinResponse, attached historyMetadata) {
			r.receiveRejoinResponse(sender, response, attached)
		})
	case kindLogRequest:
		handleBody(e, readLogChunk, func(request recovery.LogChunk) { r.receiveLogRequest(sender, request) })
	case kindLogChunk:
		handleBody(e, readLogChunk, r.receiveLogChunk)
	case kindSplitChild:
		handleBodyWithHistory(e, codec.ReadMembership, func(child membership, attached historyMetadata) {
			if child.ID != r.shard {
				r.createChildWithoutStore(child, attached, r.startChildRejoin(child))
			}
		})
	case kindMembershipRequest:
		r.sendMembership(sender)
	case kindDamageReport:
		r.receiveDamageReport(sender.ID)
	case kindClientCommit:
		handleBodyWithHistory(e, codec.ReadEntryID, r.receiveClientCommit)
	case kindGone:
		handleBodyWithHistory(e, codec.ReadMembership, func(m membership, attached historyMetadata) { r.receiveGone(sender, m, attached) })
	case kindMembership:
		handleBodyWithHistory(e, codec.ReadMembership, func(m membership, attached historyMetadata) { r.receiveMembership(sender, m, attached) })
	case kindChunk:
		handleBody(e, snapshot.ReadChunk, func(chunk snapshot.Chunk) { r.receiveChunk(sender, chunk) })
	case kindChunkAck:
		handleBody(e, snapshot.ReadAck, func(ack snapshot.Ack) { r.receiveChunkAck(sender.ID, ack) })
	default:
		malformedMessages.Inc()
	}
	r.scheduleFlush()
}

func handleBody[T any](e envelope, read func(*wire.Reader) T, handle func(T)) {
	body, err := codec.Decode(e.body, read)
	if err != nil {
		malformedMessages.Inc()
		return
	}
	handle(body)
}
