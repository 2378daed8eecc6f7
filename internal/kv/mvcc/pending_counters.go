package mvcc

import (
	"bytes"
	"encoding/binary"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

const (
	pendingSlotCount = 2048
	// maxPendingDeltaCount bounds the memory of pendingCounters, and the size of a record.
	maxPendingDeltaCount = 2048
	// These bound the header of a counter's cell, and one delta in it.
	maxCounterHeaderSize = 1 + binary.MaxVarintLen64 + 8 + 1 + kv.MaxGateSize
	maxDeltaSize         = 2*binary.MaxVarintLen64 + 1 + kv.MaxGateSize
)

// pendingCounters gathers the commits of the entries that apply together, so that a popular
// counter adds one record to the write buffer, and not one for each order.
type pendingCounters struct {
	// slots maps the low bits of a position to an index of counters plus one. A collision only costs a record.
	slots    []uint16
	counters []pendingCounter
	deltas   []pendingDelta
	// arena holds the keys and the gates.
	arena []byte
}

type pendingCounter struct {
	key   []byte
	after counterState
	// newestIndex starts the counter's list in pendingCounters.deltas.
	newestIndex, deltaCount int32
}

type pendingDelta struct {
	delta
	olderIndex int32
}

func (p *pendingCounters) getSlot(key []byte) *uint16 {
	return &p.slots[keyspace.GetPosition(key)%pendingSlotCount]
}

// clone keeps nil.
func (p *pendingCounters) clone(data []byte) []byte {
	if data == nil {
		return nil
	}
	p.arena = append(p.arena, data...)
	return p.arena[len(p.arena)-len(data):]
}

// add sums a counter's consecutive deltas at one commit_ts. It keeps none of its arguments.
func (p *pendingCounters) add(key []byte, change delta, after counterState) {
	if p.slots == nil {
		p.slots = make([]uint16, pendingSlotCount)
	}
	slot := p.getSlot(key)
	if *slot == 0 || !bytes.Equal(p.counters[*slot-1].key, key) {
		p.counters = append(p.counters, pendingCounter{key: p.clone(key)})
		*slot = uint16(len(p.counters))
	}
	counter := &p.counters[*slot-1]
	if !bytes.Equal(counter.after.gate, after.gate) {
		counter.after.gate = p.clone(after.gate)
	}
	counter.after.value, counter.after.maxCommitTS = after.value, after.maxCommitTS
	if counter.deltaCount > 0 && change.formerGate == nil {
		if newest := &p.deltas[counter.newestIndex]; newest.commitTS == change.commitTS && newest.formerGate == nil {
			newest.amount += change.amount
			return
		}
	}
	change.formerGate = p.clone(change.formerGate)
	p.deltas = append(p.deltas, pendingDelta{change, counter.newestIndex})
	counter.newestIndex = int32(len(p.deltas) - 1)
	counter.deltaCount++
}

// addDelta takes a counter's commits in the order of the log. Only those of stock are likely to share a record.
func (s *State) addDelta(key []byte, change delta, after counterState, isStock bool) {
	if !isStock && len(s.pending.counters) == 0 {
		s.active.finishRecord(after.appendDelta(s.beginCounter(key, after, 1), change))
		return
	}
	if s.pending.add(key, change, after); len(s.pending.deltas) == maxPendingDeltaCount {
		s.flushCounters()
	}
}

// beginCounter returns a record that has the counter's header, and room for deltaCount deltas.
func (s *State) beginCounter(key []byte, after counterState, deltaCount int) (record []byte) {
	record = s.active.beginRecord(key, 0, maxCounterHeaderSize+deltaCount*maxDeltaSize)
	withHeader := after.appendHeader(record)
	s.queueResident(record[recordHeaderSize:], withHeader[len(record):], 0)
	return withHeader
}

func (s *State) flushCounters() {
	p := &s.pending
	for i := range p.counters {
		counter := &p.counters[i]
		record, index := s.beginCounter(counter.key, counter.after, int(counter.deltaCount)), counter.newestIndex
		for range counter.deltaCount {
			record, index = counter.after.appendDelta(record, p.deltas[index].delta), p.deltas[index].olderIndex
		}
		s.active.finishRecord(record)
		*p.getSlot(counter.key) = 0
	}
	p.counters, p.deltas, p.arena = p.counters[:0], p.deltas[:0], p.arena[:0]
}
