package mvcc

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// A log entry has two lists: the locks that it grants, and then its other effects, in order. A commit names its
// lock by slot, so that the key and value are logged only once. Slots and timestamps are differences from the
// previous ones in the list, and so take one byte within a batch. docs/format.md has the layouts.
const (
	effectLock byte = iota + 1 // Only in formats 1 to 3.
	effectUnlock
	effectCommitValue
	effectCommitCounter
	effectWriteCell
	effectSetSafePoint
	effectCollect
	effectCommitGated
	effectSetExpiryCursor
	effectSeal
)

// The flags of a logged lock.
const (
	// A fast lock's MinCommitTS is its StartTS, or follows.
	lockIsFastAtStart byte = 1 << iota
	lockHasMinCommit
	lockHasBatch
	// lockHasPriority is set unless Priority is StartTS and RetryCount is zero.
	lockHasPriority
	lockIsFailure
	lockHasLeadingKey
)

// storedLock is a lock as every replica holds it. It fills one cache line.
type storedLock struct {
	kv.Attempt
	mutation kv.EncodedMutation
}

// decodeLock reports whether the lock is valid.
func (l *storedLock) decodeLock(lock *kv.Lock) (isValid bool) {
	lock.Attempt = l.Attempt
	return lock.SetMutation(l.mutation)
}

// lockContext holds the last value of each field of a lock that is stored as a difference.
type lockContext struct {
	slot                          kv.LockSlot
	startTS, minCommitTS, batchID keyspace.Timestamp
}

// effectContext does the same for the other effects.
type effectContext struct {
	slot     kv.LockSlot
	commitTS keyspace.Timestamp
}

func appendDifference[T ~uint64](buffer []byte, value T, previous *T) []byte {
	difference := int64(value - *previous)
	*previous = value
	return wire.AppendVarint(buffer, difference)
}

func readDifference[T ~uint64](reader *wire.Reader, previous *T) T {
	*previous += T(reader.Varint())
	return *previous
}

// appendLockFields appends a logged lock without its mutation.
func appendLockFields(data []byte, slot kv.LockSlot, attempt *kv.Attempt, previous *lockContext) []byte {
	data = append(appendDifference(data, slot, &previous.slot), 0)
	flagsOffset, flags := len(data)-1, byte(0)
	data = appendDifference(data, attempt.StartTS, &previous.startTS)
	switch attempt.MinCommitTS {
	case 0:
	case attempt.StartTS:
		flags |= lockIsFastAtStart
	default:
		flags, data = flags|lockHasMinCommit, appendDifference(data, attempt.MinCommitTS, &previous.minCommitTS)
	}
	if attempt.BatchID != 0 {
		flags, data = flags|lockHasBatch, appendDifference(data, attempt.BatchID, &previous.batchID)
	}
	if attempt.Priority != attempt.StartTS || attempt.RetryCount != 0 {
		flags, data = flags|lockHasPriority, wire.AppendVarint(append(data, attempt.RetryCount), int64(attempt.Priority-attempt.StartTS))
	}
	if attempt.Failure != 0 {
		flags, data = flags|lockIsFailure, append(data, byte(attempt.Failure))
	}
	if attempt.LeadingKeyIndex != 0 {
		flags, data = flags|lockHasLeadingKey, wire.AppendUvarint(data, uint64(attempt.LeadingKeyIndex))
	}
	data[flagsOffset] = flags
	return data
}

// effects builds the second list of a log entry.
type effects struct {
	data     []byte
	previous effectContext
}

func (e *effects) addUnlock(slot kv.LockSlot) {
	e.data = appendDifference(append(e.data, effectUnlock), slot, &e.previous.slot)
}

// addCommit takes the counter after the commit, except that it has its former gate.
func (e *effects) addCommit(lock *Lock, commitTS keyspace.Timestamp, after *counterState) {
	kind := effectCommitValue
	if after.gate != nil {
		kind = effectCommitGated
	} else if lock.kind.IsCounter() {
		kind = effectCommitCounter
	}
	data := appendDifference(append(e.data, kind), lock.Slot, &e.previous.slot)
	data = appendDifference(data, commitTS, &e.previous.commitTS)
	if kind != effectCommitValue {
		data = wire.AppendUvarint(wire.AppendVarint(data, after.value), after.maxCommitTS-commitTS)
	}
	if kind == effectCommitGated {
		data = wire.AppendBytes(data, after.gate)
	}
	e.data = data
}

func (e *effects) addCell(key []byte, version uint64, value []byte) {
	e.data = wire.AppendBytes(wire.AppendUint64(wire.AppendBytes(append(e.data, effectWriteCell), key), version), value)
}

func (e *effects) addTimestamp(kind byte, timestamp keyspace.Timestamp) {
	e.data = wire.AppendUint64(append(e.data, kind), timestamp)
}

// effect is one decoded effect. Its kind says which fields are set.
type effect struct {
	kind byte
	slot kv.LockSlot
	// key and value are a cell's. value is also the gate before a commit.
	key, value []byte
	// number is a version or a timestamp.
	number uint64
	// counterValue and commitAge are the counter after a commit.
	counterValue int64
	commitAge    uint64
}

func (e *effect) isCommit() bool {
	return e.kind == effectCommitValue || e.kind == effectCommitCounter || e.kind == effectCommitGated
}

// decode reads the effect that follows those in previous.
func (e *effect) decode(reader *wire.Reader, previous *effectContext) {
	switch e.kind = reader.Byte(); e.kind {
	case effectUnlock:
		e.slot = readDifference(reader, &previous.slot)
	case effectCommitValue, effectCommitCounter, effectCommitGated:
		e.slot, e.number = readDifference(reader, &previous.slot), uint64(readDifference(reader, &previous.commitTS))
		e.decodeCounter(reader)
	default:
		e.decodeWithoutLock(reader)
	}
}

// decodeCounter reads the fields of a commit that follow its timestamp.
func (e *effect) decodeCounter(reader *wire.Reader) {
	if e.kind == effectCommitValue {
		return
	}
	if e.counterValue, e.commitAge, e.value = reader.Varint(), reader.Uvarint(), nil; e.kind == effectCommitGated {
		e.value = reader.Bytes()
	}
}

// decodeWithoutLock reads the fields of an effect that names no slot.
func (e *effect) decodeWithoutLock(reader *wire.Reader) {
	switch e.kind {
	case effectWriteCell:
		e.key, e.number, e.value = reader.Bytes(), reader.Uint64(), reader.Bytes()
	case effectSetSafePoint, effectCollect, effectSetExpiryCursor, effectSeal:
		e.number = reader.Uint64()
	default:
		reader.Fail()
	}
}

// decode reads the fields of a lock that follow its slot.
func (l *storedLock) decode(reader *wire.Reader, previous *lockContext) {
	l.decodeAttempt(reader, previous)
	l.mutation = kv.ReadMutation(reader)
}

func (l *storedLock) decodeAttempt(reader *wire.Reader, previous *lockContext) {
	flags, startTS := reader.Byte(), readDifference(reader, &previous.startTS)
	l.Attempt = kv.Attempt{StartTS: startTS, Priority: startTS}
	if flags&lockIsFastAtStart != 0 {
		l.MinCommitTS = startTS
	} else if flags&lockHasMinCommit != 0 {
		l.MinCommitTS = readDifference(reader, &previous.minCommitTS)
	}
	if flags&lockHasBatch != 0 {
		l.BatchID = readDifference(reader, &previous.batchID)
	}
	if flags&lockHasPriority != 0 {
		l.RetryCount, l.Priority = reader.Byte(), startTS+keyspace.Timestamp(reader.Varint())
	}
	if flags&lockIsFailure != 0 {
		l.Failure = kv.Status(reader.Byte())
	}
	if flags&lockHasLeadingKey != 0 {
		l.LeadingKeyIndex = uint16(reader.Uvarint())
	}
}
