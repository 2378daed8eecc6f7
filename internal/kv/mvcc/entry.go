package mvcc

import (
	"sync"

	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// Entry is a log entry on the leader that has made it, whose State takes the locks without decoding them.
type Entry struct {
	locks []grantedLock
	// mutationsSize sums the sizes of the mutations of locks.
	mutationsSize int
	effects
}

type grantedLock struct {
	slot kv.LockSlot
	storedLock
}

var entryPool = sync.Pool{New: func() any { return new(Entry) }}

// typicalLockFieldsSize is the size of a logged lock without its mutation.
const typicalLockFieldsSize = 4

// GetSize returns about the size of the entry's locks and effects before they are packed.
func (e *Entry) GetSize() int {
	return len(e.locks)*typicalLockFieldsSize + e.mutationsSize + len(e.data)
}

// GetLockCount returns the number of locks that the entry grants.
func (e *Entry) GetLockCount() int { return len(e.locks) }

// addLock keeps mutation, which must never change.
func (e *Entry) addLock(slot kv.LockSlot, attempt *kv.Attempt, mutation kv.EncodedMutation) {
	prefetch.Ahead(e.locks, len(e.locks)+prefetch.GroupSize/2)
	e.locks = append(e.locks, grantedLock{})
	added := &e.locks[len(e.locks)-1]
	added.slot, added.Attempt, added.mutation = slot, *attempt, mutation
	e.mutationsSize += len(mutation)
}

// Release lets a later entry reuse the memory of e, which must not be used afterwards.
func (e *Entry) Release() {
	e.locks, e.mutationsSize, e.effects = e.locks[:0], 0, effects{data: e.data[:0]}
	entryPool.Put(e)
}

// getOpenEntry returns the entry that gathers the effects until TakeEntry.
func (e *Evaluator) getOpenEntry() *Entry {
	if e.openEntry == nil {
		e.openEntry = entryPool.Get().(*Entry)
	}
	return e.openEntry
}
