package bench

import (
	"sync"

	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// getOriginal returns the lowest index that has the order ID and the contents of index.
func (g *generator) getOriginal(index int64) int64 {
	if g.Spec.Copies > 1 {
		index -= index % g.Spec.Copies
	}
	if g.Spec.DistinctOrders > 0 {
		index %= g.Spec.DistinctOrders * max(g.Spec.Copies, 1)
	}
	return index
}

// copyGroup is what the copies of one order share.
type copyGroup struct {
	floorTS uint64            // Of the copy that was sent first.
	outcome *jorvikv1.Outcome // The first that arrived.
}

// copyTable holds a group for each original of a workload that repeats orders. Senders share it.
type copyTable struct {
	mutex  sync.Mutex
	groups map[int64]copyGroup
}

// recordSend returns the floorTS of the first send of original, and whether this is that send.
func (t *copyTable) recordSend(original int64, floorTS uint64) (firstFloorTS uint64, isFirst bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if group, exists := t.groups[original]; exists {
		return group.floorTS, false
	}
	t.groups[original] = copyGroup{floorTS: floorTS}
	return floorTS, true
}

// recordOutcome returns the outcome that an earlier copy received, or nil.
func (t *copyTable) recordOutcome(original int64, outcome *jorvikv1.Outcome) *jorvikv1.Outcome {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	group := t.groups[original]
	if group.outcome == nil {
		t.groups[original] = copyGroup{floorTS: group.floorTS, outcome: proto.CloneOf(outcome)}
	}
	return group.outcome
}

// foldCopies moves the outcome of each copy to its original, so that reconciliation counts an order once.
func (r *run) foldCopies() {
	for index := range r.orderCount {
		original := r.getOriginal(index)
		if original == index {
			continue
		}
		copied, folded := r.getFinalStatus(index), r.getFinalStatus(original)
		if result := copied.getResult(); result >= statusCommitted {
			// A result of ResolveOrder has not been compared yet.
			if folded.getResult() >= statusCommitted && folded.getResult() != result {
				r.violations.add("order %s has two outcomes", r.getOrderID(index))
			}
			folded.setResult(result)
			*folded |= *copied & (flagCancelled | flagCaptured)
		}
		*copied = statusUnsent
	}
}
