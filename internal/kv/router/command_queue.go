package router

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/kv"
)

// maxEncodedSize bounds what a shard encodes before a flush. An idle shard keeps no more than maxIdleEncodedSize.
const (
	maxEncodedSize     = targetMessageSize / 4
	maxIdleEncodedSize = 64 << 10
)

// commandQueue holds the commands for one shard until the next flush. A command is encoded when it is
// queued, while its transaction is in the CPU cache, so that the flush only copies the shard's bytes.
type commandQueue struct {
	encodedIDs []kv.RequestID
	encoded    []byte
	// encoded is valid until the router's removedQueuedCount differs from this one.
	removedQueuedCount uint64
	// unencodedIDs are encoded by the flush, and precede the others.
	unencodedIDs []kv.RequestID
}

func (q *commandQueue) hasRequests() bool { return len(q.encodedIDs)+len(q.unencodedIDs) > 0 }

func (q *commandQueue) clear() {
	q.encodedIDs, q.unencodedIDs = q.encodedIDs[:0], q.unencodedIDs[:0]
	if len(q.encoded) <= maxIdleEncodedSize && cap(q.encoded) > 2*maxIdleEncodedSize {
		q.encoded = nil
	}
	q.encoded = q.encoded[:0]
}

// takeRequests empties the queue, and returns its IDs in the order in which they would be sent.
func (q *commandQueue) takeRequests() []kv.RequestID {
	ids := slices.Concat(q.unencodedIDs, q.encodedIDs)
	q.clear()
	return ids
}

func (r *Router) enqueue(target *shard, queued *request) {
	switch {
	case queued.options&ChangesUntilFlush != 0:
		target.unencodedIDs = append(target.unencodedIDs, queued.id)
	case target.leader == "" || len(target.encoded) >= maxEncodedSize:
		// The queue keeps its order, and no bytes that it may hold for seconds.
		target.unencodedIDs = append(append(target.unencodedIDs, target.encodedIDs...), queued.id)
		target.encodedIDs, target.encoded = target.encodedIDs[:0], target.encoded[:0]
	default:
		if len(target.encodedIDs) == 0 {
			target.removedQueuedCount = r.removedQueuedCount
		}
		target.encodedIDs, target.encoded = append(target.encodedIDs, queued.id), r.appendCommand(target.encoded, queued)
	}
	if !target.isPending {
		target.isPending = true
		r.pendingShards = append(r.pendingShards, target)
	}
}
