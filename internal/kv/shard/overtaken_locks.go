package shard

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/mvcc"
)

// About 1% of the healthy locks are overtaken too, so the reads that can gain limit the settlements. A read of one
// key allows settlementsPerKeyRead, and one that meets every lock of the shard maxSettlementCredit.
const (
	settlementsPerKeyRead = 8
	maxSettlementCredit   = 256
)

var pathOvertaken = coverage.NewPath("lock_overtaken")

// overtakenLocks finds orphans before their timeout, while reads wait for locks. A coordinator commits its locks
// nearly in the order of their grants, however slow it is. So a fast lock is settled once its
// coordinator has committed one that is younger by more than happens to 99% of the healthy ones.
type overtakenLocks struct {
	// trackUntil is readerMemory after the last read that locks could delay.
	trackUntil time.Duration
	// settlementCredit is the number of overtaken locks that may still be settled.
	settlementCredit int
	progress         map[client]*clientProgress
	// sender is the progress of the client whose batch is being handled, or nil.
	sender *clientProgress
	// leads has, for each committed fast lock, how much younger its client's youngest committed lock was.
	leads lockTimeout
}

type clientProgress struct {
	// grants have not been overtaken, and are oldest first.
	grants []grantRange
	// youngestGrantAt is the latest GrantedAt of the client's committed locks, and earlierGrantAt the same before this batch.
	youngestGrantAt, earlierGrantAt time.Duration
}

// grantRange is the slots in (afterSlot, lastSlot], which one batch was granted.
type grantRange struct {
	afterSlot, lastSlot kv.LockSlot
	grantedAt           time.Duration
}

// trackOvertakenLocks is called for a read that locks can delay.
func (l *leader) trackOvertakenLocks(meetsEveryLock bool) {
	l.trackUntil = l.now + readerMemory
	if l.settlementCredit = min(l.settlementCredit+settlementsPerKeyRead, maxSettlementCredit); meetsEveryLock {
		l.settlementCredit = maxSettlementCredit
	}
}

// beginClientBatch returns the argument of finishClientBatch.
func (l *leader) beginClientBatch(from client) (afterSlot kv.LockSlot) {
	if l.now >= l.trackUntil {
		l.progress = nil
		return 0
	}
	if l.sender = l.progress[from]; l.sender == nil {
		if l.progress == nil || len(l.progress) > maxClients {
			l.progress = map[client]*clientProgress{}
		}
		l.sender = &clientProgress{}
		l.progress[from] = l.sender
	}
	return l.evaluator.GetLastSlot()
}

// addLifetime takes a lock that its own coordinator commits, and whose attempt has not waited.
func (l *leader) addLifetime(lock *mvcc.Lock) {
	if l.timeout.add(l.now-lock.GrantedAt, l.now); l.sender != nil && lock.MinCommitTS != 0 {
		l.leads.add(max(l.sender.earlierGrantAt-lock.GrantedAt, 0), l.now)
		l.sender.youngestGrantAt = max(l.sender.youngestGrantAt, lock.GrantedAt)
	}
}

func (l *leader) finishClientBatch(afterSlot kv.LockSlot) {
	sender := l.sender
	if l.sender = nil; sender == nil {
		return
	}
	if lastSlot := l.evaluator.GetLastSlot(); lastSlot > afterSlot {
		sender.grants = append(sender.grants, grantRange{afterSlot, lastSlot, l.now})
	}
	for len(sender.grants) > 0 && l.now-sender.grants[0].grantedAt > maxLockTimeout {
		sender.grants = sender.grants[1:]
	}
	if sender.earlierGrantAt == sender.youngestGrantAt {
		return
	}
	sender.earlierGrantAt = sender.youngestGrantAt
	maxLead, isKnown := l.leads.getPercentile99(l.now)
	for isKnown && len(sender.grants) > 0 && sender.youngestGrantAt-sender.grants[0].grantedAt >= maxLead {
		for slot := sender.grants[0].afterSlot + 1; slot <= sender.grants[0].lastSlot && l.settlementCredit > 0; slot++ {
			if lock := l.evaluator.FindLockInSlot(slot); lock != nil && lock.MinCommitTS != 0 {
				pathOvertaken.Record()
				l.settlementCredit--
				l.settleLock(lock)
			}
		}
		sender.grants = sender.grants[1:]
	}
}
