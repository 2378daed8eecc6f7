package mvcc

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// PrefetchListed loads what the next GroupSize commits from first on will touch into the CPU cache.
func (e *Evaluator) PrefetchListed(commits kv.CommitList, first int) {
	var group [GroupSize]*Lock
	locks := group[:0]
	for index := first; index < min(first+GroupSize, commits.Len()); index++ {
		if lock := e.locks.find(commits.Get(index).Slot); lock != nil {
			locks = append(locks, lock)
		}
	}
	for _, lock := range locks {
		prefetch.Object(lock)
	}
	for _, lock := range locks {
		prefetch.Prefix(lock.row, committedRowSize)
	}
	for _, lock := range locks {
		if lock.row.sharedCount > 0 {
			prefetch.Object(e.sharedLocks.getBucket(lock.row, lock.StartTS))
			prefetch.Object(lock.previous)
			prefetch.Object(lock.next)
		}
	}
}

// FindListed returns the lock that commit names, or nil. A new leader may have given that slot to
// another lock of the same attempt, so the commit of a primary takes no secondary's lock (S2).
func (e *Evaluator) FindListed(commit kv.ListedCommit, isPrimary bool) *Lock {
	lock := e.locks.find(commit.Slot)
	if lock == nil || lock.StartTS != commit.StartTS || isPrimary && !lock.isPrimary {
		return nil
	}
	return lock
}

// NeedsHistoryToCommit reports a counter's lock from an earlier leader, whose row has not been loaded.
func (l *Lock) NeedsHistoryToCommit() bool { return l.kind.IsCounter() && !l.row.isLoaded }

// CommitListed commits a result of FindListed that needs no history. It returns the lock's row, which is valid until the next Pin.
func (e *Evaluator) CommitListed(lock *Lock, commitTS keyspace.Timestamp, now time.Duration) *Row {
	row := lock.row
	e.commitLock(lock, commitTS, now)
	return row
}
