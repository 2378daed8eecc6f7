package router

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/network/transport"
)

// targetMessageSize starts a new message, well below the transport's limit.
const targetMessageSize = 512 << 10

// messageParts holds the queues that a message includes, so that only the network copies them.
type messageParts struct {
	attachments  []attachment
	attachedSize int
	parts        [][]byte
}

// attachment is commands that belong at offset in Router.message.
type attachment struct {
	offset   int
	commands []byte
}

// appendBatches adds the queued commands of target to the message, and marks their section as sent.
func (r *Router) appendBatches(target *shard, batchID keyspace.Timestamp) {
	if target.sentCount == 0 && !target.window.IsSuspect() {
		target.heardAt = r.now
	}
	sent := target.section
	if sent.hasRemovedRequest {
		target.discardEncodings()
	}
	start := r.beginBatch(target.route.ID)
	for _, id := range target.unencodedIDs {
		if queued := r.requests.find(id); queued != nil {
			start = r.reserveMessageSpace(target, start, 0)
			offset := len(r.message)
			if r.message = r.appendCommand(r.message, queued); kv.HasOpenBatch(r.message[offset:]) {
				kv.SetBatchID(r.message[offset:], batchID)
			}
		}
	}
	if len(target.encodedIDs) > 0 {
		start = r.reserveMessageSpace(target, start, len(target.encoded))
		for _, offset := range target.openBatchOffsets {
			kv.SetBatchID(target.encoded[offset:], batchID)
		}
		r.attachments = append(r.attachments, attachment{len(r.message), target.encoded})
		r.attachedSize += len(target.encoded)
	}
	wire.EndSplitSection(r.message, start, len(target.encoded))
	sent.isSent, sent.sentAt = true, r.now
	target.section, target.sentCount = nil, target.sentCount+sent.openCount
	target.clear()
}

// reserveMessageSpace starts a new message if size more bytes would fill this one, and returns the start of the open batch.
func (r *Router) reserveMessageSpace(target *shard, start, size int) (newStart int) {
	if r.getMessageSize()+size < targetMessageSize {
		return start
	}
	if len(r.message) == start { // An empty batch would be a probe.
		return start
	}
	wire.EndSection(r.message, start)
	r.sendMessage(target.leader)
	return r.beginBatch(target.route.ID)
}

func (r *Router) beginBatch(id keyspace.ShardID) (start int) {
	if len(r.message) == 0 {
		r.message = kv.BeginRequest(r.message, r.config.Session)
	}
	r.message, start = kv.BeginBatch(r.message, id)
	return start
}

func (r *Router) getMessageSize() int { return len(r.message) + r.attachedSize }

func (r *Router) sendMessage(to keyspace.Address) {
	start := 0
	for _, attached := range r.attachments {
		r.parts, start = append(r.parts, r.message[start:attached.offset], attached.commands), attached.offset
	}
	r.parts = append(r.parts, r.message[start:])
	r.config.Network.Send(to, transport.ChannelShardRequest, r.parts...)
	clear(r.parts)
	clear(r.attachments)
	r.message, r.messageParts = r.message[:0], messageParts{attachments: r.attachments[:0], parts: r.parts[:0]}
}

// sendProbe asks one node whether it leads the shard.
func (r *Router) sendProbe(id keyspace.ShardID, to keyspace.Address) {
	start := r.beginBatch(id)
	wire.EndSection(r.message, start)
	r.sendMessage(to)
}
