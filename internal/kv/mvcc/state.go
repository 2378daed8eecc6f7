package mvcc

import (
	"fmt"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// The formats of the state record. The first two are those of directory formats 1 to 3.
const (
	stateFormatWithoutExpiry = 1
	stateFormatWithExpiry    = 2
	stateFormatWithoutGroups = 3
	stateFormat              = 4
)

// State is a shard's applied state. It is not safe for concurrent use.
type State struct {
	keys  keyspace.Range
	locks slotTable[storedLock]
	// safePoint is the lowest start_ts and snapshot that the shard accepts.
	safePoint keyspace.Timestamp
	// collectPoint, at most safePoint, is where history may be dropped (S13).
	collectPoint keyspace.Timestamp
	// maxCommitTS is the highest applied commit_ts: a new leader's S9 floor.
	maxCommitTS keyspace.Timestamp
	// sealTS is that of the last Evaluator.Seal.
	sealTS keyspace.Timestamp
	expiryState
	groupIndex

	// Cells are in active, frozen and view, from newest to oldest.
	active, frozen *writeBuffer
	view           storage.View
	residentRows

	// deferred has the proposals that DeferProposal has not applied, each with its length.
	deferred []byte
	pending  pendingCounters
	// decoded is scratch space for the effects that are being applied.
	decoded       [groupSize]effect
	scratch       []byte
	queuedLookups []storage.HashedKey
}

// OpenState opens the part of a checkpoint that lies in keys, and owns view.
// An empty record is a new shard, and a malformed one is storage.ErrCorrupt.
func OpenState(keys keyspace.Range, record []byte, view storage.View) (*State, error) {
	s := &State{keys: keys, active: newWriteBuffer(0), frozen: newWriteBuffer(0), view: view}
	s.firstCommits = map[uint64]keyspace.Timestamp{}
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
		return fmt.Errorf("format is %d, expected at most %d", format, stateFormat)
	} else if format < stateFormatWithoutExpiry {
		reader.Fail()
	}
	s.safePoint = keyspace.Timestamp(reader.Uint64())
	s.collectPoint = keyspace.Timestamp(reader.Uint64())
	s.maxCommitTS = keyspace.Timestamp(reader.Uint64())
	if format >= stateFormatWithExpiry {
		s.expiryCursor, s.maxExpiry = keyspace.Timestamp(reader.Uint64()), keyspace.Timestamp(reader.Uint64())
	}
	if format >= stateFormatWithoutGroups {
		s.checkpointID, s.sealTS = CheckpointID(reader.Uint64()), keyspace.Timestamp(reader.Uint64())
		s.minExpiry = keyspace.Timestamp(reader.Uint64())
	}
	if s.hasUnindexedVersions = true; format == stateFormat {
		s.decodeGroups(&reader)
	}
	s.decodeLocks(&reader, format)
	if err := reader.Err(); err != nil {
		return fmt.Errorf("%w: %w", storage.ErrCorrupt, err)
	}
	return nil
}

// decodeLocks adds the locks that lie in the state's range. After a split, the record has the others too.
func (s *State) decodeLocks(reader *wire.Reader, format byte) {
	var previous lockContext
	for reader.Len() > 0 {
		var slot kv.LockSlot
		var stored storedLock
		if format >= stateFormatWithoutGroups {
			slot = readDifference(reader, &previous.slot)
			stored.decode(reader, &previous)
		} else {
			slot, stored = decodeVersion3Lock(reader)
		}
		var lock kv.Lock
		if reader.Err() != nil || !stored.decodeLock(&lock) || s.locks.find(slot) != nil {
			reader.Fail()
		} else if s.keys.Contains(keyspace.GetPosition(lock.Key)) {
			*s.locks.add(slot) = stored
		}
	}
}

func (s *State) encodeRecord() []byte {
	record := []byte{stateFormat}
	for _, timestamp := range [...]keyspace.Timestamp{s.safePoint, s.collectPoint, s.maxCommitTS, s.expiryCursor, s.maxExpiry} {
		record = wire.AppendUint64(record, timestamp)
	}
	record = wire.AppendUint64(wire.AppendUint64(record, s.checkpointID), s.sealTS)
	record = s.appendGroups(wire.AppendUint64(record, s.minExpiry))
	var previous lockContext
	for slot, lock := range s.locks.all() {
		record = append(appendLockFields(record, slot, &lock.Attempt, &previous), lock.mutation...)
	}
	return record
}

// SafePoint returns the lowest snapshot that may be read.
func (s *State) SafePoint() keyspace.Timestamp { return s.safePoint }

// BufferedBytes returns the memory that the next checkpoint would free.
func (s *State) BufferedBytes() int { return s.active.size + len(s.deferred) }

// UpdateIndex indexes the cells applied so far. A leader calls it after each entry,
// because a rare lookup would otherwise block its loop until it had indexed them all.
func (s *State) UpdateIndex() { s.active.updateIndex() }

// BeginCheckpoint freezes the write buffer as of the applied index, which grows with every Apply.
// No other checkpoint may have id.
func (s *State) BeginCheckpoint(index uint64, id CheckpointID) storage.Checkpoint {
	s.ApplyDeferred()
	s.deferred, s.pending = nil, pendingCounters{} // An idle shard keeps no scratch space.
	count := len(s.active.locators)
	s.frozen, s.active, s.checkpointID = s.active, newWriteBuffer(count+count/8), id
	checkpoint := storage.Checkpoint{State: s.encodeRecord(), Cells: s.frozen.sortCells(index), CellCount: count}
	if collectPoint := s.collectPoint; collectPoint != 0 {
		checkpoint.NewFilter = func() storage.Filter { return newGarbageFilter(collectPoint) }
		checkpoint.FilterVersion = uint64(collectPoint)
	}
	return checkpoint
}

// FinishCheckpoint replaces the frozen buffer with a view that includes it.
func (s *State) FinishCheckpoint(view storage.View) {
	s.ReplaceView(view)
	s.frozen = newWriteBuffer(0)
	s.finishedCheckpointCount++
	s.locks.dropSparePages()
}

// ReplaceView takes a view of the same checkpoint, after merges.
func (s *State) ReplaceView(view storage.View) {
	s.view.Release()
	s.view = view
}

// Close releases the state's view and its resident rows.
func (s *State) Close() {
	s.view.Release()
	s.releaseResident()
}
