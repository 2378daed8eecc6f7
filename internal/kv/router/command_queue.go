package router

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// maxEncodedSize bounds what a shard encodes before a flush. An idle shard keeps no more than maxIdleEncodedSize.
const (
	maxEncodedSize     = targetMessageSize
	maxIdleEncodedSize = 64 << 10
)

// commandQueue holds the commands for one shard until the next flush. A command is encoded when it is
// queued, while its transaction is in the CPU cache, so that the flush only copies the shard's bytes.
type commandQueue struct {
	// section is that of the queued requests. It is nil from a flush until the next request.
	section    *section
	encodedIDs []kv.RequestID
	encoded    []byte
	// openBatchOffsets has the start of each command in encoded that has kv.OpenBatchID.
	openBatchOffsets []int32
	// unencodedIDs are encoded by the flush, and precede the others.
	unencodedIDs []kv.RequestID
}

func (q *commandQueue) hasRequests() bool { return len(q.encodedIDs)+len(q.unencodedIDs) > 0 }

func (q *commandQueue) clear() {
	q.encodedIDs, q.unencodedIDs, q.openBatchOffsets = q.encodedIDs[:0], q.unencodedIDs[:0], q.openBatchOffsets[:0]
	if len(q.encoded) <= maxIdleEncodedSize && cap(q.encoded) > 2*maxIdleEncodedSize {
		q.encoded = nil
	}
	q.encoded = q.encoded[:0]
}

// discardEncodings leaves the encoding of every queued request to the flush, and keeps their order.
func (q *commandQueue) discardEncodings() {
	q.unencodedIDs = append(q.unencodedIDs, q.encodedIDs...)
	q.encodedIDs, q.encoded, q.openBatchOffsets = q.encodedIDs[:0], q.encoded[:0], q.openBatchOffsets[:0]
}

// takeRequests empties the queue, and returns its IDs in the order in which they would be sent.
func (q *commandQueue) takeRequests() []kv.RequestID {
	ids := slices.Concat(q.unencodedIDs, q.encodedIDs)
	q.clear()
	return ids
}

func (r *Router) enqueue(target *shard, queued *request) {
	if target.section == nil {
		target.section = &section{target: target}
	}
	queued.section = target.section
	queued.section.openCount++
	switch {
	case queued.options&changesUntilFlush != 0:
		target.unencodedIDs = append(target.unencodedIDs, queued.id)
	case target.leader == "" || len(target.encoded) >= maxEncodedSize:
		target.discardEncodings() // The queue keeps no bytes that it may hold for seconds.
		target.unencodedIDs = append(target.unencodedIDs, queued.id)
	default:
		start := len(target.encoded)
		prefetch.Tail(target.encoded)
		target.encodedIDs, target.encoded = append(target.encodedIDs, queued.id), r.appendCommand(target.encoded, queued)
		if kv.HasOpenBatch(target.encoded[start:]) {
			target.openBatchOffsets = append(target.openBatchOffsets, int32(start))
		}
	}
	if !target.isPending {
		target.isPending = true
		r.pendingShards = append(r.pendingShards, target)
	}
}

func (r *Router) appendCommand(buffer []byte, queued *request) []byte {
	start := len(buffer)
	buffer = queued.handler.AppendCommand(buffer, queued.id, int(queued.tag))
	queued.op = kv.GetEncodedOp(buffer[start:])
	queued.isSampled = queued.op.IsPrewrite() && r.sampler.Sample()
	return buffer
}
