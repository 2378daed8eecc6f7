package flow

import (
	"sync/atomic"
	"time"
)

const (
	// maxTurnKeys is how many new keys a loop takes before it handles its replies again.
	maxTurnKeys = 4096
	// An overloaded Inbox holds only enough to keep its loop busy.
	overloadedInboxKeys = 4 * maxTurnKeys
)

// Inbox holds the transactions that a coordinator loop has had no time for. They yield
// to started ones, and their excess is refused outside the loop. A loop that had to
// refuse every order itself would, at some load, do nothing else.
type Inbox struct {
	keyCount atomic.Int64
	// isOverloaded lasts from an overflow until none has happened for burstTimeout.
	isOverloaded atomic.Bool
	overflowedAt time.Duration
	batches      fifo[inboxBatch]
}

type inboxBatch struct {
	keyCount int
	submit   func()
}

// GetState returns StateOpen or StateOverloaded. It is safe for concurrent use.
func (i *Inbox) GetState() State {
	keyCount := i.keyCount.Load()
	if keyCount >= maxQueuedKeys || keyCount >= overloadedInboxKeys && i.isOverloaded.Load() {
		return StateOverloaded
	}
	return StateOpen
}

// Reserve counts a batch that is on its way to Push. It is safe for concurrent use.
func (i *Inbox) Reserve(keyCount int) { i.keyCount.Add(int64(keyCount)) }

// Push queues a batch, and reports whether the loop must schedule a call of RunTurn.
func (i *Inbox) Push(keyCount int, submit func()) (needsTurn bool) {
	i.batches.push(inboxBatch{keyCount, submit})
	return i.batches.count == 1
}

// RunTurn submits the oldest batches, and reports whether another turn is needed.
func (i *Inbox) RunTurn(now time.Duration) (needsTurn bool) {
	if i.GetState() == StateOverloaded {
		i.overflowedAt = now
		i.isOverloaded.Store(true)
	} else if now-i.overflowedAt > burstTimeout {
		i.isOverloaded.Store(false)
	}
	takenCount := 0
	for i.batches.count > 0 && takenCount < maxTurnKeys {
		first := i.batches.removeFirst()
		takenCount += first.keyCount
		first.submit()
	}
	i.keyCount.Add(-int64(takenCount))
	return i.batches.count > 0
}
