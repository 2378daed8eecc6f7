package mvcc

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// This file reads the locks and log entries of directory formats 1 to 3. Their locks keep their
// slots, so replicas agree on those wherever their last checkpoints were.

// applyVersion3 applies an entry with one list of effects, whose slots and timestamps do not depend on earlier ones.
func (s *State) applyVersion3(entry []byte) error {
	reader := wire.NewReader(entry)
	for reader.Len() > 0 {
		var next effect
		lock := next.decodeVersion3(&reader)
		switch {
		case reader.Err() != nil:
		case next.kind == effectLock:
			*s.locks.add(next.slot) = lock
		default:
			if committed := s.locks.find(next.slot); next.isCommit() && committed != nil {
				next.number += uint64(committed.StartTS)
			}
			s.applyEffect(&next)
		}
	}
	return reader.Err()
}

// decodeVersion3 returns the lock of an effectLock. A commit's number is its distance from start_ts.
func (e *effect) decodeVersion3(reader *wire.Reader) (lock storedLock) {
	switch e.kind = reader.Byte(); e.kind {
	case effectLock:
		e.slot, lock = decodeVersion3Lock(reader)
	case effectUnlock:
		e.slot = kv.LockSlot(reader.Uvarint())
	case effectCommitValue, effectCommitCounter, effectCommitGated:
		e.slot, e.number = kv.LockSlot(reader.Uvarint()), reader.Uvarint()
		e.decodeCounter(reader)
	default:
		e.decodeWithoutLock(reader)
	}
	return lock
}

// decodeVersion3Lock reads a slot and its lock, from a log entry or a state record.
func decodeVersion3Lock(outer *wire.Reader) (kv.LockSlot, storedLock) {
	slot := kv.LockSlot(outer.Uvarint())
	reader := wire.NewReader(outer.Bytes())
	mutation := kv.Mutation{Key: reader.Bytes()}
	startTS := keyspace.Timestamp(reader.Uint64())
	mutation.Kind = kv.MutationKind(reader.Byte())
	attempt := kv.Attempt{StartTS: startTS, RetryCount: reader.Byte()}
	attempt.Priority = startTS - keyspace.Timestamp(reader.Uvarint())
	primary := reader.Bytes()
	if mutation.Kind.IsCounter() && mutation.Kind != kv.SetGate {
		mutation.Delta, mutation.Bound = reader.Varint(), reader.Varint()
	} else {
		mutation.Value, mutation.Expected = reader.Bytes(), reader.Bytes()
	}
	if reader.Len() > 0 && len(primary) == 0 {
		attempt.BatchID = startTS + keyspace.Timestamp(reader.Uvarint())
	}
	if reader.Len() > 0 {
		attempt.MinCommitTS = startTS + keyspace.Timestamp(reader.Uvarint())
	}
	if reader.Err() != nil || mutation.Kind > kv.SetGate {
		outer.Fail()
	}
	return slot, storedLock{Attempt: attempt, mutation: mutation.AppendEncoded(nil, primary)}
}
