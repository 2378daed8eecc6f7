package storage

import (
	"encoding/binary"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
)

const (
	indexPageSize   = 4096
	filterLineSize  = 64
	filterLineCount = 48
	filterSize      = filterLineCount * filterLineSize

	blockEntrySize  = 8
	blockOffsetBits = 24
	blockAgesSize   = 2 * int(timeFieldCount)
	blockIndexSize  = indexPageSize - filterSize - checksumSize

	maxPartitionBlocks = blockIndexSize / (blockEntrySize + blockAgesSize)
	// An index page of format version 1 has no ages.
	maxVersion1PartitionBlocks = blockIndexSize / blockEntrySize
	// maxBlockCells gives each key at least 16 filter bits: about 0.1% false positives.
	maxBlockCells = filterSize * 8 / 16 / maxPartitionBlocks
)

// indexPage describes one partition: a Bloom filter of its keys, then each
// block's last position and offset, then each block's ages, then a checksum.
type indexPage [indexPageSize]byte

// A store mixes versions of two magnitudes, log indexes and timestamps. The
// filter records the class of a key's newest version, so that the timestamps in
// a partition do not loosen the version bound of its other keys.
const (
	versionClassCount = 2
	firstLargeVersion = 1 << 48
)

func getVersionClass(version uint64) int {
	if version < firstLargeVersion {
		return 0
	}
	return 1
}

// filterKey is the bits of a key in a filter: one in each word of one cache line.
type filterKey struct {
	lineOffset int
	masks      [filterLineSize / 8]uint64
}

func (k *filterKey) setKey(key []byte) { k.setHash(xxhash.Sum64(key)) }

func (k *filterKey) setHash(hash uint64) {
	// The high half of the hash selects the line, and a remix of it the bits.
	k.lineOffset = int(hash>>32*filterLineCount>>32) * filterLineSize
	hash *= 0x9e3779b97f4a7c15
	for word := range k.masks {
		hash = bits.RotateLeft64(hash, 6)
		k.masks[word] = 1 << (hash % 64)
	}
}

// filterLine is the part of a filter that holds all bits of one key.
type filterLine [filterLineSize]byte

// largeClassRotation gives the two classes different bits in each word.
const largeClassRotation = 29

func (p *indexPage) getLine(key *filterKey) *filterLine { return (*filterLine)(p[key.lineOffset:]) }

func (l *filterLine) addKey(key *filterKey, class int) {
	for word := range key.masks {
		mask := bits.RotateLeft64(key.masks[word], class*largeClassRotation)
		binary.LittleEndian.PutUint64(l[word*8:], binary.LittleEndian.Uint64(l[word*8:])|mask)
	}
}

// testKey reports, for each class, whether the key may have been added with it.
func (l *filterLine) testKey(key *filterKey) (maybeSmall, maybeLarge bool) {
	var missingSmall, missingLarge uint64
	// Four words reject 95% of absent keys, so the exit is predictable.
	for word := range key.masks {
		absent := ^binary.LittleEndian.Uint64(l[word*8:])
		missingSmall |= key.masks[word] & absent
		missingLarge |= key.masks[word] & bits.RotateLeft64(absent, -largeClassRotation)
		if word == 3 && min(missingSmall, missingLarge) != 0 {
			break
		}
	}
	return missingSmall == 0, missingLarge == 0
}

func (p *indexPage) setBlock(index int, lastPosition keyspace.Position, offset int) {
	binary.LittleEndian.PutUint64(p[filterSize+index*blockEntrySize:], uint64(lastPosition)<<blockOffsetBits|uint64(offset))
}

// getBlock returns a block's last position, and its offset in the partition.
func (p *indexPage) getBlock(index int) (lastPosition keyspace.Position, offset int) {
	entry := binary.LittleEndian.Uint64(p[filterSize+index*blockEntrySize:])
	return keyspace.Position(entry >> blockOffsetBits), int(entry % (1 << blockOffsetBits))
}

// prefetchBlockEntries prefetches what a search reads if it starts at a predicted index.
func (p *indexPage) prefetchBlockEntries(index int) {
	const radius = 3
	prefetch.Bytes(p[filterSize+(index-radius)*blockEntrySize : min(filterSize+(index+radius+1)*blockEntrySize, indexPageSize)])
}

func (p *indexPage) getAgeBytes(blockIndex int, field TimeField) []byte {
	return p[filterSize+maxPartitionBlocks*blockEntrySize+blockIndex*blockAgesSize+2*int(field):]
}

func (p *indexPage) setAge(blockIndex int, field TimeField, age compactAge) {
	binary.LittleEndian.PutUint16(p.getAgeBytes(blockIndex, field), uint16(age))
}

func (p *indexPage) getAge(blockIndex int, field TimeField) compactAge {
	return compactAge(binary.LittleEndian.Uint16(p.getAgeBytes(blockIndex, field)))
}
