package expiry

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
)

// removeFinished takes an order that is no longer held, which is final. Its key leaves the queue, so it is never read.
func (q *expiryQueue) removeFinished(key []byte, expiry keyspace.Timestamp) {
	index, isFound := q.findSlot(getSlotEnd(expiry), &q.firstTries)
	if !isFound {
		return
	}
	// A purge passes over all of the slot's keys, so it waits until it can remove half of them.
	slot := q.slots[index]
	if slot.finishedKeys = wire.AppendBytes(slot.finishedKeys, key); 2*len(slot.finishedKeys) < len(slot.keys) {
		return
	}
	if slot.purge(); len(slot.keys) == 0 && slot.openBatchCount == 0 {
		q.slots = slices.Delete(q.slots, index, index+1)
	}
}

// purge removes finishedKeys from keys.
func (s *expirySlot) purge() {
	if len(s.finishedKeys) == 0 {
		return
	}
	text := string(s.finishedKeys) // The set's keys share its memory.
	finished := map[string]struct{}{}
	for reader := wire.NewReader(s.finishedKeys); reader.Len() > 0; {
		size := len(reader.Bytes())
		end := len(text) - reader.Len()
		finished[text[end-size:end]] = struct{}{}
	}
	kept := make([]byte, 0, max(len(s.keys)-len(s.finishedKeys), 0))
	for reader := wire.NewReader(s.keys); reader.Len() > 0; {
		key := reader.Bytes()
		if _, isFinished := finished[string(key)]; isFinished {
			s.usage.queuedBytes -= len(key)
		} else {
			kept = wire.AppendBytes(kept, key)
		}
	}
	s.keys, s.finishedKeys = kept, nil
}
