package mvcc

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// Apply applies one entry made by an Evaluator. It keeps no slice of it.
func (s *State) Apply(entry []byte) {
	locks, others := splitEntry(entry)
	for previous := (lockContext{}); locks.Len() > 0; {
		lock, arena := s.locks.addWithArena(readDifference(&locks, &previous.slot))
		lock.decode(&locks, &previous)
		lock.mutation = arena.clone(lock.mutation)
	}
	for previous := (effectContext{}); others.Len() > 0 && locks.Err() == nil; {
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
	s.finishEntry(cmp.Or(locks.Err(), others.Err()))
}

func (s *State) finishEntry(err error) {
	if err != nil {
		panic(fmt.Sprintf("log entry for range %v: %v", s.keys, err))
	}
	s.flushDelta()
	s.flushResident()
	s.active.entryCount++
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
		s.flushDelta()
		s.active.add(e.key, e.number, e.value)
		s.queueResidentCell(storage.Cell{Key: e.key, Version: e.number, Value: e.value})
		s.observeCell(storage.Cell{Key: e.key, Version: e.number, Value: e.value})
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

func (s *State) applyCommit(e *effect) {
	lock := s.locks.remove(e.slot)
	mutation, startTS := lock.mutation, lock.StartTS
	key, kind, commitTS := mutation.GetKey(), mutation.GetKind(), keyspace.Timestamp(e.number)
	s.maxCommitTS = max(s.maxCommitTS, commitTS)
	if !kind.IsCounter() {
		content := mutation.GetValue()
		s.queueResidentVersion(key, content, s.active.addVersion(key, startTS, commitTS, content), commitTS)
		s.observeVersion(key, content, commitTS)
		return
	}
	pending, gate := &s.pending, e.value
	if pending.commitTS != commitTS || kind == kv.SetGate || pending.formerGate != nil || !bytes.Equal(pending.key, key) {
		s.flushDelta()
		pending.key, pending.commitTS, pending.amount, pending.creates, pending.formerGate = key, commitTS, 0, false, nil
	}
	if pending.creates = pending.creates || kind == kv.CreateCounter; kind == kv.SetGate {
		pending.formerGate, gate = gate, mutation.GetValue()
	} else {
		amount, _, content, _ := mutation.GetDelta()
		if pending.amount += amount; content != nil {
			s.scratch = kv.AppendDependentKey(s.scratch[:0], key, mutation.GetPrimary())
			s.active.addVersion(s.scratch, startTS, commitTS, content)
		}
	}
	pending.after.value, pending.after.maxCommitTS, pending.after.gate = e.counterValue, commitTS+keyspace.Timestamp(e.commitAge), gate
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
		record := s.active.beginRecord(pending.key, 0, maxOneDeltaCounterSize)
		withHeader := pending.after.appendHeader(record)
		s.active.finishRecord(pending.after.appendDelta(withHeader, pending.delta))
		s.queueResident(pending.key, withHeader[len(record):], 0)
		pending.key = nil
	}
}
