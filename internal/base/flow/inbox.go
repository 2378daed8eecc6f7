package flow

import (
	"cmp"
	"sync/atomic"
	"time"
)

const (
	// maxTurnKeys is how many new keys a loop takes before it handles its replies again.
	maxTurnKeys = 4096
	// An overloaded Inbox holds only enough to keep its loop busy.
	overloadedInboxKeys = 4 * maxTurnKeys
	// InboxTimeout refuses the rest of a burst that a slow loop has accepted, so that every call ends in time.
	InboxTimeout = 3 * burstTimeout
)

// Inbox holds the transactions that a coordinator loop has had no time for. They yield
// to started ones, and their excess is refused outside the loop. A loop that had to
// refuse every order itself would, at some load, do nothing else.
type Inbox struct {
	// Shares is the same for all inboxes of a process.
	Shares   *InboxShares
	keyCount atomic.Int64
	// isOverloaded lasts from an overflow until none has happened for burstTimeout.
	isOverloaded atomic.Bool
	overflowedAt time.Duration
	batches      fairQueue[inboxBatch]
}

type inboxBatch struct {
	caller   *Caller
	keyCount int
	submit   func()
}

// InboxShares divides a process's inboxes among the callers. It is safe for concurrent use.
type InboxShares struct {
	// callerCount counts the callers that have keys in an inbox.
	callerCount atomic.Int64
	keyCount    atomic.Int64
	// unnamed stands for a nil Caller.
	unnamed Caller
}

func (s *InboxShares) addKeys(caller *Caller, keyCount int64) {
	s.keyCount.Add(keyCount)
	if total := cmp.Or(caller, &s.unnamed).inboxKeyCount.Add(keyCount); total == keyCount {
		s.callerCount.Add(1)
	} else if total == 0 {
		s.callerCount.Add(-1)
	}
}

// IsUsedUp reports whether caller must add nothing to inboxCount overloaded inboxes.
func (s *InboxShares) IsUsedUp(caller *Caller, inboxCount int) bool {
	share := int64(overloadedInboxKeys*inboxCount) / max(s.callerCount.Load(), 1)
	return cmp.Or(caller, &s.unnamed).inboxKeyCount.Load() >= share || s.keyCount.Load() >= int64(2*maxQueuedKeys*inboxCount)
}

// GetState returns StateOpen or StateOverloaded. It is safe for concurrent use.
func (i *Inbox) GetState() State {
	keyCount := i.keyCount.Load()
	if keyCount >= maxQueuedKeys || keyCount >= overloadedInboxKeys && i.isOverloaded.Load() {
		return StateOverloaded
	}
	return StateOpen
}

// Reserve counts a batch that has keys and is on its way to Push. It is safe for concurrent use.
func (i *Inbox) Reserve(caller *Caller, keyCount int) {
	i.Shares.addKeys(caller, int64(keyCount))
	i.keyCount.Add(int64(keyCount))
}

// Push queues a batch, and reports whether the loop must schedule a call of RunTurn.
func (i *Inbox) Push(caller *Caller, keyCount int, submit func()) (needsTurn bool) {
	i.batches.push(caller, inboxBatch{caller, keyCount, submit}, keyCount)
	return i.batches.count == 1
}

// RunTurn submits each caller's oldest batches, and reports whether another turn is needed.
func (i *Inbox) RunTurn(now time.Duration) (needsTurn bool) {
	if i.GetState() == StateOverloaded {
		i.overflowedAt = now
		i.isOverloaded.Store(true)
	} else if now-i.overflowedAt > burstTimeout {
		i.isOverloaded.Store(false)
	}
	takenCount := 0
	for i.batches.count > 0 && takenCount < maxTurnKeys {
		first := i.batches.getFirst()
		i.batches.removeFirst(first.keyCount)
		i.Shares.addKeys(first.caller, -int64(first.keyCount))
		takenCount += first.keyCount
		first.submit()
	}
	i.keyCount.Add(-int64(takenCount))
	return i.batches.count > 0
}
