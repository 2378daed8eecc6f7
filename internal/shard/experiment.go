package shard

import (
	"github.com/jorvik-market/jorvik/internal/mvcc"
)

var followerLoadedRows = newCounter("jorvik_shard_follower_loaded_rows_total", "Keys whose history a follower looked up.")

// startFollowerLoad loads one batch at a time, as the leader's loader does.
func (m *machine) startFollowerLoad() {
	if m.isLoading {
		return
	}
	keys := m.Lookups.TakeKeys()
	if len(keys) == 0 {
		return
	}
	m.isLoading = true
	followerLoadedRows.Add(float64(len(keys)))
	reader := m.NewReader(keys)
	var err error
	m.loop.Background(func() { _, err = reader.Load() }, func() {
		if m.isLoading = false; err != nil {
			m.group.Fail(err)
		}
	})
}

// settleIfExpired lets an optimistic prewrite, which never queues, resolve a stale lock.
func (l *leader) settleIfExpired(lock *mvcc.Lock) {
	if lock != nil && l.now-lock.GrantedAt >= max(l.timeout.get(l.now), getMinimumTimeout(lock.RetryCount)) {
		l.settleLock(lock)
	}
}

// grantExclusiveLock evaluates waiters only until one holds the lock, so that a
// handover does not depend on the length of the queue.
func (l *leader) grantExclusiveLock(queue *waitQueue) {
	for len(queue.waiters) > 0 && queue.row.OldestLock() == nil {
		first := queue.waiters[0]
		l.reply(first, l.evaluator.Evaluate(queue.row, &first.Command, l.now))
		queue.waiters = queue.waiters[1:]
		queue.row.WaiterCount--
	}
}
