package shard

import (
	"time"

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
	bounds   kv.ScanBounds
	// settledSnapshots has the snapshot of each key of an OpReadSettled.
	settledSnapshots []keyspace.Timestamp
	skippedLocks     kv.SkippedLocks
}

// blockedRead waits for one lock at a time, so a round costs it only the test of one slot.
type blockedRead struct {
	blockerSlot      kv.LockSlot
	blockerGrantedAt time.Duration
	// arrivedAt is the read's receivedAt.
	arrivedAt time.Duration
	read      *read
	// isStuck is set once the lock in blockerSlot has been found stuck.
	isStuck bool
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
	if lock := l.findBlocker(&started); lock != nil {
		if started.HasWaited = true; !started.isScanOfOnePosition() {
			l.trackOvertakenLocks(r.Op != kv.OpRead)
		}
		l.blockedReads = append(l.blockedReads, blockedRead{lock.Slot, lock.GrantedAt, l.now, new(started), false})
	} else {
		l.addToRound(&started)
	}
}

// visitBlockers visits the locks that r must wait for, oldest first, until visit returns false.
func (l *leader) visitBlockers(r *read, visit func(*mvcc.Lock) bool) {
	l.visitLocks(r, func(lock *mvcc.Lock) bool { return r.bounds.SkipsStuckLocks && l.isStuck(lock) || visit(lock) })
}

// visitLocks is visitBlockers, with the stuck locks that r skips.
func (l *leader) visitLocks(r *read, visit func(*mvcc.Lock) bool) {
	if r.Op == kv.OpRead {
		for key := r.Key; key != nil; key = kv.FindCounterKey(key) {
			for lock := l.evaluator.FindOldestLock(key); lock != nil && lock.Slot <= r.lastSlot; lock = lock.NextInRow() {
				if r.isBlockedBy(lock) && (len(key) == len(r.Key) || lock.WritesKey(r.Key)) && !visit(lock) {
					return
				}
			}
		}
		return
	}
	start, end := l.machine.keys.Start.Key(), l.machine.keys.End.Key()
	if r.Op == kv.OpScan {
		start, end = r.Key, r.bounds.End
	}
	for slot, lock := range l.evaluator.GetLocksNear(start, end) {
		if slot > r.lastSlot || r.isBlockedBy(lock) && !visit(lock) {
			return
		}
	}
}

// findBlocker returns the first lock that r must wait for, or nil.
func (l *leader) findBlocker(r *read) (first *mvcc.Lock) {
	l.visitBlockers(r, func(lock *mvcc.Lock) bool {
		first = lock
		return false
	})
	return first
}

func (r *read) isScanOfOnePosition() bool {
	return r.Op == kv.OpScan && keyspace.GetPosition(r.Key) == keyspace.GetPosition(r.bounds.End)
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

// addToRound takes a read that no lock blocks.
func (l *leader) addToRound(r *read) {
	if r.Op == kv.OpSetSafePoint || r.Op == kv.OpCloseOldAttempts {
		l.replyWithRangeEnd(&r.request)
		return
	}
	if r.Op == kv.OpScan && r.bounds.SkipsStuckLocks {
		r.skippedLocks = l.summarizeSkippedLocks(r)
	}
	if l.open.reads == nil && len(l.spareReads) > 0 {
		last := len(l.spareReads) - 1
		l.open.reads, l.spareReads = l.spareReads[last], l.spareReads[:last]
	}
	l.open.reads = append(l.open.reads, *r)
}

// unblockReads runs before each round, since a settlement always causes one.
func (l *leader) unblockReads() {
	blocked := l.blockedReads[:0]
	for _, each := range l.blockedReads {
		if l.evaluator.FindLockInSlot(each.blockerSlot) == nil {
			lock := l.findBlocker(each.read)
			if lock == nil {
				l.addToRound(each.read)
				continue
			}
			each.blockerSlot, each.blockerGrantedAt, each.isStuck = lock.Slot, lock.GrantedAt, false
		}
		blocked = append(blocked, each)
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
