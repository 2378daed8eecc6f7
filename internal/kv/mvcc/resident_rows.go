package mvcc

import (
	"bytes"
	"encoding/binary"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/resident"
)

// groupSize is how many keys overlap their cache misses.
const groupSize = 32

// versionSize is the length of the commit_ts that ends a resident version.
const versionSize = 8

// residentRows keeps the latest cell of selected keys in memory, on every replica. Each applied
// cell replaces or deletes its key's, so a key that the table has needs no other lookup.
type residentRows struct {
	// table is nil if the shard has no resident rows.
	table      *resident.Table
	budget     *resident.Budget
	isResident kv.ResidencyFunc
	// The stored rows below loadedUntil have been offered to the table.
	loadedUntil []byte
	// checkpointID is that of the last checkpoint that was begun or opened.
	checkpointID            CheckpointID
	finishedCheckpointCount int

	// The first changeCount of changes are queued.
	changes     [groupSize]residentChange
	changeCount int
}

// KeepResident makes the rows that isResident selects stay in memory, as far as budget allows. It must
// precede the first Apply. The rows of the opened checkpoint come from NewResidentLoad or AdoptResident.
func (s *State) KeepResident(isResident kv.ResidencyFunc, budget *resident.Budget) {
	s.table, s.budget, s.isResident = resident.NewTable(s.keys, budget), budget, isResident
	s.loadedUntil = s.keys.Start.Key()
}

func (s *State) releaseResident() {
	if s.table != nil {
		s.table.Close()
		s.table = nil
	}
}

func (r *residentRows) mayBeResident(key []byte) bool {
	return r.table != nil && r.isResident(key, nil)
}

// residentChange is a queued change of the table. A nil value deletes the key.
type residentChange struct {
	key, value []byte
	// commitTS is zero for a counter.
	commitTS keyspace.Timestamp
}

// queueResident takes the newest cell of a key, as getResidentValue returns it. The changes
// of a group overlap their cache misses. key and value must not change until flushResident.
func (s *State) queueResident(key, value []byte, commitTS keyspace.Timestamp) {
	if !s.mayBeResident(key) {
		return
	}
	change := &s.changes[s.changeCount]
	change.key, change.value, change.commitTS = key, value, commitTS
	s.table.QueuePrefetch(key)
	if s.changeCount++; s.changeCount == groupSize {
		s.flushResident()
	}
}

// queueResidentVersion takes a version's content, and the value of its cell.
func (s *State) queueResidentVersion(key, content, value []byte, commitTS keyspace.Timestamp) {
	if s.table == nil {
		return
	}
	if !s.isResident(key, content) {
		value = nil
	}
	s.queueResident(key, value, commitTS)
}

// queueResidentCell takes a cell of any kind.
func (s *State) queueResidentCell(cell storage.Cell) {
	if s.table == nil || getCellKind(cell) == cellRollback {
		return
	}
	value := getResidentValue(cell, s.isResident)
	if getCellKind(cell) == cellCounter {
		cell.Version = 0
	}
	s.queueResident(cell.Key, value, keyspace.Timestamp(cell.Version))
}

// flushResident applies the queued changes. A version's commit_ts follows its value.
func (s *State) flushResident() {
	if s.changeCount == 0 {
		return
	}
	s.table.Prefetch()
	for i := range s.changeCount {
		switch change := &s.changes[i]; {
		case change.value == nil:
			s.table.Delete(change.key)
		case change.commitTS == 0:
			s.table.Put(change.key, change.value)
		default:
			s.scratch = wire.AppendUint64(append(s.scratch[:0], change.value...), change.commitTS)
			s.table.Put(change.key, s.scratch)
		}
	}
	s.changeCount = 0
}

// getResidentValue returns the value of a key's newest cell without a counter's deltas, or nil if that does not stay in memory.
func getResidentValue(cell storage.Cell, isResident kv.ResidencyFunc) []byte {
	switch getCellKind(cell) {
	case cellCounter:
		if _, deltas := decodeCounter(cell.Value); deltas.Err() == nil {
			return cell.Value[:len(cell.Value)-deltas.Len()]
		}
	case cellVersion:
		if _, content, err := decodeVersion(cell); err == nil && isResident(cell.Key, content) {
			return cell.Value
		}
	}
	return nil
}

// findResident returns the latest cell of key, without a counter's deltas. It is valid until the next Apply.
func (s *State) findResident(key []byte) (cell storage.Cell, isFound bool) {
	if !s.mayBeResident(key) {
		return cell, false
	}
	if cell.Value, isFound = s.table.Get(key); getCellKind(cell) == cellVersion {
		end := len(cell.Value) - versionSize
		cell.Value, cell.Version = cell.Value[:end], binary.LittleEndian.Uint64(cell.Value[end:])
	}
	return cell, isFound
}

// CheckpointID tells a checkpoint from all others. Zero is none.
type CheckpointID uint64

// ResidentSnapshot is the resident rows of a closed State. They spare the states that open the
// same checkpoint, as both sides of a split do, from reading theirs again.
type ResidentSnapshot struct {
	CheckpointID CheckpointID
	keys         keyspace.Range
	table        *resident.Table
	loadedUntil  []byte
}

// DetachResident removes the resident rows, and returns them if they are those of the last checkpoint.
func (s *State) DetachResident() *ResidentSnapshot {
	if s.table == nil || s.checkpointID == 0 || s.BufferedBytes() > 0 {
		s.releaseResident()
		return nil
	}
	snapshot := &ResidentSnapshot{CheckpointID: s.checkpointID, keys: s.keys, table: s.table, loadedUntil: s.loadedUntil}
	s.table = nil
	return snapshot
}

// GetCheckpointID returns the ID of the last checkpoint that was begun or opened.
func (s *State) GetCheckpointID() CheckpointID { return s.checkpointID }

// TakeRange moves the rows of keys into a snapshot of their own. It returns nil unless the snapshot has that whole range.
func (r *ResidentSnapshot) TakeRange(keys keyspace.Range) *ResidentSnapshot {
	taken := &ResidentSnapshot{CheckpointID: r.CheckpointID, keys: keys, loadedUntil: r.loadedUntil}
	switch {
	case keys.Start == r.keys.Start && keys.End <= r.keys.End:
		r.keys.Start = keys.End
	case keys.End == r.keys.End && keys.Start >= r.keys.Start:
		r.keys.End = keys.Start
	default:
		return nil
	}
	taken.table = r.table.MoveRange(keys)
	return taken
}

// Close releases the rows that no state has taken.
func (r *ResidentSnapshot) Close() { r.table.Close() }

// AdoptResident takes over snapshot, which has the state's range, and uses it unless a later checkpoint has begun.
func (s *State) AdoptResident(snapshot *ResidentSnapshot) {
	if s.table == nil || snapshot.CheckpointID != s.checkpointID {
		snapshot.Close()
		return
	}
	s.table.Close()
	if s.table, s.loadedUntil = snapshot.table, s.keys.Start.Key(); bytes.Compare(snapshot.loadedUntil, s.loadedUntil) > 0 {
		s.loadedUntil = snapshot.loadedUntil
	}
	for _, location := range s.active.locators {
		s.queueResidentCell(s.active.getCell(location))
	}
	s.flushResident()
}
