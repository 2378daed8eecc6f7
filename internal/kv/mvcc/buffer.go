package mvcc

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"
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
	// previous links each indexed record to the previous record of its key.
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

// visitChain visits a key's records from head back, and reports whether visit
// accepted them all.
func (r *records) visitChain(head recordNumber, visit func(storage.Cell) bool) bool {
	for ; head != 0; head = r.previous[head-1] {
		if !visit(r.getCell(r.locators[head-1])) {
			return false
		}
	}
	return true
}

// writeBuffer holds the cells applied since a checkpoint. Its hash index is
// brought up to date only on request, so followers never build it.
type writeBuffer struct {
	records
	chunkUsed int
	size      int
	// maxCommitTime is the next entry of commitBounds.
	maxCommitTime uint64
	// entryCount is the number of log entries that have been applied to the buffer.
	entryCount int
	// index is an open-addressing table of key hash (high half) and newest record.
	index    []uint64
	keyCount int
}

// newWriteBuffer returns a buffer with room for expectedCount records.
func newWriteBuffer(expectedCount int) *writeBuffer {
	return &writeBuffer{records: records{locators: make([]locator, 0, expectedCount)}}
}

func (b *writeBuffer) add(key []byte, version uint64, value []byte) {
	size := recordHeaderSize + len(key) + len(value)
	if len(b.chunks) == 0 || b.chunkUsed+size > len(b.chunks[len(b.chunks)-1]) {
		if len(b.chunks) == maxChunkCount {
			// A further chunk would lose cells. The log still holds them after a restart.
			panic(fmt.Sprintf("write buffer of %d bytes has reached its limit of %d chunks", b.size, maxChunkCount))
		}
		b.chunks = append(b.chunks, make([]byte, min(max(b.size, size, minChunkSize), 1<<chunkBits)))
		b.chunkUsed = 0
	}
	record := b.chunks[len(b.chunks)-1][b.chunkUsed:]
	binary.LittleEndian.PutUint16(record, uint16(len(key)))
	binary.LittleEndian.PutUint32(record[2:], uint32(len(value)))
	binary.LittleEndian.PutUint64(record[6:], version)
	copy(record[recordHeaderSize:], key)
	copy(record[recordHeaderSize+len(key):size], value)
	address := locator(len(b.chunks)-1)<<chunkBits | locator(b.chunkUsed)
	b.locators = append(b.locators, locator(computeSortKey(keyspace.GetPosition(key)))<<addressBits|address)
	b.chunkUsed += size
	b.size += size + recordOverhead
	b.maxCommitTime = max(b.maxCommitTime, storage.GetCommitTime(version))
	if len(b.locators)%commitBoundSpacing == 0 {
		b.commitBounds = append(b.commitBounds, b.maxCommitTime)
	}
}

// dropUnchanged drops leading records whose commit times are at most afterTS. The log has
// commits nearly in timestamp order, so few such records remain. Chains become invalid.
func (r *records) dropUnchanged(afterTS keyspace.Timestamp) {
	boundCount := sort.Search(len(r.commitBounds), func(i int) bool { return r.commitBounds[i] > uint64(afterTS) })
	r.locators = r.locators[boundCount*commitBoundSpacing:]
}

// findHeads returns the newest record of each key.
func (b *writeBuffer) findHeads(keys [][]byte, hashes []uint32) []recordNumber {
	b.updateIndex()
	heads := make([]recordNumber, len(keys))
	if b.keyCount == 0 {
		return heads
	}
	b.prefetchSlots(hashes)
	for i, key := range keys {
		heads[i] = recordNumber(*b.findSlot(key, hashes[i]))
	}
	return heads
}

func (b *writeBuffer) updateIndex() {
	var batch [prefetch.GroupSize]uint32
	for len(b.previous) < len(b.locators) {
		pending := b.locators[len(b.previous):]
		pending = pending[:min(len(pending), len(batch))]
		b.reserveIndex(b.keyCount + len(pending))
		hashes := batch[:len(pending)]
		for i, location := range pending {
			hashes[i] = uint32(hashKey(b.getCell(location).Key))
		}
		b.prefetchSlots(hashes)
		for i, location := range pending {
			slot := b.findSlot(b.getCell(location).Key, hashes[i])
			if *slot == 0 {
				b.keyCount++
			}
			b.previous = append(b.previous, recordNumber(*slot))
			*slot = uint64(hashes[i])<<32 | uint64(len(b.previous))
		}
	}
}

// findSlot returns the key's index slot, or the empty slot where it belongs.
func (b *writeBuffer) findSlot(key []byte, hash uint32) *uint64 {
	for i, mask := hash, uint32(len(b.index)-1); ; i++ {
		slot := &b.index[i&mask]
		if *slot == 0 || uint32(*slot>>32) == hash && bytes.Equal(b.getCell(b.locators[uint32(*slot)-1]).Key, key) {
			return slot
		}
	}
}

func (b *writeBuffer) prefetchSlots(hashes []uint32) {
	for _, hash := range hashes {
		prefetch.Object(&b.index[hash&uint32(len(b.index)-1)])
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
