package mvcc

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// ErrNotSealed reports a replica that has yet to apply a seal.
var ErrNotSealed = errors.New("the replica has not applied the seal")

// Seal logs that every commit up to sealTS, and the fence of every attempt up to it, precedes this point of
// the log. The caller must have closed those attempts. Later fences are dated above sealTS.
func (e *Evaluator) Seal(sealTS keyspace.Timestamp) {
	if sealTS > e.sealTS {
		e.sealTS = sealTS
		e.getOpenEntry().addTimestamp(effectSeal, sealTS)
	}
}

// HasSeal reports whether the shard has been sealed at sealTS or later.
func (e *Evaluator) HasSeal(sealTS keyspace.Timestamp) bool { return e.sealTS >= sealTS }

// IsSealProposal reports whether a proposal holds one seal, and nothing else.
func IsSealProposal(proposal []byte) bool {
	const sealSize, maxProposalSize = 1 + 8, 32
	packed, isCurrent := bytes.CutPrefix(proposal, proposalPrefix)
	if !isCurrent || len(proposal) > maxProposalSize {
		return false
	}
	var unpacker entryUnpacker
	defer unpacker.close()
	return unpacker.open(packed) == nil && !unpacker.hasLock() && unpacker.effects.Len() == sealSize &&
		unpacker.effects.Byte() == effectSeal
}

// getFenceTime returns the date of a fence that is written now, or zero if there is none.
func (e *Evaluator) getFenceTime(ownStartTS keyspace.Timestamp) keyspace.Timestamp {
	if e.sealTS == 0 {
		return max(ownStartTS, e.safePoint)
	}
	return max(ownStartTS, e.safePoint, e.sealTS+1)
}

// GetChangeTime is storage.Config.GetChangeTime: the highest timestamp of a cell's changes.
func GetChangeTime(cell storage.Cell) uint64 { return getChangeTime(cell.Version, cell.Value) }

func getChangeTime(version uint64, value []byte) uint64 {
	switch getValueKind(value) {
	case cellCounter:
		maxCommitTS, _ := splitCounter(value)
		return uint64(maxCommitTS)
	case cellFence:
		if version == undatedFenceVersion {
			return 0
		}
		return version &^ storage.FirstUncommittedVersion
	default:
		return version
	}
}

// ChangeWindow selects the changes of Keys with AfterTS < Timestamp <= UntilTS. If AfterTS is zero, it
// selects changes that add up to the snapshot at UntilTS, without their history.
type ChangeWindow struct {
	Keys             keyspace.Range
	AfterTS, UntilTS keyspace.Timestamp
}

// ChangeVisitor takes a change whose slices are valid during the call. Once it has
// returned false, the reader returns after the changes of the current cell.
type ChangeVisitor func(*kv.Change) (hasCapacity bool)

// ChangeReader reads a window of State as it was when the ChangeReader was made. It may block on the
// disk, and runs on any goroutine. Its stored and its buffered changes are disjoint.
type ChangeReader struct {
	ChangeWindow
	buffers [2]records
	view    storage.View

	visit       ChangeVisitor
	hasCapacity bool
	change      kv.Change
	// lastKey and lastVersion are those of the last stored cell that was read.
	lastKey     []byte
	lastVersion uint64
	// In a snapshot, isKeyComplete is set once older cells of lastKey cannot matter. counter holds its sum until then.
	isKeyComplete bool
	counter       kv.Row
}

// NewChangeReader returns a reader of the part of window that lies in the shard. Any replica that
// has applied the seal of UntilTS gives changes with the same sum.
func (s *State) NewChangeReader(window ChangeWindow) (*ChangeReader, error) {
	if s.ApplyDeferred(); s.sealTS < window.UntilTS {
		return nil, fmt.Errorf("%w of timestamp %d", ErrNotSealed, window.UntilTS)
	}
	if oldestTS := cmp.Or(window.AfterTS, window.UntilTS); oldestTS < s.safePoint {
		return nil, fmt.Errorf("timestamp %d is below the safe point %d", oldestTS, s.safePoint)
	}
	window.Keys = keyspace.Range{Start: max(window.Keys.Start, s.keys.Start), End: min(window.Keys.End, s.keys.End)}
	s.view.Retain()
	return &ChangeReader{ChangeWindow: window, buffers: [2]records{s.frozen.records, s.active.records}, view: s.view}, nil
}

// Close releases the reader's view.
func (r *ChangeReader) Close() { r.view.Release() }

// ReadBuffered visits the next changes that no checkpoint holds, in no order.
func (r *ChangeReader) ReadBuffered(visit ChangeVisitor) (isFinished bool, err error) {
	r.visit, r.hasCapacity = visit, true
	for i := range r.buffers {
		buffer := &r.buffers[i]
		for index, location := range buffer.locators {
			if !r.hasCapacity {
				buffer.locators = buffer.locators[index:]
				return false, nil
			}
			key, version, value := buffer.getFields(location)
			if r.AfterTS != 0 && getChangeTime(version, value) <= uint64(r.AfterTS) ||
				!r.Keys.Contains(keyspace.GetPosition(key)) {
				continue
			}
			if err := r.visitChanges(storage.Cell{Key: key, Version: version, Value: value}); err != nil {
				return false, err
			}
		}
		*buffer = records{}
	}
	return true, nil
}

// ReadStored visits the next changes in the store, sorted by key.
func (r *ChangeReader) ReadStored(visit ChangeVisitor) (isFinished bool, err error) {
	r.visit, r.hasCapacity, isFinished = visit, true, true
	start, isResuming := r.Keys.Start.Key(), r.lastKey != nil
	if isResuming {
		start = bytes.Clone(r.lastKey)
	}
	visitCell := func(cell storage.Cell) bool {
		isSameKey := bytes.Equal(cell.Key, r.lastKey)
		if isResuming = isResuming && isSameKey && cell.Version >= r.lastVersion; isResuming {
			return true
		}
		if !r.hasCapacity {
			isFinished = false
			return false
		}
		if !isSameKey {
			r.finishCounter()
			r.lastKey, r.isKeyComplete = append(r.lastKey[:0], cell.Key...), false
		}
		if r.lastVersion = cell.Version; r.AfterTS != 0 {
			err = r.visitChanges(cell)
		} else if !r.isKeyComplete {
			err = r.addToSnapshot(cell)
		}
		return err == nil
	}
	var scanErr error
	if r.AfterTS == 0 {
		scanErr = r.view.Scan(start, r.Keys.End.Key(), visitCell)
	} else {
		scanErr = r.view.ScanAfter(start, r.Keys.End.Key(), storage.ChangeTime, uint64(r.AfterTS), visitCell)
	}
	if err = cmp.Or(err, scanErr); err == nil && isFinished {
		r.finishCounter()
	}
	return isFinished, err
}

// Shorten ends Keys with the position that ReadStored has reached, if it has read a cell. ReadBuffered must not have begun.
func (r *ChangeReader) Shorten() {
	if r.lastKey != nil {
		r.Keys.End = keyspace.GetPosition(r.lastKey) + 1
	}
}

// addToSnapshot takes a key's stored cells, newest first.
func (r *ChangeReader) addToSnapshot(cell storage.Cell) error {
	switch kind := getCellKind(cell); kind {
	case cellCounter:
		needsMore, err := undoDeltas(&r.counter, cell, r.UntilTS)
		r.isKeyComplete = !needsMore
		return err
	default:
		r.isKeyComplete = kind == cellVersion && cell.Version <= uint64(r.UntilTS)
		return r.visitChanges(cell)
	}
}

// finishCounter dates a snapshot's sum at zero, so that a buffered change of the gate replaces its gate.
func (r *ChangeReader) finishCounter() {
	if r.counter.Kind != kv.RowCounter {
		return
	}
	r.emit(r.lastKey, kv.ChangeDelta, 0, nil, r.counter.Counter)
	if len(r.counter.Value) > 0 {
		r.emit(r.lastKey, kv.ChangeGate, 0, r.counter.Value, 0)
	}
	r.counter = kv.Row{}
}

// visitChanges visits those of cell's changes that lie in the window.
func (r *ChangeReader) visitChanges(cell storage.Cell) error {
	switch getCellKind(cell) {
	case cellVersion:
		_, value, err := decodeVersion(cell)
		if err == nil {
			r.emit(cell.Key, kv.ChangeValue, keyspace.Timestamp(cell.Version), value, 0)
		}
		return err
	case cellFence:
		r.emit(cell.Key, kv.ChangeFence, keyspace.Timestamp(GetChangeTime(cell)), cell.Value[1:], 0)
		return nil
	case cellCounter:
		return r.visitDeltas(cell)
	case cellRollback:
		return nil
	}
	return newMalformedCellError(cell)
}

func (r *ChangeReader) visitDeltas(cell storage.Cell) error {
	state, deltas := decodeCounter(cell.Value)
	for gate := state.gate; deltas.Len() > 0; {
		// Changes of the gate are exclusive, so they come newest first.
		if change := state.readDelta(&deltas); change.formerGate != nil {
			r.emit(cell.Key, kv.ChangeGate, change.commitTS, gate, 0)
			gate = change.formerGate
		} else if r.emit(cell.Key, kv.ChangeDelta, change.commitTS, nil, change.amount); change.creates && gate != nil {
			r.emit(cell.Key, kv.ChangeGate, change.commitTS, gate, 0) // A restore creates a counter with its gate.
		}
	}
	if deltas.Err() != nil {
		return newMalformedCellError(cell)
	}
	return nil
}

func (r *ChangeReader) emit(key []byte, kind kv.ChangeKind, timestamp keyspace.Timestamp, value []byte, amount int64) {
	if timestamp <= r.UntilTS && (timestamp > r.AfterTS || r.AfterTS == 0) {
		change := &r.change
		change.Key, change.Kind, change.Timestamp, change.Value, change.Amount = key, kind, timestamp, value, amount
		r.hasCapacity = r.visit(change) && r.hasCapacity
	}
}
