package mvcc

import (
	"bytes"
	"fmt"

	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/wire"
)

// A log entry is a list of effects, each a kind byte and its fields. A commit
// names its lock by slot, so that the key and value are logged only once.
const (
	effectLock          byte = iota + 1 // slot, encoded lock
	effectUnlock                        // slot
	effectCommitValue                   // slot, commit_ts - start_ts
	effectCommitCounter                 // slot, commit_ts - start_ts, value, max commit_ts - commit_ts
	effectWriteCell                     // key, version, value
	effectSetSafePoint                  // timestamp
	effectCollect                       // timestamp
)

// slotIndex is a lock's index in State.locks. The leader chooses it.
type slotIndex uint32

// effects builds one log entry.
type effects []byte

func (e *effects) addLock(slot slotIndex, encodedLock []byte) {
	*e = wire.AppendBytes(wire.AppendUvarint(append(*e, effectLock), slot), encodedLock)
}

func (e *effects) addUnlock(slot slotIndex) {
	*e = wire.AppendUvarint(append(*e, effectUnlock), slot)
}

func (e *effects) addCommit(lock *Lock, commitTS keyspace.Timestamp, after counterState) {
	kind := effectCommitValue
	if lock.Kind.IsCounter() {
		kind = effectCommitCounter
	}
	*e = wire.AppendUvarint(wire.AppendUvarint(append(*e, kind), lock.slot), commitTS-lock.StartTS)
	if kind == effectCommitCounter {
		*e = wire.AppendUvarint(wire.AppendVarint(*e, after.value), after.maxCommitTS-commitTS)
	}
}

func (e *effects) addCell(key []byte, version uint64, value []byte) {
	*e = wire.AppendBytes(wire.AppendUint64(wire.AppendBytes(append(*e, effectWriteCell), key), version), value)
}

func (e *effects) addTimestamp(kind byte, timestamp keyspace.Timestamp) {
	*e = wire.AppendUint64(append(*e, kind), timestamp)
}

// Apply applies one entry made by an Evaluator, and keeps slices of it.
func (s *State) Apply(entry []byte) {
	reader := wire.NewReader(entry)
	for reader.Len() > 0 {
		switch kind := reader.Byte(); kind {
		case effectLock:
			s.setLock(slotIndex(reader.Uvarint()), reader.Bytes())
		case effectUnlock:
			s.takeLock(slotIndex(reader.Uvarint()))
		case effectCommitValue, effectCommitCounter:
			s.applyCommit(&reader)
		case effectWriteCell:
			s.flushDelta()
			s.active.add(reader.Bytes(), reader.Uint64(), reader.Bytes())
		case effectSetSafePoint:
			s.safePoint = keyspace.Timestamp(reader.Uint64())
		case effectCollect:
			s.collectPoint = keyspace.Timestamp(reader.Uint64())
		default:
			panic(fmt.Sprintf("log entry has an effect of unknown kind %d", kind))
		}
	}
	if err := reader.Err(); err != nil {
		panic(fmt.Sprintf("log entry of %d bytes: %v", len(entry), err))
	}
	s.flushDelta()
}

func (s *State) applyCommit(reader *wire.Reader) {
	var lock kv.Lock
	mustDecodeLock(&lock, s.takeLock(slotIndex(reader.Uvarint())))
	commitTS := lock.StartTS + keyspace.Timestamp(reader.Uvarint())
	s.maxCommitTS = max(s.maxCommitTS, commitTS)
	if !lock.Kind.IsCounter() {
		s.scratch = appendVersion(s.scratch[:0], lock.StartTS, commitTS, lock.Value)
		s.active.add(lock.Key, uint64(commitTS), s.scratch)
		return
	}
	change := delta{commitTS: commitTS, amount: lock.Delta, creates: lock.Kind == kv.CreateCounter}
	if !bytes.Equal(s.pending.key, lock.Key) || !s.pending.merge(change) {
		s.flushDelta()
		s.pending.key, s.pending.delta = lock.Key, change
	}
	s.pending.after = counterState{value: reader.Varint(), maxCommitTS: commitTS + keyspace.Timestamp(reader.Uvarint())}
}

// pendingDelta sums consecutive commits on one counter at one commit_ts, so that
// a hot counter adds one record per batch and not one per order.
type pendingDelta struct {
	key []byte
	delta
	after counterState
}

func (s *State) flushDelta() {
	if pending := &s.pending; pending.key != nil {
		s.scratch = pending.after.appendDelta(pending.after.appendHeader(s.scratch[:0]), pending.delta)
		s.active.add(pending.key, 0, s.scratch)
		pending.key = nil
	}
}

func mustDecodeLock(lock *kv.Lock, encoded []byte) {
	if err := lock.Decode(encoded); err != nil {
		panic(fmt.Sprintf("stored lock %x: %v", encoded, err))
	}
}
