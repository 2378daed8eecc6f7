package flow

import "sync/atomic"

// Caller stands for a token or a connection. Callers get equal shares of an overloaded resource, by the keys
// that they use. All transactions without a Caller count as one more. The zero value is ready for use.
type Caller struct {
	// inboxKeyCount counts the caller's keys in all inboxes of one Inboxes.
	inboxKeyCount atomic.Int64
}

// laneQuantum is how many keys a caller is served before the next.
const laneQuantum = 64

// fairQueue has a FIFO lane for each caller, and serves the lanes by deficit round robin.
type fairQueue[T any] struct {
	// lanes holds those that have elements. The first has credit.
	lanes        fifo[*lane[T]]
	laneByCaller map[*Caller]*lane[T]
	// spare is the last lane that became empty, whose memory a single caller thus reuses.
	spare *lane[T]
	count int
}

type lane[T any] struct {
	caller   *Caller
	elements fifo[T]
	// credit is the number of keys that the lane may still be served in its turn. keyCount counts those of elements.
	credit, keyCount int
}

func (q *fairQueue[T]) push(caller *Caller, element T, keyCount int) {
	target := q.laneByCaller[caller]
	if target == nil {
		if target, q.spare = q.spare, nil; target == nil {
			target = new(lane[T])
		}
		if q.laneByCaller == nil {
			q.laneByCaller = map[*Caller]*lane[T]{}
		}
		target.caller, target.credit, q.laneByCaller[caller] = caller, laneQuantum, target
		q.lanes.push(target)
	}
	target.elements.push(element)
	target.keyCount += keyCount
	q.count++
}

func (q *fairQueue[T]) getFirst() T { return q.lanes.getFirst().elements.getFirst() }

// removeFirst takes the keyCount with which the first element was pushed.
func (q *fairQueue[T]) removeFirst(keyCount int) {
	first := q.lanes.getFirst()
	first.elements.removeFirst()
	first.credit, first.keyCount, q.count = first.credit-keyCount, first.keyCount-keyCount, q.count-1
	if first.elements.count == 0 {
		delete(q.laneByCaller, first.caller)
		q.spare = q.lanes.removeFirst()
	}
	q.skipLanesInDebt()
}

// rotate lets the next lane be the first.
func (q *fairQueue[T]) rotate() { q.lanes.push(q.lanes.removeFirst()) }

func (q *fairQueue[T]) skipLanesInDebt() {
	for q.lanes.count > 0 && q.lanes.getFirst().credit <= 0 {
		q.lanes.getFirst().credit += laneQuantum
		q.rotate()
	}
}

// getLaneState returns the keys that caller has queued, and whether another caller has queued any.
func (q *fairQueue[T]) getLaneState(caller *Caller) (keyCount int, hasOthers bool) {
	if own := q.laneByCaller[caller]; own != nil {
		return own.keyCount, q.lanes.count > 1
	}
	return 0, q.lanes.count > 0
}
