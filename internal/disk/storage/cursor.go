package storage

import (
	"bytes"
	"slices"
	"sort"

	"github.com/klauspost/compress/s2"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// A cursor that reads minLongScanBlocks at once also requests the following bytes, for itself or the scan's next page.
const (
	minLongScanBlocks    = 16
	longScanPrefetchSize = 512 << 10
)

// cursor iterates over the cells of one run. A method that returns false has
// reached the end of the run, or has set err.
type cursor struct {
	blockDecoder
	err error
	// filter skips the partitions and blocks that hold no selected cell.
	filter timeFilter
	// readsWholePosition makes seekKey read the following blocks of its position with the first.
	readsWholePosition bool

	run            *run
	partitionIndex int
	page           *indexPage
	blockIndex     int
	// decompressed holds the current block, if its segment is compressed.
	decompressed []byte
	// buffer holds the blocks from bufferStart up to bufferEnd. Its length doubles
	// with each read, so a lookup reads one block and a long scan whole partitions.
	buffer                 []byte
	bufferStart, bufferEnd int
	readaheadCount         int
	readCount              int
	// ownPage holds an index page that is not cached.
	ownPage *indexPage
}

// seekKey moves to the first cell whose key is at least key, which lies at
// position. partitionIndex is the result of run.findPartition.
func (c *cursor) seekKey(run *run, partitionIndex int, key []byte, position keyspace.Position) bool {
	c.run, c.readaheadCount, c.err = run, 1, nil
	if !c.loadPartition(partitionIndex) {
		return false
	}
	if c.readsWholePosition {
		c.readaheadCount = run.countPositionBlocks(c.partitionIndex, c.page, position)
	}
	if !c.loadSelectedBlock(run.findBlock(c.partitionIndex, c.page, position)) {
		return false
	}
	for isTieResolved := c.filter.minTime > 0; c.advanceTo(position); {
		if c.position > position || bytes.Compare(c.cell.Key, key) >= 0 {
			return true
		}
		if c.reader.Len() == 0 && !isTieResolved {
			if isTieResolved = true; !c.skipTiedBlocks(key, position) {
				return false
			}
		}
	}
	return false
}

// skipTiedBlocks continues from the end of a block, at most one block before the first cell that
// is at least key. The index cannot separate blocks that end at one position, so it searches their first keys.
func (c *cursor) skipTiedBlocks(key []byte, position keyspace.Position) bool {
	first := c.blockIndex + 1
	tieCount := c.run.findBlock(c.partitionIndex, c.page, position+1) - first
	if tieCount <= 1 {
		return true
	}
	skipCount := sort.Search(tieCount, func(offset int) bool {
		c.readaheadCount = 1
		return c.err != nil || !c.loadBlock(first+offset+1) || !c.advance() || bytes.Compare(c.cell.Key, key) >= 0
	})
	return c.err == nil && c.loadBlock(first+skipCount)
}

// advance moves to the next cell.
func (c *cursor) advance() bool { return c.advanceTo(0) }

// advanceTo moves to the next cell at minPosition or above.
func (c *cursor) advanceTo(minPosition keyspace.Position) bool {
	for !c.decodeCell(minPosition) {
		if c.reader.Err() != nil {
			c.err = c.newMalformedCellError()
			return false
		}
		if !c.loadSelectedBlock(c.blockIndex + 1) {
			return false
		}
	}
	return c.position < c.run.keys.End
}

// loadSelectedBlock loads the first block from index on that the filter selects, in this partition or a later one.
func (c *cursor) loadSelectedBlock(index int) bool {
	for {
		partition := &c.run.partitions[c.partitionIndex]
		for ; index < int(partition.blockCount); index++ {
			if c.filter.minTime == 0 || partition.getBlockTimeBound(c.page, index, c.filter.field) >= c.filter.minTime {
				return c.loadBlock(index)
			}
			c.readaheadCount = 1
		}
		if index = 0; !c.loadPartition(c.partitionIndex + 1) {
			return false
		}
	}
}

// loadPartition moves to the first partition from index on that the filter selects.
// It does not fill the cache, so merges and scans evict nothing.
func (c *cursor) loadPartition(index int) bool {
	for index < len(c.run.slots) && !c.isPartitionSelected(index) {
		index++
	}
	if index >= len(c.run.slots) {
		return false
	}
	c.partitionIndex, c.bufferStart, c.bufferEnd = index, 0, 0
	if c.page = c.run.slots[index].page.Load(); c.page != nil {
		return true
	}
	if c.ownPage == nil {
		c.ownPage = new(indexPage)
	}
	c.page, c.err = c.ownPage, c.run.partitions[index].readIndexPage(c.ownPage)
	return c.err == nil
}

func (c *cursor) loadBlock(index int) bool {
	partition := &c.run.partitions[c.partitionIndex]
	block, err := c.readBlock(partition, index)
	if err == nil && partition.segment.isCompressed {
		if c.decompressed, err = s2.Decode(c.decompressed, block); err != nil {
			err = partition.segment.newCorruptionError("malformed block in the partition", partition.offset)
		}
		block = c.decompressed
	}
	basePosition := partition.firstPosition
	if index > 0 {
		basePosition, _ = c.page.getBlock(index - 1)
	}
	if err == nil && partition.segment.format == 1 && !partition.matchesVersion1Index(block, c.page, index, basePosition) {
		err = partition.segment.newCorruptionError("block that contradicts its index", partition.offset+int64(partition.getBlockOffset(c.page, index)))
		block = nil
	}
	c.startBlock(block, partition.segment.templates, basePosition)
	c.blockIndex, c.err = index, err
	return err == nil
}

// readBlock returns a verified block without its checksum.
func (c *cursor) readBlock(partition *partition, index int) ([]byte, error) {
	start, end := partition.getBlockOffset(c.page, index), partition.getBlockOffset(c.page, index+1)
	if data := partition.blocks.data.Load(); data != nil {
		return (*data)[start : end-checksumSize], nil
	}
	if index < c.bufferStart || index >= c.bufferEnd {
		if err := c.fillBuffer(partition, index); err != nil {
			return nil, err
		}
	}
	base := partition.getBlockOffset(c.page, c.bufferStart)
	return partition.segment.verifyChecksum(c.buffer[start-base:end-base], partition.offset+int64(start))
}

func (c *cursor) fillBuffer(partition *partition, blockIndex int) error {
	c.bufferStart, c.bufferEnd = blockIndex, min(blockIndex+c.readaheadCount, int(partition.blockCount))
	start, end := partition.getBlockOffset(c.page, c.bufferStart), partition.getBlockOffset(c.page, c.bufferEnd)
	if c.readaheadCount >= minLongScanBlocks && !c.readsWholePosition {
		_ = partition.segment.file.Prefetch(partition.offset+int64(start), longScanPrefetchSize) // The reads report any error.
	}
	c.readaheadCount = min(2*c.readaheadCount, maxVersion1PartitionBlocks)
	c.buffer = slices.Grow(c.buffer[:0], end-start)[:end-start]
	c.readCount++
	return partition.segment.readBytes(c.buffer, partition.offset+int64(start))
}

func (c *cursor) newMalformedCellError() error {
	partition := &c.run.partitions[c.partitionIndex]
	return partition.segment.newCorruptionError("malformed cell in the partition", partition.offset)
}

// visitPartition visits all cells of a partition, including those outside the run's keys.
func visitPartition(source *run, partitionIndex int, visit func(keyspace.Position, *Cell)) error {
	blockCount := int(source.partitions[partitionIndex].blockCount)
	c := cursor{run: source, readaheadCount: blockCount}
	if !c.loadPartition(partitionIndex) {
		return c.err
	}
	for blockIndex := range blockCount {
		if !c.loadBlock(blockIndex) {
			return c.err
		}
		for c.decodeCell(0) {
			visit(c.position, &c.cell)
		}
		if c.reader.Err() != nil {
			return c.newMalformedCellError()
		}
	}
	return nil
}
