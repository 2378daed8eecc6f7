package shard

import (
	"cmp"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/mvcc"
)

// waiterTimeout drops a waiter or blocked read that its router has stopped
// repeating. Otherwise each waiter of a dead gateway would in turn hold the key
// for a lock timeout.
const waiterTimeout = flow.WaiterTimeout

// waitQueues holds the requests that wait for a lock to settle. A queue pins its row.
type waitQueues struct {
	queues     []*waitQueue
	queueByRow map[*mvcc.Row]*waitQueue
	// settledQueues have had a lock settle since their waiters were evaluated.
	settledQueues []*waitQueue
}

type waitQueue struct {
	row *mvcc.Row
	// waiters are in priority order. A fence has priority zero, so it goes first.
	waiters   []*request
	isSettled bool
	// starvedAtSlot is the last slot when row.HoldsIncrements was set.
	starvedAtSlot kv.LockSlot
	// rolledBack holds the start_ts of the rollbacks since the waiters were evaluated.
	rolledBack map[keyspace.Timestamp]bool
}

// getQueue returns the queue of row, which it creates if needed. Even an empty queue gets the row's stale locks settled once.
func (l *leader) getQueue(row *mvcc.Row) *waitQueue {
	queue := l.queueByRow[row]
	if queue == nil {
		queue = &waitQueue{row: l.evaluator.Pin(row.Key())}
		if l.queueByRow == nil {
			l.queueByRow = map[*mvcc.Row]*waitQueue{}
		}
		l.queues, l.queueByRow[row] = append(l.queues, queue), queue
	}
	return queue
}

func (l *leader) addWaiter(row *mvcc.Row, r *request) {
	queue := l.getQueue(row)
	l.open.replies.add(l, &request{Command: kv.Command{ID: r.ID | kv.WaitNotice}, client: r.client}, &kv.Reply{Status: kv.StatusOK})
	added := new(*r)
	index, isRepeated := slices.BinarySearchFunc(queue.waiters, added, func(a, b *request) int {
		return cmp.Or(cmp.Compare(a.Priority, b.Priority), cmp.Compare(a.client.session, b.client.session), cmp.Compare(a.ID, b.ID))
	})
	if isRepeated {
		added.QueuedAtSlot = queue.waiters[index].QueuedAtSlot
		queue.waiters[index] = added
		return
	}
	added.QueuedAtSlot = l.evaluator.GetLastSlot()
	queue.waiters = slices.Insert(queue.waiters, index, added)
	row.WaiterCount++
	lockWaits.Inc()
	if added.isExclusiveChange() {
		l.updateExclusiveChangePriority(queue)
	}
}

func (q *waitQueue) removeWaiters(shouldRemove func(*request) bool) {
	q.waiters = slices.DeleteFunc(q.waiters, shouldRemove)
	q.row.WaiterCount = int32(len(q.waiters))
}

func (r *request) isExclusiveChange() bool { return r.Op.IsPrewrite() && r.Kind.IsExclusiveChange() }

// updateExclusiveChangePriority makes all requests that are younger than a waiting exclusive change wait behind it,
// unless it waits for a stuck lock.
func (l *leader) updateExclusiveChangePriority(queue *waitQueue) {
	row := queue.row
	formerPriority := row.ExclusiveChangePriority
	row.ExclusiveChangePriority = 0
	if index := slices.IndexFunc(queue.waiters, (*request).isExclusiveChange); index >= 0 && !l.isStuck(row.OldestLock()) {
		row.ExclusiveChangePriority = queue.waiters[index].Priority
	}
	if formerPriority != 0 && row.ExclusiveChangePriority != formerPriority && len(queue.waiters) > 0 {
		l.scheduleEvaluation(queue)
	}
}

// updateStarvation holds back the row's increments from when a waiter is starved until all decrements that waited then
// have an answer, unless they wait for a stuck lock. It follows a whole pass over the waiters, so one drain answers all.
func (l *leader) updateStarvation(queue *waitQueue) {
	row := queue.row
	wasHeld := row.HoldsIncrements
	if !wasHeld {
		queue.starvedAtSlot = l.evaluator.GetLastSlot()
	}
	row.HoldsIncrements = slices.ContainsFunc(queue.waiters, func(w *request) bool {
		return wasHeld && w.Delta < 0 && w.QueuedAtSlot <= queue.starvedAtSlot || !wasHeld && row.IsStarved(&w.Command)
	}) && !l.isStuck(row.OldestLock())
	if wasHeld && !row.HoldsIncrements && len(queue.waiters) > 0 {
		l.scheduleEvaluation(queue)
	}
}

// removePrewrites drops the queued prewrites of an attempt that was rolled back, before any waiter is
// evaluated. A pass over the queue for each of a burst of rollbacks would block the shard for seconds.
func (l *leader) removePrewrites(row *mvcc.Row, startTS keyspace.Timestamp) {
	queue := l.queueByRow[row]
	if queue.rolledBack == nil {
		queue.rolledBack = map[keyspace.Timestamp]bool{}
	}
	queue.rolledBack[startTS] = true
	l.scheduleEvaluation(queue)
}

// markSettled notes that a lock on row has settled. Waiters go ahead of the rest
// of the batch if the row is now free; otherwise once per task is enough.
func (l *leader) markSettled(row *mvcc.Row) {
	queue := l.queueByRow[row]
	if row.OldestLock() == nil {
		l.evaluateWaiters(queue)
	} else {
		l.scheduleEvaluation(queue)
	}
}

func (l *leader) scheduleEvaluation(queue *waitQueue) {
	if !queue.isSettled {
		queue.isSettled = true
		l.settledQueues = append(l.settledQueues, queue)
	}
}

func (l *leader) wakeWaiters() {
	for index := 0; index < len(l.settledQueues); index++ { // An evaluation may schedule another.
		queue := l.settledQueues[index]
		queue.isSettled = false
		l.evaluateWaiters(queue)
	}
	l.settledQueues = l.settledQueues[:0]
}

// evaluateWaiters evaluates every waiter, so one that fits passes one that does not.
func (l *leader) evaluateWaiters(queue *waitQueue) {
	queue.removeWaiters(func(w *request) bool {
		if w.Op.IsPrewrite() && queue.rolledBack[w.StartTS] {
			l.reply(w, &kv.Reply{Status: kv.StatusRolledBack})
			return true
		}
		var reply kv.Reply
		if l.evaluator.Evaluate(queue.row, &w.Command, l.now, &reply); reply.Status != mvcc.MustWait {
			reply.HasWaited = true
			l.finishEvaluation(w, &reply)
		}
		return reply.Status != mvcc.MustWait
	})
	queue.rolledBack = nil
	l.updateExclusiveChangePriority(queue)
	l.updateStarvation(queue)
}

// pruneQueues drops expired waiters and reads, and empty queues.
func (l *leader) pruneQueues() {
	l.blockedReads = slices.DeleteFunc(l.blockedReads, func(r blockedRead) bool { return l.now-r.arrivedAt > waiterTimeout })
	l.queues = slices.DeleteFunc(l.queues, func(queue *waitQueue) bool {
		waiterCount := len(queue.waiters)
		queue.removeWaiters(func(w *request) bool { return l.now-w.receivedAt > waiterTimeout })
		if len(queue.waiters) < waiterCount {
			l.updateExclusiveChangePriority(queue)
		}
		if queue.row.HoldsIncrements {
			l.updateStarvation(queue)
		}
		if len(queue.waiters) > 0 {
			return false
		}
		delete(l.queueByRow, queue.row)
		l.evaluator.Unpin(queue.row)
		return true
	})
}
