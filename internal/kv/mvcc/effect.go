package mvcc

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// A log entry is a list of effects, each a kind byte and its fields. A commit
// names its lock by slot, so that the key and value are logged only once.
const (
	effectLock            byte = iota + 1 // slot, encoded lock
	effectUnlock                          // slot
	effectCommitValue                     // slot, commit_ts - start_ts
	effectCommitCounter                   // slot, commit_ts - start_ts, value, max commit_ts - commit_ts
	effectWriteCell                       // key, version, value
	effectSetSafePoint                    // timestamp
	effectCollect                         // timestamp
	effectCommitGated                     // as effectCommitCounter, then the gate before the commit
	effectSetExpiryCursor                 // timestamp
)

// slotIndex is a lock's index in State.locks. The leader chooses it.
type slotIndex uint32

// effects builds one log entry.
type effects []byte

// addLock logs the lock as the prewrite encoded it, and the leader's choice of its kind.
func (e *effects) addLock(lock *Lock, requested []byte) {
	var buffer [binary.MaxVarintLen64]byte
	choice := lock.AppendMinCommitTS(buffer[:0])
	*e = wire.AppendUvarint(wire.AppendUvarint(append(*e, effectLock), lock.slot), len(requested)+len(choice))
	*e = append(append(*e, requested...), choice...)
}

func (e *effects) addUnlock(slot slotIndex) {
	*e = wire.AppendUvarint(append(*e, effectUnlock), slot)
}

// addCommit takes the counter after the commit, except that it has its former gate.
func (e *effects) addCommit(lock *Lock, commitTS keyspace.Timestamp, after *counterState) {
	kind := effectCommitValue
	if after.gate != nil {
		kind = effectCommitGated
	} else if lock.Kind.IsCounter() {
		kind = effectCommitCounter
	}
	*e = wire.AppendUvarint(wire.AppendUvarint(append(*e, kind), lock.slot), commitTS-lock.StartTS)
	if kind != effectCommitValue {
		*e = wire.AppendUvarint(wire.AppendVarint(*e, after.value), after.maxCommitTS-commitTS)
	}
	if kind == effectCommitGated {
		*e = wire.AppendBytes(*e, after.gate)
	}
}

func (e *effects) addCell(key []byte, version uint64, value []byte) {
	*e = wire.AppendBytes(wire.AppendUint64(wire.AppendBytes(append(*e, effectWriteCell), key), version), value)
}

func (e *effects) addTimestamp(kind byte, timestamp keyspace.Timestamp) {
	*e = wire.AppendUint64(append(*e, kind), timestamp)
}

// effect is one decoded effect. Its kind says which fields are set.
type effect struct {
	kind       byte
	slot       slotIndex
	key, value []byte
	// number is a version, a timestamp, or commit_ts - start_ts.
	number uint64
	// counterValue and commitAge are the counter after a commit.
	counterValue int64
	commitAge    uint64
}

func (e *effect) decode(reader *wire.Reader) {
	switch e.kind = reader.Byte(); e.kind {
	case effectLock:
		e.slot, e.value = slotIndex(reader.Uvarint()), reader.Bytes()
	case effectUnlock:
		e.slot = slotIndex(reader.Uvarint())
	case effectCommitValue:
		e.slot, e.number = slotIndex(reader.Uvarint()), reader.Uvarint()
	case effectCommitCounter, effectCommitGated:
		e.slot, e.number = slotIndex(reader.Uvarint()), reader.Uvarint()
		e.counterValue, e.commitAge, e.value = reader.Varint(), reader.Uvarint(), nil
		if e.kind == effectCommitGated {
			e.value = reader.Bytes()
		}
	case effectWriteCell:
		e.key, e.number, e.value = reader.Bytes(), reader.Uint64(), reader.Bytes()
	case effectSetSafePoint, effectCollect, effectSetExpiryCursor:
		e.number = reader.Uint64()
	default:
		reader.Fail()
	}
}

// Apply applies one entry made by an Evaluator, and keeps slices of it.
func (s *State) Apply(entry []byte) {
	var group [2 * prefetch.GroupSize]effect
	for reader := wire.NewReader(entry); reader.Len() > 0; {
		count := 0
		for ; count < len(group) && reader.Len() > 0; count++ {
			group[count].decode(&reader)
		}
		if err := reader.Err(); err != nil {
			panic(fmt.Sprintf("log entry of %d bytes for range %v: %v", len(entry), s.keys, err))
		}
		s.prefetchLocks(group[:count])
		for i := range count {
			s.applyEffect(&group[i])
		}
	}
	s.flushDelta()
	s.active.entryCount++
}

func (s *State) prefetchLocks(group []effect) {
	for i := range group {
		if slot := int(group[i].slot); slot < len(s.locks) {
			prefetch.Object(&s.locks[slot])
		}
	}
	for i := range group {
		if slot := int(group[i].slot); slot < len(s.locks) && group[i].kind != effectLock {
			prefetch.Bytes(s.locks[slot])
		}
	}
}

func (s *State) applyEffect(e *effect) {
	switch e.kind {
	case effectLock:
		s.setLock(e.slot, e.value)
	case effectUnlock:
		s.takeLock(e.slot)
	case effectCommitValue, effectCommitCounter, effectCommitGated:
		s.applyCommit(e)
	case effectWriteCell:
		s.flushDelta()
		s.active.add(e.key, e.number, e.value)
		s.observeCell(storage.Cell{Key: e.key, Version: e.number, Value: e.value})
	case effectSetSafePoint:
		s.safePoint = keyspace.Timestamp(e.number)
	case effectCollect:
		s.collectPoint = keyspace.Timestamp(e.number)
	case effectSetExpiryCursor:
		s.expiryCursor = max(s.expiryCursor, keyspace.Timestamp(e.number))
	}
}

func (s *State) applyCommit(e *effect) {
	var lock kv.Lock
	mustDecodeLock(&lock, s.takeLock(e.slot))
	commitTS := lock.StartTS + keyspace.Timestamp(e.number)
	s.maxCommitTS = max(s.maxCommitTS, commitTS)
	if !lock.Kind.IsCounter() {
		s.scratch = appendVersion(s.scratch[:0], lock.StartTS, commitTS, lock.Value)
		s.active.add(lock.Key, uint64(commitTS), s.scratch)
		s.observeVersion(lock.Key, lock.Value, commitTS)
		return
	}
	change := delta{commitTS: commitTS, amount: lock.Delta, creates: lock.Kind == kv.CreateCounter}
	gate := e.value
	if lock.Kind == kv.SetGate {
		change.formerGate, gate = gate, lock.Value
	}
	if !bytes.Equal(s.pending.key, lock.Key) || !s.pending.merge(change) {
		s.flushDelta()
		s.pending.key, s.pending.delta = lock.Key, change
	}
	s.pending.after = counterState{value: e.counterValue, maxCommitTS: commitTS + keyspace.Timestamp(e.commitAge), gate: gate}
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
