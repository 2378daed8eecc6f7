package flow

import (
	"slices"
	"time"
)

const (
	burstTimeout = time.Second
	// stallTimeout outlasts a failover.
	stallTimeout = 2 * time.Second
	// maxQueuedKeys bounds the queues of each Priority together. The fastest loop starts as many within burstTimeout.
	maxQueuedKeys = 1 << 20
	// keyQueueShare leaves room, and memory, for the transactions that avoid the contended keys.
	keyQueueShare = 280 << 10
	// contestedLaneKeys is what an overloading caller may queue at a window for which others wait too.
	contestedLaneKeys = 8 * laneQuantum
	// A transaction of up to maxNarrowKeyCount keys soon finds its few windows open, and never exceeds one.
	maxNarrowKeyCount = 8
	// A caller with more queued keys than maxLightCallerKeys must find all windows of a transaction open at once.
	maxLightCallerKeys = 32 * laneQuantum
	// The queues are draining if they are shorter than one or two drainSampleIntervals ago.
	drainSampleInterval = burstTimeout / 4
	// prefetchDistance is how far a queue looks ahead. Its transactions have long left the CPU cache.
	prefetchDistance = 8

	// PollInterval is the longest time between calls of Poll while anything is queued.
	PollInterval = 10 * time.Millisecond
	// sweepInterval is how often Poll examines the queues whose windows have not changed. A sale may have hundreds.
	sweepInterval = PollInterval / 2
)

// GetQueueTimeout returns how much of a transaction's timeout it may spend queued
// at PriorityLow.
func GetQueueTimeout(timeout time.Duration) time.Duration { return timeout / 2 }

// GetKeyWaitTimeout returns how much of a transaction's timeout it may spend
// waiting for one key, before it is refused.
func GetKeyWaitTimeout(timeout time.Duration) time.Duration { return timeout / 4 }

// GetSpentKeyWait returns how much of GetKeyWaitTimeout a transaction has used by queueing for queueTime at a MayExhaust key.
func GetSpentKeyWait(queueTime time.Duration) time.Duration { return max(queueTime-burstTimeout, 0) }

// Transaction is what an Admission either starts or refuses, once.
type Transaction interface {
	// FindClosedWindow returns a Window that the transaction needs and that is not
	// in StateOpen, or nil.
	FindClosedWindow(Priority) *Window
	// RecordTurn reports that the transaction has reached the head of a queue. FindClosedWindow may then ignore that
	// a Window which is open now is full again. Under an overload, many windows are hardly ever open at once.
	RecordTurn()
	// GetCaller may return nil.
	GetCaller() *Caller
	// IsSheddable allows a refusal as soon as a needed Window is in an outage.
	IsSheddable() bool
	// HasFailed reports that only its rejection remains to be recorded, so that it needs fewer windows.
	HasFailed() bool
	// Prefetch loads what the other methods read into the CPU cache.
	Prefetch()
	Start()
	// Refuse gets the state of the Window that caused the refusal.
	Refuse(State)
}

// Admission starts a transaction once all of its windows are open. Until then it
// queues at one closed window, so it delays no transaction that avoids that window. The callers of a queue take turns.
type Admission struct {
	// Timeout is how long a transaction may take, queueing included.
	Timeout time.Duration
	// queues lists queueByID in a deterministic order.
	queues          []*queue
	queueByID       map[queueID]*queue
	queuedKeyCounts [priorityCount]int
	queuedCount     int
	// callerKeyCounts has the queued keys of each caller that has any.
	callerKeyCounts map[*Caller]int
	// sampledKeyCounts has queuedKeyCounts of PriorityHigh at sampledAt, and at the sample before.
	sampledKeyCounts [2]int
	sampledAt        time.Duration
	// sweptAt is when Poll last examined the first entry of every lane.
	sweptAt time.Duration
}

type queueID struct {
	window   *Window
	priority Priority
	// isSheddable is set only at a suspect window.
	isSheddable bool
}

type queue struct {
	queueID
	entries fairQueue[entry]
	// polledChangeCount is the window's changeCount at the last poll.
	polledChangeCount uint32
}

type entry struct {
	Transaction
	submittedAt time.Duration
	keyCount    int
	// hasQueuedAtKey is set once the entry has been in the queue of a MayExhaust key.
	hasQueuedAtKey bool
}

// GetQueuedCount returns the number of transactions that wait to start.
func (a *Admission) GetQueuedCount() int { return a.queuedCount }

// Submit starts, queues or refuses a transaction on keyCount keys.
func (a *Admission) Submit(now time.Duration, transaction Transaction, keyCount int, priority Priority) {
	a.dispatch(now, entry{Transaction: transaction, submittedAt: now, keyCount: keyCount}, findQueue(now, transaction, priority, false))
}

// findQueue returns an ID without a window if the transaction can start.
func findQueue(now time.Duration, transaction Transaction, priority Priority, hasQueuedAtKey bool) queueID {
	window := transaction.FindClosedWindow(priority)
	switch {
	case window == nil || priority == PriorityLow:
	case window.MayExhaust:
		priority = PriorityHigh
	case hasQueuedAtKey || window.GetState(now, priority) == StateStalled:
		// The backlog of a failover, or of a key that has sold out, must not delay the transactions after it.
		priority = priorityDeferred
	}
	return queueID{window, priority, window != nil && window.isSuspect && transaction.IsSheddable()}
}

func (a *Admission) dispatch(now time.Duration, dispatched entry, id queueID) {
	if id.window == nil {
		dispatched.Start()
		return
	}
	state, caller, target := id.window.GetState(now, id.priority), dispatched.GetCaller(), a.queueByID[id]
	if state == StateOverloaded && id.isOverloadedBy(caller, target) || a.lacksRoom(id, caller) {
		id.refuse(now, dispatched, state)
		return
	}
	if target == nil {
		if a.queueByID == nil {
			a.queueByID, a.callerKeyCounts = map[queueID]*queue{}, map[*Caller]int{}
		}
		target = &queue{queueID: id}
		a.queues, a.queueByID[id] = append(a.queues, target), target
	}
	dispatched.hasQueuedAtKey = id.window.MayExhaust || dispatched.hasQueuedAtKey
	target.entries.push(caller, dispatched, dispatched.keyCount)
	a.callerKeyCounts[caller] += dispatched.keyCount
	a.queuedKeyCounts[id.priority] += dispatched.keyCount
	a.queuedCount++
}

// isOverloadedBy reports whether an overloaded window refuses caller at once. While others queue
// too, it keeps a short lane for caller, which would otherwise lose its share. target may be nil.
func (id queueID) isOverloadedBy(caller *Caller, target *queue) bool {
	if _, isOverloading := id.window.overloadingCallers[caller]; !isOverloading || target == nil {
		return isOverloading
	}
	keyCount, hasOthers := target.entries.getLaneState(caller)
	return !hasOthers || keyCount >= contestedLaneKeys
}

// lacksRoom reports whether the queues are full. They have a quarter more room for the callers that hold few of their keys.
func (a *Admission) lacksRoom(id queueID, caller *Caller) bool {
	keyCount := a.queuedKeyCounts[id.priority]
	isFull := keyCount >= maxQueuedKeys || id.window.MayExhaust && keyCount >= keyQueueShare
	return isFull && (keyCount > maxQueuedKeys*5/4 || 2*a.callerKeyCounts[caller]*len(a.callerKeyCounts) > keyCount)
}

func (id queueID) refuse(now time.Duration, refused entry, state State) {
	isOverflow := state == StateFull || state == StateOpen || state == StateOverloaded
	if id.priority == PriorityHigh && isOverflow && now >= id.window.rejectsUntil {
		if !id.window.isOverloaded {
			id.window.overloadingCallers = map[*Caller]struct{}{}
		}
		id.window.isOverloaded = true
		id.window.overloadingCallers[refused.GetCaller()] = struct{}{}
	}
	refused.Refuse(state)
}

// Poll starts or refuses queued transactions. Call it after windows were released.
func (a *Admission) Poll(now time.Duration) {
	isSweepDue := now-a.sweptAt >= sweepInterval
	if isSweepDue {
		a.sweptAt = now
	}
	if now-a.sampledAt >= drainSampleInterval {
		a.sampledKeyCounts, a.sampledAt = [2]int{a.queuedKeyCounts[PriorityHigh], a.sampledKeyCounts[0]}, now
	}
	for _, polled := range a.queues {
		if !isSweepDue && polled.polledChangeCount == polled.window.changeCount {
			continue
		}
		polled.polledChangeCount = polled.window.changeCount
		// The lanes of a closed window do not take turns, but their entries time out.
		if a.pollQueue(now, polled); isSweepDue && polled.entries.lanes.count > 1 {
			for count := polled.entries.lanes.count; count > 0 && polled.entries.count > 0; count-- {
				polled.entries.rotate()
				a.pollQueue(now, polled)
			}
		}
	}
	a.queues = slices.DeleteFunc(a.queues, func(each *queue) bool {
		if each.entries.count == 0 {
			delete(a.queueByID, each.queueID)
		}
		return each.entries.count == 0
	})
}

func (a *Admission) pollQueue(now time.Duration, q *queue) {
	for q.entries.count > 0 {
		first, state := q.entries.getFirst(), q.window.GetState(now, q.priority)
		isLate := now-first.submittedAt > a.getTimeout(now, first, q.window, q.priority, state) && (!q.window.MayExhaust || !first.HasFailed())
		if isLate || q.window.IsInOutage(now, first.submittedAt) && a.shouldShed(q) {
			a.removeFirst(q)
			q.refuse(now, first, state)
			continue
		}
		// A suspect window may stand for a missing route, which only a new search finds.
		if state != StateOpen && !q.window.isSuspect && !first.HasFailed() {
			return
		}
		if state == StateOpen && a.keepsTurns(first) {
			first.RecordTurn()
		}
		next := findQueue(now, first.Transaction, q.priority, q.window.MayExhaust)
		if next == q.queueID {
			return
		}
		a.removeFirst(q)
		a.dispatch(now, first, next)
	}
}

// keepsTurns bounds how far windows are exceeded. A whole backlog would otherwise pass each window at its first opening.
func (a *Admission) keepsTurns(queued entry) bool {
	return queued.keyCount > maxNarrowKeyCount && a.callerKeyCounts[queued.GetCaller()]-queued.keyCount <= maxLightCallerKeys
}

// shouldShed takes a queue whose window is in an outage. Each waiter holds a call or a batch that work for other shards needs.
// PriorityLow is exempt, because its callers limit their rows.
func (a *Admission) shouldShed(q *queue) bool {
	return q.isSheddable || q.priority != PriorityLow && a.queuedKeyCounts[q.priority] > MaxOutageWeight
}

func (a *Admission) removeFirst(q *queue) {
	if lane := &q.entries.lanes.getFirst().elements; lane.count > prefetchDistance {
		lane.get(prefetchDistance).Prefetch()
	}
	first := q.entries.getFirst()
	q.entries.removeFirst(first.keyCount)
	caller := first.GetCaller()
	if a.callerKeyCounts[caller] -= first.keyCount; a.callerKeyCounts[caller] == 0 {
		delete(a.callerKeyCounts, caller)
	}
	a.queuedKeyCounts[q.priority] -= first.keyCount
	a.queuedCount--
}

func (a *Admission) getTimeout(now time.Duration, queued entry, window *Window, priority Priority, state State) time.Duration {
	// The next burst of a key's rejections answers its queue too.
	awaitsRejections := window.MayExhaust && priority == PriorityHigh
	switch {
	case awaitsRejections && now < window.rejectsUntil:
		return GetKeyWaitTimeout(a.Timeout)
	case awaitsRejections:
		return KeyHorizon
	case state == StateStalled:
		return stallTimeout
	case priority == PriorityHigh && now-queued.submittedAt > burstTimeout && a.keepsTurns(queued): // It may wait at each of its windows.
		return stallTimeout + burstTimeout
	case priority == PriorityHigh && state != StateOverloaded && a.queuedKeyCounts[priority] < a.sampledKeyCounts[1]*15/16:
		return 2 * burstTimeout // The queues are draining. Idle windows need time to grow, so a burst takes longer than the same steady load.
	case priority == PriorityHigh || state == StateOverloaded:
		return burstTimeout
	case priority == PriorityLow:
		return GetQueueTimeout(a.Timeout)
	case queued.hasQueuedAtKey:
		return GetKeyWaitTimeout(a.Timeout) + burstTimeout
	default:
		return stallTimeout + burstTimeout
	}
}
