package resident

import (
	"bytes"
	"math"
	"slices"
)

const (
	maxFieldSize    = math.MaxUint8
	entryHeaderSize = 2
	// Entries start at multiples of unitSize, so that one byte addresses them.
	unitSize         = 4
	unitsPerBucket   = 240
	entriesPerBucket = 28
	bucketHeaderSize = 64
	bucketSize       = bucketHeaderSize + unitsPerBucket*unitSize
)

// entry starts with a key's size and a value's size, one byte each, followed by the two.
type entry []byte

func (e entry) getKey() []byte { return e[entryHeaderSize : entryHeaderSize+int(e[0])] }

func (e entry) getValue() []byte { return e[entryHeaderSize+int(e[0]):][:e[1]] }

func (e entry) countUnits() int { return countUnits(int(e[0]), int(e[1])) }

func countUnits(keySize, valueSize int) int {
	return (entryHeaderSize + keySize + valueSize + unitSize - 1) / unitSize
}

// bucket holds entries beside their index, which is its first cache line. A lookup therefore needs
// one address translation, which costs more than a cache miss in a virtual machine.
type bucket struct {
	// The first entryCount of tags and offsets describe the entries. Offsets count units.
	// tags has the size of a vector register, so that its search has no branch on the length.
	tags       [32]byte
	offsets    [entriesPerBucket]byte
	entryCount uint8
	// endOffset follows the last entry. Removed entries leave gaps below it.
	endOffset uint8
	// overflowCount is the number of entries that found this bucket full, and are in a later one.
	overflowCount uint16
	data          [unitsPerBucket * unitSize]byte
}

func (b *bucket) getEntry(index int) entry { return b.data[int(b.offsets[index])*unitSize:] }

// findTag returns the index of the first entry from start on that has tag, or -1.
func (b *bucket) findTag(tag byte, start int) int {
	if index := bytes.IndexByte(b.tags[start:], tag); uint(index) < uint(int(b.entryCount)-start) {
		return start + index
	}
	return -1
}

// findKey returns the index of the entry of key, or -1.
func (b *bucket) findKey(key []byte) int {
	index := b.findTag(getTag(key), 0)
	for index >= 0 && !bytes.Equal(b.getEntry(index).getKey(), key) {
		index = b.findTag(getTag(key), index+1)
	}
	return index
}

// tryAdd reports whether the bucket had room for the entry.
func (b *bucket) tryAdd(key, value []byte) bool {
	unitCount := countUnits(len(key), len(value))
	if b.entryCount == entriesPerBucket || int(b.endOffset)+unitCount > unitsPerBucket && !b.closeGaps(unitCount) {
		return false
	}
	b.tags[b.entryCount], b.offsets[b.entryCount] = getTag(key), b.endOffset
	added := b.getEntry(int(b.entryCount))
	added[0] = byte(len(key))
	copy(added.getKey(), key)
	added.setValue(value)
	b.entryCount++
	b.endOffset += uint8(unitCount)
	return true
}

// setValue must not change the number of the entry's units.
func (e entry) setValue(value []byte) {
	e[1] = byte(len(value))
	copy(e.getValue(), value)
}

// removeEntry keeps the others in the order of their offsets.
func (b *bucket) removeEntry(index int) {
	_ = slices.Delete(b.tags[:b.entryCount], index, index+1)
	_ = slices.Delete(b.offsets[:b.entryCount], index, index+1)
	b.entryCount--
}

// closeGaps moves the entries together, and reports whether unitCount units are then free.
func (b *bucket) closeGaps(unitCount int) bool {
	b.endOffset = 0
	for index := range int(b.entryCount) {
		moved := b.getEntry(index)
		size := moved.countUnits()
		if b.offsets[index] != b.endOffset {
			copy(b.data[int(b.endOffset)*unitSize:], moved[:size*unitSize])
		}
		b.offsets[index] = b.endOffset
		b.endOffset += uint8(size)
	}
	return int(b.endOffset)+unitCount <= unitsPerBucket
}
