package expiry

import (
	"iter"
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

// purge removes finishedKeys and repetitions from keys. Two scans may find one order, whose two expiries would then conflict.
func (s *expirySlot) purge() {
	if len(s.finishedKeys) == 0 && !s.mayRepeatKeys {
		return
	}
	excluded := map[string]struct{}{}
	for key := range iterateKeys(s.finishedKeys) {
		excluded[key] = struct{}{}
	}
	kept := make([]byte, 0, max(len(s.keys)-len(s.finishedKeys), 0))
	for key := range iterateKeys(s.keys) {
		if _, isExcluded := excluded[key]; isExcluded {
			s.usage.queuedBytes -= len(key)
		} else {
			kept, excluded[key] = wire.AppendBytes(kept, key), struct{}{}
		}
	}
	s.keys, s.finishedKeys, s.mayRepeatKeys = kept, nil, false
}

// iterateKeys yields the length-prefixed keys of list, as parts of one copy of it.
func iterateKeys(list []byte) iter.Seq[string] {
	return func(yield func(string) bool) {
		text := string(list)
		for reader := wire.NewReader(list); reader.Len() > 0; {
			size := len(reader.Bytes())
			if end := len(text) - reader.Len(); !yield(text[end-size : end]) {
				return
			}
		}
	}
}
