package router

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// request is an unanswered command. It is either in exactly one queue, or sent.
type request struct {
	id       kv.RequestID
	handler  Handler
	position keyspace.Position
	deadline time.Duration
	// sentTo is the shard whose reply is awaited, or nil while queued.
	sentTo *shard
	// sentAt is the time of the last queueing, and then of the send.
	sentAt time.Duration
	// window counts a write: its shard's, or its key's once isWaiting is set.
	window *flow.Window
	tag    int32
	// listedCount is the number of further commands in a commitList, which window counts too.
	listedCount                   int32
	wasSent, isWaiting, isSampled bool
	wasResent                     bool
	// op is set once the command has been encoded.
	op      kv.Op
	options WriteOptions
	// sheddingGroup is set by AllowShedding.
	sheddingGroup *SheddingGroup
}

// decidesAnswer reports a sent write whose reply a client's answer depends on.
func (r *request) decidesAnswer() bool {
	return r.wasSent && (r.window != nil && !r.op.IsBackground() || r.op == kv.OpFence)
}

// measuresRound reports whether a reply that has not waited for a lock shows how long a round takes. A scan's
// includes its work, and a background command's round is deferred.
func (r *request) measuresRound() bool { return r.op != kv.OpScan && !r.op.IsBackground() }

func (r *request) clearSent() {
	if r.sentTo != nil {
		r.sentTo.sentCount--
		r.sentTo = nil
	}
}

// slotBits is the part of a RequestID that indexes the table. The rest counts the
// uses of the slot, so a late reply matches nothing.
const slotBits = 24

// requestTable finds requests by ID without hashing. A pointer into it is valid
// until the next add.
type requestTable struct {
	slots     []request
	freeSlots []uint32
}

func (t *requestTable) getCount() int { return len(t.slots) - len(t.freeSlots) }

func (t *requestTable) add() *request {
	if len(t.freeSlots) == 0 {
		t.freeSlots = append(t.freeSlots, uint32(len(t.slots)))
		t.slots = append(t.slots, request{id: kv.RequestID(len(t.slots))})
	}
	last := len(t.freeSlots) - 1
	prefetch.Object(&t.slots[t.freeSlots[max(last-prefetch.GroupSize/2, 0)]])
	added := &t.slots[t.freeSlots[last]]
	t.freeSlots = t.freeSlots[:last]
	added.id = (added.id + 1<<slotBits) &^ kv.WaitNotice
	return added
}

func (t *requestTable) find(id kv.RequestID) *request {
	if slot := int(id % (1 << slotBits)); slot < len(t.slots) && t.slots[slot].id == id && t.slots[slot].handler != nil {
		return &t.slots[slot]
	}
	return nil
}

func (t *requestTable) remove(removed *request) {
	*removed = request{id: removed.id}
	t.freeSlots = append(t.freeSlots, uint32(removed.id%(1<<slotBits)))
}

func (t *requestTable) prefetchSlots(ids []kv.RequestID) {
	for _, id := range ids {
		if slot := int(id % (1 << slotBits)); slot < len(t.slots) {
			prefetch.Object(&t.slots[slot])
		}
	}
}

// prefetch loads the requests of ids, and then what their handlers need.
func (t *requestTable) prefetch(ids []kv.RequestID) {
	t.prefetchSlots(ids)
	for _, id := range ids {
		if found := t.find(id); found != nil {
			found.handler.Prefetch(int(found.tag))
		}
	}
}
