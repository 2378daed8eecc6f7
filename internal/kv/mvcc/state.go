package mvcc

import (
	"fmt"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// stateFormat versions the state record, the cells and the log entries. Format 1, which is only read, lacks expiryState.
const stateFormat = 2

// maxSlotIndex rejects a state record that would allocate without bound.
const maxSlotIndex = 1 << 24

// State is a shard's applied state. It is not safe for concurrent use.
type State struct {
	keys keyspace.Range
	// locks holds the encoded lock of each slot, or nil.
	locks [][]byte
	// safePoint is the lowest start_ts and snapshot that the shard accepts.
	safePoint keyspace.Timestamp
	// collectPoint, at most safePoint, is where history may be dropped (S13).
	collectPoint keyspace.Timestamp
	// maxCommitTS is the highest applied commit_ts: a new leader's S9 floor.
	maxCommitTS keyspace.Timestamp
	expiryState

	// Cells are in active, frozen and view, from newest to oldest.
	active, frozen *writeBuffer
	view           storage.View

	pending pendingDelta
	scratch []byte
}

// OpenState opens the part of a checkpoint that lies in keys, and owns view.
// An empty record is a new shard, and a malformed one is storage.ErrCorrupt.
func OpenState(keys keyspace.Range, record []byte, view storage.View) (*State, error) {
	s := &State{keys: keys, active: newWriteBuffer(0), frozen: newWriteBuffer(0), view: view}
	if len(record) == 0 {
		return s, nil
	}
	if err := s.decodeRecord(record); err != nil {
		s.Close()
		return nil, fmt.Errorf("state record of range %v: %w", keys, err)
	}
	return s, nil
}

func (s *State) decodeRecord(record []byte) error {
	reader := wire.NewReader(record)
	format := reader.Byte()
	if format > stateFormat {
		return fmt.Errorf("format is %d, expected %d", format, stateFormat)
	} else if format == 0 {
		reader.Fail()
	}
	s.safePoint = keyspace.Timestamp(reader.Uint64())
	s.collectPoint = keyspace.Timestamp(reader.Uint64())
	s.maxCommitTS = keyspace.Timestamp(reader.Uint64())
	if format == stateFormat {
		s.expiryCursor, s.maxExpiry = keyspace.Timestamp(reader.Uint64()), keyspace.Timestamp(reader.Uint64())
	}
	var lock kv.Lock
	for reader.Len() > 0 {
		slot, encoded := reader.Uvarint(), reader.Bytes()
		if lock.Decode(encoded) != nil || slot < uint64(len(s.locks)) || slot > maxSlotIndex {
			reader.Fail()
		} else if s.keys.Contains(keyspace.GetPosition(lock.Key)) {
			s.setLock(slotIndex(slot), encoded)
		}
	}
	if err := reader.Err(); err != nil {
		return fmt.Errorf("%w: %w", storage.ErrCorrupt, err)
	}
	return nil
}

func (s *State) encodeRecord() []byte {
	record := wire.AppendUint64([]byte{stateFormat}, s.safePoint)
	record = wire.AppendUint64(wire.AppendUint64(record, s.collectPoint), s.maxCommitTS)
	record = wire.AppendUint64(wire.AppendUint64(record, s.expiryCursor), s.maxExpiry)
	for slot, encoded := range s.locks {
		if encoded != nil {
			record = wire.AppendBytes(wire.AppendUvarint(record, slot), encoded)
		}
	}
	return record
}

func (s *State) setLock(slot slotIndex, encoded []byte) {
	for int(slot) >= len(s.locks) {
		s.locks = append(s.locks, nil)
	}
	if s.locks[slot] != nil {
		panic(fmt.Sprintf("lock slot %d of range %v is already in use", slot, s.keys))
	}
	s.locks[slot] = encoded
}

func (s *State) takeLock(slot slotIndex) []byte {
	encoded := s.locks[slot]
	if encoded == nil {
		panic(fmt.Sprintf("lock slot %d of range %v is empty", slot, s.keys))
	}
	s.locks[slot] = nil
	return encoded
}

// SafePoint returns the lowest snapshot that may be read.
func (s *State) SafePoint() keyspace.Timestamp { return s.safePoint }

// BufferedBytes returns the memory that the next checkpoint would free.
func (s *State) BufferedBytes() int { return s.active.size }

// UpdateIndex indexes the cells applied so far. A leader calls it after each entry,
// because a rare lookup would otherwise block its loop until it had indexed them all.
func (s *State) UpdateIndex() { s.active.updateIndex() }

// BeginCheckpoint freezes the write buffer as of the applied index, which grows with every Apply.
func (s *State) BeginCheckpoint(index uint64) storage.Checkpoint {
	count := len(s.active.locators)
	s.frozen, s.active = s.active, newWriteBuffer(count+count/8)
	checkpoint := storage.Checkpoint{State: s.encodeRecord(), Cells: s.frozen.sortCells(index), CellCount: count}
	if collectPoint := s.collectPoint; collectPoint != 0 {
		checkpoint.NewFilter = func() storage.Filter { return newGarbageFilter(collectPoint) }
		checkpoint.FilterVersion = uint64(collectPoint)
	}
	return checkpoint
}

// FinishCheckpoint replaces the frozen buffer with a view that includes it.
func (s *State) FinishCheckpoint(view storage.View) {
	s.view.Release()
	s.frozen, s.view = newWriteBuffer(0), view
}

// Close releases the state's view.
func (s *State) Close() { s.view.Release() }
