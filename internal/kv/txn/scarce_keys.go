package txn

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

const (
	maxScarceKeyCount = 1 << 16
	// scarcityTimeout is how long a failure influences the transactions that follow it.
	scarcityTimeout = time.Second
)

// scarcity is what a coordinator loop knows of a MayExhaust counter that has lacked units.
type scarcity struct {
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
type scarceKeys map[keyspace.Position]*scarcity

// find returns nil for a key that has not lacked units.
func (k scarceKeys) find(m *mutations, index int) *scarcity {
	if !m.keys[index].mayExhaust {
		return nil
	}
	return k[m.keys[index].position]
}

// recordReply takes the status of a check or a prewrite of the key at index.
func (k scarceKeys) recordReply(m *mutations, index int, status kv.Status, now time.Duration) {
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

func (k scarceKeys) markExhausted(m *mutations, index int, now time.Duration) {
	known := k.find(m, index)
	if known == nil {
		if len(k) >= maxScarceKeyCount {
			clear(k)
		}
		known = &scarcity{}
		k[m.keys[index].position] = known
	}
	known.isExhausted, known.scarceUntil = true, now+scarcityTimeout
}

func (k scarceKeys) markAvailable(m *mutations, index int) {
	if known := k.find(m, index); known != nil {
		known.isExhausted = false
	}
}
