package mvcc

import (
	"unsafe"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// Row is the leader's view of one key while anything refers to it. It stays in
// the Evaluator at least while it is pinned. The fields that a commit uses come first.
type Row struct {
	pinCount int32
	isLoaded bool
	// hasLatest is set if History has the latest version, although it may lack earlier decisions.
	hasLatest bool
	// IsLoadQueued belongs to the caller, which reads the row once for all the commands that wait for it.
	IsLoadQueued bool
	// HoldsIncrements belongs to the caller, which sets it once a waiter IsStarved.
	HoldsIncrements bool
	// lastEntryNumber is that of the leader's last entry that has written the key, counted from 1.
	lastEntryNumber uint64
	hash            uint64

	locks lockList
	// One lock is found without hashing; sharedCount others are in Evaluator.sharedLocks.
	inlineLock    *Lock
	inlineStartTS keyspace.Timestamp
	sharedCount   int32
	// WaiterCount belongs to the caller, which keeps the row's wait queue.
	WaiterCount int32
	reserve     reservation
	// QueuedPrewriteCount belongs to the caller, and counts the prewrites in its load queue.
	QueuedPrewriteCount int32
	// maxScorePeriod is the getSalesPeriod in which recentSales has given the row its highest score, or zero.
	maxScorePeriod uint32
	// reservingLocks is nil until the row has had one.
	reservingLocks *reservingLocks
	// History is complete only if isLoaded.
	History

	key []byte
	// standby may be nil.
	standby *standbyOrders
	// ExclusiveChangePriority belongs to the caller. It is that of the oldest waiting exclusive change, or zero.
	ExclusiveChangePriority keyspace.Timestamp
}

// committedRowSize is the part of a Row that a commit uses.
const committedRowSize = int(unsafe.Offsetof(Row{}.History) + unsafe.Offsetof(History{}.earlier))

// Key returns the row's key.
func (r *Row) Key() []byte { return r.key }

// OldestLock returns the row's first lock, or nil. Lock.NextInRow continues.
func (r *Row) OldestLock() *Lock { return r.locks.first }

// SetHistory completes the row with the result of a Reader that was made while
// the row was pinned.
func (r *Row) SetHistory(loaded *History) {
	if r.isLoaded {
		return
	}
	// A secondary value commits without a load, perhaps after the Reader was made.
	unloaded := r.History
	r.History, r.isLoaded = *loaded, true
	r.addVersion(unloaded.latest, unloaded.value)
	r.earlier = append(r.earlier, unloaded.earlier...)
}
