package mvcc

import (
	"bytes"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// These lookups run on the shard's loop. They use the resident rows, the write buffers and the store's
// filter, and report a key as unknown if it needs the disk. A Reader then finds it in the background.

// maxInlineCellCount bounds the buffered cells that a lookup on the loop visits.
const maxInlineCellCount = 512

// queuePrefetch selects key, which is in the shard's range, for prefetchLookups.
func (s *State) queuePrefetch(key []byte, hash uint64) {
	if s.mayBeResident(key) {
		s.table.QueuePrefetch(key)
	} else {
		s.queueLookupPrefetch(key, hash)
	}
}

// queueLookupPrefetch is queuePrefetch for a key that the resident rows lack.
func (s *State) queueLookupPrefetch(key []byte, hash uint64) {
	s.queuedLookups = append(s.queuedLookups, storage.HashedKey{Position: keyspace.GetPosition(key), Hash: hash})
}

// prefetchLookups overlaps the cache misses of the queued keys in findResident or visitInMemory.
func (s *State) prefetchLookups() {
	if s.table != nil {
		s.table.Prefetch()
	}
	for _, key := range s.queuedLookups {
		s.active.prefetchHead(key.Hash)
		s.frozen.prefetchHead(key.Hash)
	}
	s.view.PrefetchKeys(s.queuedLookups)
	s.queuedLookups = s.queuedLookups[:0]
}

// visitInMemory visits the buffered cells of key, newest first, and reports whether no other cell can matter.
func (s *State) visitInMemory(key []byte, hash uint64, visit func(storage.Cell) (needsMore bool, err error)) (isComplete bool) {
	cellCount := 0
	for _, buffer := range [...]*writeBuffer{s.active, s.frozen} {
		buffer.updateIndex()
		for number := buffer.findHead(hash); number != 0; number = buffer.previous[number-1] {
			cell := buffer.getCell(buffer.locators[number-1])
			if !bytes.Equal(cell.Key, key) {
				continue
			}
			needsMore, err := visit(cell)
			if cellCount++; !needsMore || cellCount > maxInlineCellCount {
				return !needsMore && err == nil
			}
		}
	}
	return !s.view.MayContain(keyspace.GetPosition(key), hash)
}

// loadResident gives row its latest cell, if that is resident. It is all that a counter needs.
func (s *State) loadResident(row *Row) {
	if cell, isFound := s.findResident(row.key); isFound {
		needsMore, err := row.addCell(cell)
		row.hasLatest, row.isLoaded = err == nil, err == nil && !needsMore
	}
}

// loadBuffered loads row if none of the cells that matter is in the store.
func (s *State) loadBuffered(row *Row) {
	if !s.mayBeBuffered(row.hash) {
		row.isLoaded = !s.view.MayContain(keyspace.GetPosition(row.key), row.hash)
		return
	}
	var history History
	if s.visitInMemory(row.key, row.hash, history.addCell) {
		row.SetHistory(&history)
	}
}

// mayBeBuffered reports whether a write buffer has a cell of a key with the low half of hash.
func (s *State) mayBeBuffered(hash uint64) bool {
	s.active.updateIndex()
	s.frozen.updateIndex()
	return s.active.findHead(hash) != 0 || s.frozen.findHead(hash) != 0
}

// ReadInMemory returns the row of key at snapshotTS as Reader.Read does, unless that needs the disk.
func (s *State) ReadInMemory(key []byte, snapshotTS keyspace.Timestamp) (row kv.Row, isKnown bool) {
	hash := hashKey(key)
	if cell, isFound := s.findResident(key); isFound {
		if needsMore, err := addCellAt(&row, cell, snapshotTS); err == nil && (!needsMore || row.Kind == kv.RowValue) {
			return row, true
		}
		row = kv.Row{}
	}
	isKnown = s.visitInMemory(key, hash, func(cell storage.Cell) (bool, error) { return addVisibleCell(&row, cell, snapshotTS) })
	return row, isKnown
}

// PrefetchReads starts the cache misses of ReadInMemory for up to GroupSize keys.
func (s *State) PrefetchReads(keys [][]byte) {
	for _, key := range keys {
		if s.keys.Contains(keyspace.GetPosition(key)) {
			s.queuePrefetch(key, hashKey(key))
		}
	}
	s.prefetchLookups()
}

// FindOldestLocks is FindOldestLock for up to GroupSize keys, whose cache misses overlap.
func (e *Evaluator) FindOldestLocks(keys [][]byte, locks *[GroupSize]*Lock) {
	var hashes [GroupSize]uint64
	for i, key := range keys {
		hashes[i] = hashKey(key)
		e.rows.prefetchSlot(hashes[i])
	}
	for _, hash := range hashes[:len(keys)] {
		if row, _ := e.rows.findCandidate(hash, uint32(hash)); row != nil {
			prefetch.Object(row)
		}
	}
	for i, key := range keys {
		locks[i] = nil
		if row := e.rows.find(key, hashes[i]); row != nil && row.OldestLock() != nil {
			locks[i] = row.OldestLock()
			prefetch.Object(&locks[i].Slot)
		}
	}
}
