package txn

import (
	"unsafe"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/router"
)

// maxFollowUpSlabSize bounds the transactions that one slow transaction keeps in memory.
const maxFollowUpSlabSize = 64

// Lookup asks a primary key for its latest record or its fence, so that a transaction can follow.
// It is meant to be embedded in its Handler.
type Lookup struct {
	Key []byte
	// Fence, unless nil, is recorded as by Coordinator.Fence. Otherwise the result is that of Coordinator.Inspect.
	Fence []byte
	// NeedsStartTS requests a start_ts beside the lookup, for a fast transaction with a CommitDeadline that may follow.
	NeedsStartTS bool
	Handler      LookupHandler

	group         *lookupGroup
	sheddingGroup router.SheddingGroup
}

// LookupHandler receives the result of a Lookup on a coordinator loop. It must not block.
type LookupHandler interface {
	// HandleLookup is called exactly once. During the call, next starts transactions on the same loop.
	HandleLookup(result Result, next Submitter)
}

// lookupGroup is the lookups of one call of LookUp, and the Submitter of the transactions that follow them.
type lookupGroup struct {
	worker *worker
	// openCount counts the lookups whose handlers have not returned.
	openCount int
	followUps slab
	// startTimestamps is nil unless a lookup has NeedsStartTS.
	startTimestamps *startTimestamps
}

// LookUp sends lookups from one loop, in their order. It keeps the slice until then.
func (c *Coordinator) LookUp(lookups []*Lookup) {
	w := c.chooseWorkerWithRoom()
	group := &lookupGroup{worker: w, openCount: len(lookups)}
	w.pushToInbox(nil, len(lookups), func() {
		for i, sent := range lookups {
			prefetch.Element(lookups, i+prefetch.GroupSize)
			if ahead := i + prefetch.GroupSize/2; ahead < len(lookups) {
				prefetch.Bytes(lookups[ahead].Key)
			}
			if sent.group, sent.sheddingGroup.Weight = group, 1; sent.NeedsStartTS {
				group.addStartTS()
			}
			id := w.router.Send(keyspace.GetPosition(sent.Key), (*sentLookup)(sent), 0, w.getDeadline())
			w.router.AllowShedding(id, &sent.sheddingGroup)
		}
	})
}

// addStartTS must run in the task that sends the lookups, which precedes the call of the oracle.
func (g *lookupGroup) addStartTS() {
	if g.startTimestamps == nil {
		g.startTimestamps = &startTimestamps{}
		g.worker.waiting.lookups = append(g.worker.waiting.lookups, g.startTimestamps)
	}
	g.startTimestamps.count++
	g.worker.waiting.lookupCount++
}

// Submit implements Submitter.
func (g *lookupGroup) Submit(transactions []Transaction) {
	for i := range transactions {
		if g.followUps.isFull() {
			g.followUps.transactions = make([]transaction, 0, min(g.openCount, maxFollowUpSlabSize))
		}
		added := g.followUps.add(&transactions[i])
		added.lookupTimestamps = g.startTimestamps
		g.worker.admit(added, g.worker.now)
	}
}

// sentLookup is the router.Handler of a Lookup.
type sentLookup Lookup

func (l *sentLookup) AppendCommand(buffer []byte, id kv.RequestID, _ int) []byte {
	if l.Fence == nil {
		return kv.AppendCall(buffer, id, kv.OpInspect, 0, l.Key, nil)
	}
	return kv.AppendCall(buffer, id, kv.OpFence, 0, l.Key, l.Fence)
}

// Prefetch also loads what follows the Lookup, which is the state of a handler that embeds it.
func (l *sentLookup) Prefetch(int) { prefetch.Range(uintptr(unsafe.Pointer(l)), prefetch.MaxBytes) }

func (l *sentLookup) HandleReply(_ int, reply *kv.Reply) {
	group := l.group
	l.Handler.HandleLookup(newResult(reply), group)
	group.openCount--
}
