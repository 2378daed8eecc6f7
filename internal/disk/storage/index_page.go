package storage

import (
	"encoding/binary"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
)

const (
	indexPageSize = 1024

	blockEntrySize  = 8
	blockOffsetBits = 24
	blockAgesSize   = 2 * int(timeFieldCount)
	blockIndexSize  = indexPageSize - checksumSize

	maxPartitionBlocks = blockIndexSize / (blockEntrySize + blockAgesSize)
	// An index page of format version 1 has no ages.
	maxVersion1PartitionBlocks = blockIndexSize / blockEntrySize
	// maxBlockCells bounds the cells that a lookup skips.
	maxBlockCells = 32

	// cachedPageSize is the allocator's size class for an indexPage.
	cachedPageSize = 1152
)

// indexPage describes the blocks of one partition.
type indexPage struct {
	// filter is nil except in format version 1.
	filter *version1Filter
	// data holds each block's last position and offset, then each block's ages, then a checksum.
	data [indexPageSize]byte
}

// getSize returns the memory that the page takes.
func (p *indexPage) getSize() int64 {
	if p.filter != nil {
		return cachedPageSize + filterSize
	}
	return cachedPageSize
}

func (p *indexPage) setBlock(index int, lastPosition keyspace.Position, offset int) {
	binary.LittleEndian.PutUint64(p.data[index*blockEntrySize:], uint64(lastPosition)<<blockOffsetBits|uint64(offset))
}

// getBlock returns a block's last position, and its offset in the partition.
func (p *indexPage) getBlock(index int) (lastPosition keyspace.Position, offset int) {
	entry := binary.LittleEndian.Uint64(p.data[index*blockEntrySize:])
	return keyspace.Position(entry >> blockOffsetBits), int(entry % (1 << blockOffsetBits))
}

// prefetchBlockEntries prefetches what a search reads if it starts at a predicted index.
func (p *indexPage) prefetchBlockEntries(index int) {
	const radius = 3
	prefetch.Bytes(p.data[max(index-radius, 0)*blockEntrySize : min((index+radius+1)*blockEntrySize, indexPageSize)])
}

func (p *indexPage) getAgeBytes(blockIndex int, field TimeField) []byte {
	return p.data[maxPartitionBlocks*blockEntrySize+blockIndex*blockAgesSize+2*int(field):]
}

func (p *indexPage) setAge(blockIndex int, field TimeField, age compactAge) {
	binary.LittleEndian.PutUint16(p.getAgeBytes(blockIndex, field), uint16(age))
}

func (p *indexPage) getAge(blockIndex int, field TimeField) compactAge {
	return compactAge(binary.LittleEndian.Uint16(p.getAgeBytes(blockIndex, field)))
}
