package shard

import (
	"iter"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/mvcc"
)

var (
	pathScanBlocked     = coverage.NewPath("scan_blocked_by_fast_lock")
	pathScanSkippedLock = coverage.NewPath("scan_skipped_fast_lock")
)

// read is an OpRead, an OpScan, or the lock scan of an OpSetSafePoint or an
// OpCloseOldAttempts. It waits only for the locks that existed when it arrived:
// later ones commit above its snapshot (S1, S11, S18).
type read struct {
	request
	lastSlot kv.LockSlot
	// blockerSlot is that of the lock that last blocked it, which each round examines before it searches again.
	blockerSlot kv.LockSlot
	bounds      kv.ScanBounds
	// settledSnapshots has the snapshot of each key of an OpReadSettled.
	settledSnapshots []keyspace.Timestamp
}

func (l *leader) startRead(r *request) {
	started := read{request: *r, lastSlot: l.evaluator.GetLastSlot()}
	if r.Op.IsRead() {
		bounds, pushTS, err := r.DecodeReadValue()
		if err != nil {
			l.refuseInvalid(r)
			return
		}
		started.bounds = bounds
		l.observeRead(r.StartTS, pushTS)
	}
	if !l.tryUnblock(&started) {
		started.HasWaited = true
		l.blockedReads = append(l.blockedReads, started)
	}
}

// getBlockers returns the locks that r must wait for, oldest first.
func (l *leader) getBlockers(r *read) iter.Seq[*mvcc.Lock] {
	return func(yield func(*mvcc.Lock) bool) {
		if r.Op == kv.OpRead {
			for key := r.Key; key != nil; key = kv.FindCounterKey(key) {
				for lock := l.evaluator.FindOldestLock(key); lock != nil && lock.Slot <= r.lastSlot; lock = lock.NextInRow() {
					if r.isBlockedBy(lock) && (len(key) == len(r.Key) || lock.WritesKey(r.Key)) && !yield(lock) {
						return
					}
				}
			}
			return
		}
		locks := l.evaluator.GetLocks()
		if r.Op == kv.OpScan {
			locks = l.evaluator.GetLocksNear(r.Key, r.bounds.End)
		}
		for slot, lock := range locks {
			if slot > r.lastSlot || r.isBlockedBy(lock) && !yield(lock) {
				return
			}
		}
	}
}

// isBlockedBy takes a lock that was granted before the read arrived.
func (r *read) isBlockedBy(lock *mvcc.Lock) bool {
	isInScan := r.Op != kv.OpScan || lock.WritesKeyIn(r.Key, r.bounds.End)
	isAboveSnapshot := r.Op.IsRead() && (lock.MinCommitTS > r.StartTS || lock.Failure != 0)
	if r.Op == kv.OpScan && isInScan {
		recordScannedLock(lock, r.StartTS)
	}
	return lock.StartTS <= r.StartTS && !isAboveSnapshot && isInScan
}

func recordScannedLock(lock *mvcc.Lock, snapshotTS keyspace.Timestamp) {
	switch {
	case lock.MinCommitTS == 0 || lock.StartTS > snapshotTS:
	case lock.MinCommitTS > snapshotTS:
		pathScanSkippedLock.Record()
	default:
		pathScanBlocked.Record()
	}
}

// tryUnblock moves r into the open round if no lock blocks it.
func (l *leader) tryUnblock(r *read) bool {
	if lock := l.evaluator.FindLockInSlot(r.blockerSlot); lock != nil && r.isBlockedBy(lock) {
		return false
	}
	for lock := range l.getBlockers(r) {
		r.blockerSlot = lock.Slot
		return false
	}
	if !r.Op.IsRead() {
		l.replyWithRangeEnd(&r.request)
	} else {
		l.open.reads = append(l.open.reads, *r)
	}
	return true
}

// unblockReads runs before each round, since a settlement always causes one.
func (l *leader) unblockReads() {
	blocked := l.blockedReads[:0]
	for i := range l.blockedReads {
		if r := &l.blockedReads[i]; !l.tryUnblock(r) {
			blocked = append(blocked, *r)
		}
	}
	clear(l.blockedReads[len(blocked):])
	l.blockedReads = blocked
}

// addReadReply checks the safe point after the read (S11).
func (l *leader) addReadReply(replies *outbox, r *read, reply *kv.Reply) {
	reply.Status = kv.StatusOK
	if r.StartTS < l.machine.SafePoint() {
		*reply = kv.Reply{Status: kv.StatusBelowSafePoint}
	}
	reply.HasWaited = r.HasWaited
	replies.add(l, &r.request, reply)
}
