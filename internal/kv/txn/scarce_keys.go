package txn

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/kv"
)

const (
	maxScarceKeyCount = 1 << 16
	// scarcityTimeout is how long a failure influences the transactions that follow it.
	scarcityTimeout = time.Second
)

// scarcity is what a coordinator loop knows of a MayExhaust counter that has lacked units.
type scarcity struct {
	// position is that of the counter. It is valid if isUsed is set.
	position keyspace.Position
	isUsed   bool
	// isExhausted lasts from such a failure until a check or a leading prewrite of the counter passes.
	isExhausted bool
	// scarceUntil is scarcityTimeout after the last such failure.
	scarceUntil time.Duration
	// guardedUntil is scarcityTimeout after a transaction that wanted the scarce counter last broke another rule.
	guardedUntil time.Duration
}

func (s *scarcity) isScarce(now time.Duration) bool {
	return s != nil && (s.isExhausted || now < max(s.scarceUntil, s.guardedUntil))
}

// isGuarded reports whether every key must pass a check first, so that a failing transaction holds no scarce unit (S34).
func (s *scarcity) isGuarded(now time.Duration) bool { return s != nil && now < s.guardedUntil }

// scarceKeys only chooses which keys are checked before any is locked. The shard still gives the answer,
// so the rare keys that have the same position may share an entry.
type scarceKeys struct {
	// slots is a hash table with linear probing, which unlike a map can be prefetched. At most half is used.
	slots []scarcity
	count int
}

// findSlot returns the slot of position, or the free one that it would get. The table must have slots.
func (k *scarceKeys) findSlot(position keyspace.Position) *scarcity {
	for index := uint(position); ; index++ {
		if slot := &k.slots[index&uint(len(k.slots)-1)]; !slot.isUsed || slot.position == position {
			return slot
		}
	}
}

// prefetchSlots starts loading what find will read for the keys of m.
func (k *scarceKeys) prefetchSlots(m *mutations) {
	for i := 0; i < len(m.keys) && k.count > 0; i++ {
		if m.keys[i].mayExhaust {
			prefetch.Object(&k.slots[uint(m.keys[i].position)&uint(len(k.slots)-1)])
		}
	}
}

// find returns nil for a key that has not lacked units. The result is valid until markExhausted.
func (k *scarceKeys) find(m *mutations, index int) *scarcity {
	if !m.keys[index].mayExhaust || k.count == 0 {
		return nil
	}
	if slot := k.findSlot(m.keys[index].position); slot.isUsed {
		return slot
	}
	return nil
}

// makeRoom doubles a table that is half used, or empties it at maxScarceKeyCount.
func (k *scarceKeys) makeRoom() {
	const minSlotCount = 64
	switch former := k.slots; {
	case k.count >= maxScarceKeyCount:
		clear(k.slots)
		k.count = 0
	case 2*k.count >= len(former):
		k.slots = make([]scarcity, max(2*len(former), minSlotCount))
		for _, slot := range former {
			if slot.isUsed {
				*k.findSlot(slot.position) = slot
			}
		}
	}
}

// recordReply takes the status of a check or a prewrite of the key at index.
func (k *scarceKeys) recordReply(m *mutations, index int, status kv.Status, now time.Duration) {
	switch status {
	case kv.StatusOutOfBounds, kv.StatusReserved:
		if m.keys[index].mayExhaust {
			k.markExhausted(m, index, now)
			return
		}
		fallthrough
	case kv.StatusNotFound, kv.StatusMismatch, kv.StatusClosed:
		for i := range m.keys {
			if known := k.find(m, i); i != index && known.isScarce(now) {
				known.guardedUntil = now + scarcityTimeout
			}
		}
	default:
	}
}

func (k *scarceKeys) markExhausted(m *mutations, index int, now time.Duration) {
	known := k.find(m, index)
	if known == nil {
		k.makeRoom()
		known = k.findSlot(m.keys[index].position)
		known.position, known.isUsed = m.keys[index].position, true
		k.count++
	}
	known.isExhausted, known.scarceUntil = true, now+scarcityTimeout
}

func (k *scarceKeys) markAvailable(m *mutations, index int) {
	if known := k.find(m, index); known != nil {
		known.isExhausted = false
	}
}
