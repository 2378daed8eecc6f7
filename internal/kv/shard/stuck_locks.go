package shard

import (
	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/mvcc"
)

// stuckTimeout outlasts a failover. A lock whose settlement has taken as long is stuck: a shard that decides
// it is unavailable. It then delays only the requests that need its outcome (journal/limits.md).
const stuckTimeout = 2 * flow.FailoverTimeout

var pathStuckLockSkipped = coverage.NewPath("stuck_lock_skipped")

func (l *leader) isStuck(lock *mvcc.Lock) bool {
	if lock == nil || !lock.IsSettling || l.now-lock.GrantedAt < stuckTimeout {
		return false
	}
	open := l.resolutions[getResolutionID(lock)]
	return open != nil && l.now-open.startedAt >= stuckTimeout
}

// summarizeSkippedLocks takes a scan that has just stopped waiting.
func (l *leader) summarizeSkippedLocks(r *read) (skipped kv.SkippedLocks) {
	l.visitLocks(r, func(lock *mvcc.Lock) bool {
		pathStuckLockSkipped.Record()
		if skipped.Count++; skipped.Count == 1 || lock.StartTS < skipped.MinStartTS {
			skipped.MinStartTS = lock.StartTS
		}
		return true
	})
	return skipped
}

// findStuckWaits ends the waits that a lock must not cause once it is stuck.
func (l *leader) findStuckWaits() {
	for _, queue := range l.queues {
		if queue.row.ExclusiveChangePriority != 0 && l.isStuck(queue.row.OldestLock()) {
			l.updateExclusiveChangePriority(queue)
		}
	}
	hasReleasedRead := false
	for index := range l.blockedReads {
		blocked := &l.blockedReads[index]
		if blocked.isStuck || l.now-blocked.blockerGrantedAt < stuckTimeout {
			continue
		}
		if blocked.isStuck = l.isStuck(l.evaluator.FindLockInSlot(blocked.blockerSlot)); blocked.isStuck && blocked.read.bounds.SkipsStuckLocks {
			blocked.blockerSlot, hasReleasedRead = 0, true
		}
	}
	if hasReleasedRead {
		l.unblockReads()
	}
}
