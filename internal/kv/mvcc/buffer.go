package mvcc

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
)

const (
	chunkBits    = 18
	minChunkSize = 4 << 10
	// A locator addresses 64 GiB, which is twice the largest write buffer budget.
	addressBits   = 36
	maxChunkCount = 1 << (addressBits - chunkBits)
	// sortKeyBits is the number of high bits of the identifier hash in a locator.
	sortKeyBits = 64 - addressBits
	// A record is its key size (2 bytes), value size (4), version (8), key and value.
	recordHeaderSize = 14
	// recordOverhead is a record's share of the locator list and the index.
	recordOverhead = 28
	// commitBoundSpacing is the most records that a scan for changes visits before the first one.
	commitBoundSpacing = 256
)

// hashKey is unseeded because cache hits decide when the disk is read, and a
// simulation must replay that.
func hashKey(key []byte) uint64 { return xxhash.Sum64(key) }

// locator is a record's sort key in the high bits, so that locators sort nearly
// like keys, and its chunk and offset in the low addressBits.
type locator uint64

func (l locator) getSortKey() uint64 { return uint64(l >> addressBits) }

// computeSortKey shortens a position. A locator drops the table, which all keys of a shard share.
func computeSortKey(position keyspace.Position) uint64 { return uint64(position) >> (32 - sortKeyBits) }

// records is an append-only list of cells in chunks without pointers. A copy of
// it is an immutable view of the cells appended so far.
type records struct {
	chunks   [][]byte
	locators []locator
	// previous links each indexed record to the previous one whose key has the same 32-bit hash.
	previous []recordNumber
	// commitBounds[i] is the highest commit time of the first (i+1) * commitBoundSpacing records.
	commitBounds []uint64
}

// recordNumber is a record's index plus one; zero means none.
type recordNumber uint32

func (r *records) getRecord(location locator) []byte {
	return r.chunks[location>>chunkBits%maxChunkCount][location&(1<<chunkBits-1):]
}

// getFields is getCell for inner loops: the compiler keeps no storage.Cell in registers.
func (r *records) getFields(location locator) (key []byte, version uint64, value []byte) {
	record := r.getRecord(location)
	keyEnd := recordHeaderSize + int(binary.LittleEndian.Uint16(record))
	valueEnd := keyEnd + int(binary.LittleEndian.Uint32(record[2:]))
	return record[recordHeaderSize:keyEnd:keyEnd], binary.LittleEndian.Uint64(record[6:]), record[keyEnd:valueEnd:valueEnd]
}

func (r *records) getCell(location locator) storage.Cell {
	key, version, value := r.getFields(location)
	return storage.Cell{Key: key, Version: version, Value: value}
}

// visitChain visits the records of key from head back, and reports whether visit accepted them all.
func (r *records) visitChain(head recordNumber, key []byte, visit func(storage.Cell) bool) bool {
	for ; head != 0; head = r.previous[head-1] {
		if cell := r.getCell(r.locators[head-1]); bytes.Equal(cell.Key, key) && !visit(cell) {
			return false
		}
	}
	return true
}

// writeBuffer holds the cells applied since a checkpoint. Its hash index is
// brought up to date only on request, so followers never build it.
type writeBuffer struct {
	records
	// free is the unused end of the last chunk, which has chunkSize bytes.
	free      []byte
	chunkSize int
	size      int
	// maxCommitTime is the next entry of commitBounds.
	maxCommitTime uint64
	// entryCount is the number of log entries that have been applied to the buffer.
	entryCount int
	// index is an open-addressing table of key hash (high half) and newest record.
	index     []uint64
	keyCount  int
	positions positionIndex
}

// newWriteBuffer returns a buffer with room for expectedCount records.
func newWriteBuffer(expectedCount int) *writeBuffer {
	return &writeBuffer{records: records{locators: make([]locator, 0, expectedCount)}}
}

// add returns the buffer's copy of the cell.
func (b *writeBuffer) add(key []byte, version uint64, value []byte) storage.Cell {
	record := b.beginRecord(key, version, len(value))
	return storage.Cell{Key: record[recordHeaderSize:], Version: version, Value: b.finishRecord(append(record, value...))}
}

// addVersion returns the buffer's copy of key, and the value of the version's cell.
func (b *writeBuffer) addVersion(key []byte, startTS, commitTS keyspace.Timestamp, content []byte) (storedKey, value []byte) {
	record := b.beginRecord(key, uint64(commitTS), maxVersionHeaderSize+len(content))
	return record[recordHeaderSize:], b.finishRecord(appendVersion(record, startTS, commitTS, content))
}

// beginRecord returns a record without its value. The caller appends up to maxValueSize bytes, and calls finishRecord.
func (b *writeBuffer) beginRecord(key []byte, version uint64, maxValueSize int) (record []byte) {
	size := recordHeaderSize + len(key) + maxValueSize
	if len(b.free) < size {
		b.addChunk(size)
	}
	record = b.free[: recordHeaderSize+len(key) : size]
	binary.LittleEndian.PutUint16(record, uint16(len(key)))
	binary.LittleEndian.PutUint64(record[6:], version)
	copy(record[recordHeaderSize:], key)

	address := locator(len(b.chunks)-1)<<chunkBits | locator(b.chunkSize-len(b.free))
	b.locators = append(b.locators, locator(computeSortKey(keyspace.GetPosition(key)))<<addressBits|address)
	b.maxCommitTime = max(b.maxCommitTime, storage.GetCommitTime(version))
	if len(b.locators)%commitBoundSpacing == 0 {
		b.commitBounds = append(b.commitBounds, b.maxCommitTime)
	}
	return record
}

// finishRecord returns the record's value.
func (b *writeBuffer) finishRecord(record []byte) (value []byte) {
	value = record[recordHeaderSize+int(binary.LittleEndian.Uint16(record)):]
	binary.LittleEndian.PutUint32(record[2:], uint32(len(value)))
	b.free = b.free[len(record):]
	b.size += len(record) + recordOverhead
	return value
}

func (b *writeBuffer) addChunk(minSize int) {
	if len(b.chunks) == maxChunkCount {
		// A further chunk would lose cells. The log still holds them after a restart.
		panic(fmt.Sprintf("write buffer of %d bytes has reached its limit of %d chunks", b.size, maxChunkCount))
	}
	b.chunkSize = min(max(b.size, minSize, minChunkSize), 1<<chunkBits)
	b.free = make([]byte, b.chunkSize)
	b.chunks = append(b.chunks, b.free)
}

// dropUnchanged drops leading records whose commit times are at most afterTS. The log has
// commits nearly in timestamp order, so few such records remain. Chains become invalid.
func (r *records) dropUnchanged(afterTS keyspace.Timestamp) {
	boundCount := sort.Search(len(r.commitBounds), func(i int) bool { return r.commitBounds[i] > uint64(afterTS) })
	r.locators = r.locators[boundCount*commitBoundSpacing:]
}

// findHead returns the newest indexed record whose key has the low half of hash, or zero.
func (b *writeBuffer) findHead(hash uint64) recordNumber {
	if b.keyCount == 0 {
		return 0
	}
	return recordNumber(*b.findSlot(uint32(hash)))
}

func (b *writeBuffer) prefetchHead(hash uint64) {
	if b.keyCount > 0 {
		prefetch.Object(&b.index[uint32(hash)&uint32(len(b.index)-1)])
	}
}

func (b *writeBuffer) updateIndex() {
	if len(b.previous) < len(b.locators) {
		b.indexNewRecords()
	}
}

func (b *writeBuffer) indexNewRecords() {
	b.previous = slices.Grow(b.previous, cap(b.locators)-len(b.previous))
	var hashes [groupSize]uint32
	for pending := range slices.Chunk(b.locators[len(b.previous):], groupSize) {
		b.reserveIndex(b.keyCount + len(pending))
		for i, location := range pending {
			key, _, _ := b.getFields(location)
			hashes[i] = uint32(hashKey(key))
			prefetch.Object(&b.index[hashes[i]&uint32(len(b.index)-1)])
		}
		for i := range pending {
			slot := b.findSlot(hashes[i])
			if *slot == 0 {
				b.keyCount++
			}
			b.previous = append(b.previous, recordNumber(*slot))
			*slot = uint64(hashes[i])<<32 | uint64(len(b.previous))
		}
	}
}

// findSlot returns the index slot of hash, or the empty slot where it belongs.
func (b *writeBuffer) findSlot(hash uint32) *uint64 {
	for i, mask := hash, uint32(len(b.index)-1); ; i++ {
		if slot := &b.index[i&mask]; *slot == 0 || uint32(*slot>>32) == hash {
			return slot
		}
	}
}

// reserveIndex keeps the index at most three quarters full.
func (b *writeBuffer) reserveIndex(keyCount int) {
	if 4*keyCount <= 3*len(b.index) {
		return
	}
	old := b.index
	b.index = make([]uint64, 1<<bits.Len(uint(max(keyCount, cap(b.locators))*4/3)))
	mask := uint32(len(b.index) - 1)
	for _, slot := range old {
		if slot == 0 {
			continue
		}
		i := uint32(slot >> 32)
		for b.index[i&mask] != 0 {
			i++
		}
		b.index[i&mask] = slot
	}
}
