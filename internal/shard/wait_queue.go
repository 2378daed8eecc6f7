package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/mvcc"
)

// waiterTimeout drops a waiter or blocked read that its router has stopped
// repeating. Otherwise each waiter of a dead gateway would in turn hold the key
// for a lock timeout.
const waiterTimeout = 2500 * time.Millisecond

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
}

func (l *leader) addWaiter(row *mvcc.Row, r *request) {
	queue := l.queueByRow[row]
	if queue == nil {
		queue = &waitQueue{row: l.evaluator.Pin(row.Key())}
		if l.queueByRow == nil {
			l.queueByRow = map[*mvcc.Row]*waitQueue{}
		}
		l.queues, l.queueByRow[row] = append(l.queues, queue), queue
	}
	l.open.replies.add(l, &request{Command: kv.Command{ID: r.ID | kv.WaitNotice}, client: r.client}, kv.Reply{Status: kv.StatusOK})
	added := new(*r)
	index, isRepeated := slices.BinarySearchFunc(queue.waiters, added, func(a, b *request) int {
		return cmp.Or(cmp.Compare(a.Priority, b.Priority), cmp.Compare(a.client.session, b.client.session), cmp.Compare(a.ID, b.ID))
	})
	if isRepeated {
		queue.waiters[index] = added
		return
	}
	queue.waiters = slices.Insert(queue.waiters, index, added)
	row.WaiterCount++
	lockWaits.Inc()
}

func (q *waitQueue) removeWaiters(shouldRemove func(*request) bool) {
	q.waiters = slices.DeleteFunc(q.waiters, shouldRemove)
	q.row.WaiterCount = int32(len(q.waiters))
}

// removePrewrites drops the queued prewrites of an attempt that was rolled back.
func (l *leader) removePrewrites(row *mvcc.Row, startTS keyspace.Timestamp) {
	l.queueByRow[row].removeWaiters(func(w *request) bool {
		if !w.Op.IsPrewrite() || w.StartTS != startTS {
			return false
		}
		l.reply(w, kv.Reply{Status: kv.StatusRolledBack})
		return true
	})
}

// markSettled notes that a lock on row has settled. Waiters go ahead of the rest
// of the batch if the row is now free; otherwise once per task is enough.
func (l *leader) markSettled(row *mvcc.Row) {
	queue := l.queueByRow[row]
	if row.OldestLock() == nil {
		l.evaluateWaiters(queue)
	} else if !queue.isSettled {
		queue.isSettled = true
		l.settledQueues = append(l.settledQueues, queue)
	}
}

func (l *leader) wakeWaiters() {
	for _, queue := range l.settledQueues {
		queue.isSettled = false
		l.evaluateWaiters(queue)
	}
	l.settledQueues = l.settledQueues[:0]
}

// evaluateWaiters evaluates every waiter, so one that fits passes one that does not.
func (l *leader) evaluateWaiters(queue *waitQueue) {
	queue.removeWaiters(func(w *request) bool {
		reply := l.evaluator.Evaluate(queue.row, &w.Command, l.now)
		if reply.Status != mvcc.MustWait {
			reply.HasWaited = true
			l.reply(w, reply)
		}
		return reply.Status != mvcc.MustWait
	})
}

// pruneQueues drops expired waiters and reads, and empty queues.
func (l *leader) pruneQueues() {
	l.blockedReads = slices.DeleteFunc(l.blockedReads, func(r read) bool { return l.now-r.receivedAt > waiterTimeout })
	l.queues = slices.DeleteFunc(l.queues, func(queue *waitQueue) bool {
		queue.removeWaiters(func(w *request) bool { return l.now-w.receivedAt > waiterTimeout })
		if len(queue.waiters) > 0 {
			return false
		}
		delete(l.queueByRow, queue.row)
		l.evaluator.Unpin(queue.row)
		return true
	})
}
