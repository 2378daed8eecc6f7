package mvcc

import (
	"bytes"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
)

// Row is the leader's view of one key while anything refers to it. It stays in
// the Evaluator as long as it is pinned.
type Row struct {
	// History is complete only if isLoaded.
	History
	key      []byte
	hash     uint64
	next     *Row
	pinCount int32
	isLoaded bool
	// IsLoadQueued belongs to the caller, which reads the row once for all the commands that wait for it.
	IsLoadQueued bool
	// These two belong to the caller, which keeps the row's wait queue.
	WaiterCount int32
	// GateChangePriority is that of the oldest waiting SetGate, or zero.
	GateChangePriority keyspace.Timestamp

	locks lockList
	// One lock is found without hashing; sharedCount others are in Evaluator.sharedLocks.
	inlineLock    *Lock
	inlineStartTS keyspace.Timestamp
	sharedCount   int32
	// QueuedPrewriteCount belongs to the caller, and counts the prewrites in its load queue.
	QueuedPrewriteCount int32
	reserve             reservation
	// unitsByPrimary, unless nil, sums the locked decrements by the hash of their primary key.
	unitsByPrimary map[uint64]uint64
	// inlineKey holds a key of typical size, in the cache lines of its row.
	inlineKey [64]byte
}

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
	// An InsertDependent commits without a load, perhaps after the Reader was made.
	unloaded := r.History
	r.History, r.isLoaded = *loaded, true
	r.addVersion(unloaded.latest, unloaded.value)
	r.earlier = append(r.earlier, unloaded.earlier...)
}

// rowTable is a chained hash table of pinned rows. Unlike a map it takes byte
// slices as keys without copying them, and it reuses its rows.
type rowTable struct {
	buckets []*Row
	count   int
	free    []*Row
}

func (t *rowTable) getBucket(hash uint64) **Row { return &t.buckets[hash&uint64(len(t.buckets)-1)] }

func (t *rowTable) find(key []byte, hash uint64) *Row {
	row := *t.getBucket(hash)
	for row != nil && (row.hash != hash || !bytes.Equal(row.key, key)) {
		row = row.next
	}
	return row
}

func (t *rowTable) add(key []byte, hash uint64) *Row {
	if t.count++; 2*t.count > len(t.buckets) {
		t.grow()
	}
	row := popFree(&t.free)
	if row == nil {
		row = &Row{}
	}
	row.key, row.hash = append(row.inlineKey[:0], key...), hash
	t.link(row)
	return row
}

func (t *rowTable) link(row *Row) {
	bucket := t.getBucket(row.hash)
	row.next, *bucket = *bucket, row
}

func (t *rowTable) grow() {
	old := t.buckets
	t.buckets = make([]*Row, 2*len(old))
	for _, row := range old {
		for row != nil {
			next := row.next
			t.link(row)
			row = next
		}
	}
}

func (t *rowTable) remove(row *Row) {
	link := t.getBucket(row.hash)
	for *link != row {
		link = &(*link).next
	}
	*link = row.next
	*row = Row{}
	t.free = append(t.free, row)
	t.count--
}

// popFree returns the last element of a free list, or nil.
func popFree[T any](free *[]*T) *T {
	last := len(*free) - 1
	if last < 0 {
		return nil
	}
	prefetch.Element(*free, last-prefetch.GroupSize/2)
	popped := (*free)[last]
	*free = (*free)[:last]
	return popped
}
