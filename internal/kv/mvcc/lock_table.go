package mvcc

import "github.com/jorvik-market/jorvik/internal/base/keyspace"

// oddMultiplier scatters consecutive timestamps over a hash table.
const oddMultiplier = 0x9e3779b97f4a7c15

// lockTable is a chained hash table of the locks that share a row with others. A hot
// key adds and removes one per order, which would fill a map with tombstones.
type lockTable struct {
	buckets []*Lock
	count   int
}

// getBucket gives a row's consecutive attempts adjacent buckets, so that a batch of a hot key reads few cache lines.
func (t *lockTable) getBucket(row *Row, startTS keyspace.Timestamp) **Lock {
	const adjacentCount = 64
	hash := (row.hash+uint64(startTS/adjacentCount))*oddMultiplier>>32 + uint64(startTS)
	return &t.buckets[hash&uint64(len(t.buckets)-1)]
}

// find returns a lock, or nil. The table must not be empty.
func (t *lockTable) find(row *Row, startTS keyspace.Timestamp) *Lock {
	lock := *t.getBucket(row, startTS)
	for lock != nil && (lock.StartTS != startTS || lock.row != row) {
		lock = lock.nextInBucket
	}
	return lock
}

func (t *lockTable) add(lock *Lock) {
	if t.count++; 4*t.count > len(t.buckets) {
		t.grow()
	}
	t.link(lock)
}

func (t *lockTable) link(lock *Lock) {
	bucket := t.getBucket(lock.row, lock.StartTS)
	lock.nextInBucket, *bucket = *bucket, lock
}

func (t *lockTable) grow() {
	old := t.buckets
	t.buckets = make([]*Lock, max(2*len(old), 16))
	for _, lock := range old {
		for lock != nil {
			next := lock.nextInBucket
			t.link(lock)
			lock = next
		}
	}
}

func (t *lockTable) remove(lock *Lock) {
	link := t.getBucket(lock.row, lock.StartTS)
	for *link != lock {
		link = &(*link).nextInBucket
	}
	*link = lock.nextInBucket
	t.count--
}
