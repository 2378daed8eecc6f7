package mvcc

import (
	"fmt"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// Apply applies one entry on the leader that has made it. It keeps only the mutations of its locks.
func (s *State) Apply(entry *Entry) {
	s.ApplyDeferred()
	for i := range entry.locks {
		*s.locks.add(entry.locks[i].slot) = entry.locks[i].storedLock
	}
	s.finishEntry(s.applyEffects(wire.NewReader(entry.data)))
	s.flushQueued()
}

// applyEffects may leave changes for flushQueued.
func (s *State) applyEffects(others wire.Reader) error {
	for previous := (effectContext{}); others.Len() > 0; {
		count := 0
		for ; count < len(s.decoded) && others.Len() > 0; count++ {
			s.decoded[count].decode(&others, &previous)
		}
		if others.Err() != nil {
			break
		}
		s.prefetchCommits(s.decoded[:count])
		for i := range count {
			s.applyEffect(&s.decoded[i])
		}
	}
	return others.Err()
}

func (s *State) finishEntry(err error) {
	if err != nil {
		panic(fmt.Sprintf("log entry for range %v: %v", s.keys, err))
	}
	s.active.entryCount++
}

func (s *State) flushQueued() {
	s.flushCounters()
	s.flushResident()
}

// prefetchCommits overlaps the cache misses of the locks that group commits, and then those of their mutations.
func (s *State) prefetchCommits(group []effect) {
	var locks [groupSize]*storedLock
	count := 0
	for i := range group {
		if !group[i].isCommit() {
			continue
		}
		if locks[count] = s.locks.find(group[i].slot); locks[count] != nil {
			prefetch.Object(locks[count])
			count++
		}
	}
	for _, lock := range locks[:count] {
		prefetch.Bytes(lock.mutation)
	}
}

func (s *State) applyEffect(e *effect) {
	switch e.kind {
	case effectUnlock:
		s.locks.remove(e.slot)
	case effectCommitValue, effectCommitCounter, effectCommitGated:
		s.applyCommit(e)
	case effectWriteCell:
		s.flushCounters()
		cell := s.active.add(e.key, e.number, e.value)
		s.queueResidentCell(cell)
		if getValueKind(cell.Value) == cellVersion { // Only a restore writes a version this way.
			s.observeVersion(cell.Key, skipVarint(cell.Value[1:]), keyspace.Timestamp(cell.Version))
		}
	case effectSetSafePoint:
		s.safePoint = keyspace.Timestamp(e.number)
	case effectCollect:
		s.collectPoint = keyspace.Timestamp(e.number)
	case effectSeal:
		s.sealTS = keyspace.Timestamp(e.number)
	case effectSetExpiryCursor:
		s.expiryCursor = max(s.expiryCursor, keyspace.Timestamp(e.number))
	}
}

func (s *State) observeVersion(key, value []byte, commitTS keyspace.Timestamp) {
	s.observeExpiry(key, value, commitTS)
	s.observeGroup(key, value, commitTS)
}

func (s *State) applyCommit(e *effect) {
	lock := s.locks.remove(e.slot)
	mutation, startTS := lock.mutation, lock.StartTS
	key, kind, commitTS := mutation.GetKey(), mutation.GetKind(), keyspace.Timestamp(e.number)
	s.maxCommitTS = max(s.maxCommitTS, commitTS)
	if !kind.IsCounter() {
		content := mutation.GetValue()
		storedKey, value := s.active.addVersion(key, startTS, commitTS, content)
		s.queueResidentVersion(storedKey, content, value, commitTS)
		s.observeVersion(key, content, commitTS)
		return
	}
	change := delta{commitTS: commitTS, creates: kind == kv.CreateCounter}
	after := counterState{value: e.counterValue, maxCommitTS: commitTS + keyspace.Timestamp(e.commitAge), gate: e.value}
	var dependentValue []byte
	if kind == kv.SetGate {
		change.formerGate, after.gate = after.gate, mutation.GetValue()
	} else {
		change.amount, _, dependentValue, _ = mutation.GetDelta()
	}
	if s.addDelta(key, change, after, mutation.MayExhaust()); dependentValue != nil {
		s.scratch = kv.AppendDependentKey(s.scratch[:0], key, mutation.GetPrimary())
		s.active.addVersion(s.scratch, startTS, commitTS, dependentValue)
	}
}
