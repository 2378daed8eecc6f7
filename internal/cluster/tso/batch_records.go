package tso

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
)

// maxBlockRecords bounds the scan of one lookup.
const maxBlockRecords = 128

// The first byte of a log entry. The metadata group's JSON commands start with neither.
const (
	entryRecords byte = 1
	entryExpiry  byte = 2
)

// BatchRecords is the replicated map from batch IDs to batch timestamps (S17). A record takes
// about seven bytes, because a dead order shard makes them accumulate. The zero value is empty.
type BatchRecords struct {
	// expiredID is S25's X. No record has an ID at or below it.
	expiredID keyspace.Timestamp
	// blocks is sorted. A block holds the IDs from its firstID up to that of the next.
	blocks      []recordBlock
	count, size int
}

type batchRecord struct{ id, batchTS keyspace.Timestamp }

type recordBlock struct {
	firstID keyspace.Timestamp
	count   int
	// encoded holds the uvarints id - firstID and batchTS - id of each record, unsorted.
	encoded []byte
}

func (b *recordBlock) add(record batchRecord) {
	b.encoded = wire.AppendUvarint(wire.AppendUvarint(b.encoded, record.id-b.firstID), record.batchTS-record.id)
	b.count++
}

func (b *recordBlock) iterateRecords() iter.Seq[batchRecord] {
	return func(yield func(batchRecord) bool) {
		for reader := wire.NewReader(b.encoded); reader.Len() > 0; {
			id := b.firstID + keyspace.Timestamp(reader.Uvarint())
			if !yield(batchRecord{id: id, batchTS: id + keyspace.Timestamp(reader.Uvarint())}) {
				return
			}
		}
	}
}

// hasExactCount reports whether encoded is count whole records.
func (b *recordBlock) hasExactCount() bool {
	reader := wire.NewReader(b.encoded)
	for range 2 * b.count {
		reader.Uvarint()
	}
	return reader.Err() == nil && reader.Len() == 0
}

func (b *recordBlock) sortRecords() []batchRecord {
	return slices.SortedFunc(b.iterateRecords(), func(a, b batchRecord) int { return cmp.Compare(a.id, b.id) })
}

func newRecordBlock(sorted []batchRecord) recordBlock {
	block := recordBlock{firstID: sorted[0].id}
	for _, record := range sorted {
		block.add(record)
	}
	block.encoded = bytes.Clone(block.encoded) // Most blocks never grow again.
	return block
}

// Count returns the number of records.
func (r *BatchRecords) Count() int { return r.count }

// findBlock returns the index of the block for id, or -1 if id precedes all blocks.
func (r *BatchRecords) findBlock(id keyspace.Timestamp) int {
	index, isFirst := slices.BinarySearchFunc(r.blocks, id, func(b recordBlock, id keyspace.Timestamp) int { return cmp.Compare(b.firstID, id) })
	if isFirst {
		return index
	}
	return index - 1
}

// find returns the batch timestamp of id, or zero.
func (r *BatchRecords) find(id keyspace.Timestamp) keyspace.Timestamp {
	if index := r.findBlock(id); index >= 0 {
		for record := range r.blocks[index].iterateRecords() {
			if record.id == id {
				return record.batchTS
			}
		}
	}
	return 0
}

func (r *BatchRecords) add(record batchRecord) {
	index := r.findBlock(record.id)
	if index < 0 {
		r.replaceBlocks(0, 0, newRecordBlock([]batchRecord{record}))
		return
	}
	block := &r.blocks[index]
	formerSize := len(block.encoded)
	block.add(record)
	r.count, r.size = r.count+1, r.size+len(block.encoded)-formerSize
	if block.count > maxBlockRecords {
		// IDs arrive almost in order, so the lower block is left nearly full.
		sorted, lowerCount := block.sortRecords(), maxBlockRecords*3/4
		r.replaceBlocks(index, index+1, newRecordBlock(sorted[:lowerCount]), newRecordBlock(sorted[lowerCount:]))
	}
}

func (r *BatchRecords) expire(upTo keyspace.Timestamp) {
	r.expiredID = max(r.expiredID, upTo)
	index := r.findBlock(upTo)
	if index < 0 {
		return
	}
	if kept := slices.DeleteFunc(r.blocks[index].sortRecords(), func(record batchRecord) bool { return record.id <= upTo }); len(kept) > 0 {
		r.replaceBlocks(0, index+1, newRecordBlock(kept))
	} else {
		r.replaceBlocks(0, index+1)
	}
}

func (r *BatchRecords) replaceBlocks(start, end int, replacements ...recordBlock) {
	for _, block := range r.blocks[start:end] {
		r.count, r.size = r.count-block.count, r.size-len(block.encoded)
	}
	for _, block := range replacements {
		r.count, r.size = r.count+block.count, r.size+len(block.encoded)
	}
	r.blocks = slices.Replace(r.blocks, start, end, replacements...)
}

// encodeRecordsEntry gives ids the consecutive timestamps from firstTS.
func encodeRecordsEntry(firstTS keyspace.Timestamp, ids []keyspace.Timestamp) []byte {
	entry := wire.AppendUint64(append(make([]byte, 0, 9+5*len(ids)), entryRecords), firstTS)
	for _, id := range ids {
		entry = wire.AppendUvarint(entry, firstTS-id)
	}
	return entry
}

func encodeExpiryEntry(upTo keyspace.Timestamp) []byte {
	return wire.AppendUint64([]byte{entryExpiry}, upTo)
}

// IsBatchEntry reports whether entry, which is not empty, is for BatchRecords.Apply.
func IsBatchEntry(entry []byte) bool { return entry[0] == entryRecords || entry[0] == entryExpiry }

// Apply applies an entry that an Oracle has proposed. After an error r must not be used.
func (r *BatchRecords) Apply(entry []byte) error {
	reader := wire.NewReader(entry)
	kind, timestamp := reader.Byte(), keyspace.Timestamp(reader.Uint64())
	if kind == entryExpiry {
		r.expire(timestamp)
		return reader.Err()
	}
	for batchTS := timestamp; reader.Len() > 0; batchTS++ {
		id := timestamp - keyspace.Timestamp(reader.Uvarint())
		if id <= r.expiredID || r.find(id) != 0 {
			return fmt.Errorf("batch %d has a record already, or is at or below the expired ID %d", id, r.expiredID)
		}
		r.add(batchRecord{id: id, batchTS: batchTS})
	}
	return reader.Err()
}

// Append appends the encoding for a checkpoint.
func (r *BatchRecords) Append(buffer []byte) []byte {
	buffer = wire.AppendUint64(slices.Grow(buffer, 8+r.size+12*len(r.blocks)), r.expiredID)
	for _, block := range r.blocks {
		buffer = wire.AppendBytes(wire.AppendUvarint(wire.AppendUint64(buffer, block.firstID), block.count), block.encoded)
	}
	return buffer
}

// DecodeBatchRecords reads what Append wrote, and keeps no reference to encoded.
func DecodeBatchRecords(encoded []byte) (BatchRecords, error) {
	reader := wire.NewReader(encoded)
	r := BatchRecords{expiredID: keyspace.Timestamp(reader.Uint64())}
	for previousID := r.expiredID; reader.Len() > 0; {
		block := recordBlock{firstID: keyspace.Timestamp(reader.Uint64()), count: int(reader.Uvarint()), encoded: bytes.Clone(reader.Bytes())}
		if block.firstID <= previousID || block.count < 1 || block.count > maxBlockRecords || !block.hasExactCount() {
			reader.Fail()
		}
		r.replaceBlocks(len(r.blocks), len(r.blocks), block)
		previousID = block.firstID
	}
	return r, reader.Err()
}
