package storage

import (
	"bytes"
	"slices"
	"sort"

	"github.com/klauspost/compress/s2"

	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/wire"
)

// cursor iterates over the cells of one run. A method that returns false has
// reached the end of the run, or has set err.
type cursor struct {
	cell     Cell
	position keyspace.Position
	err      error

	run            *run
	partitionIndex int
	page           *indexPage
	blockIndex     int
	block          wire.Reader
	// decoded holds the cells of the current block.
	decoded []byte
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
	if blockIndex := c.findBlock(key, position); c.err != nil || !c.loadBlock(blockIndex) {
		return false
	}
	for c.advance() {
		if c.position > position || (c.position == position && bytes.Compare(c.cell.Key, key) >= 0) {
			return true
		}
	}
	return false
}

// findBlock returns a block at most one before the first cell that is at least key.
func (c *cursor) findBlock(key []byte, position keyspace.Position) int {
	first := c.run.findBlock(c.partitionIndex, c.page, position)
	if last, _ := c.page.getBlock(first); last != position {
		return first
	}
	// The index cannot separate blocks that end at one position, so search their first keys.
	tieCount := c.run.findBlock(c.partitionIndex, c.page, position+1) - first
	if tieCount <= 1 {
		return first
	}
	return first + sort.Search(tieCount, func(offset int) bool {
		c.readaheadCount = 1
		return c.err != nil || !c.loadBlock(first+offset+1) || !c.advance() || bytes.Compare(c.cell.Key, key) >= 0
	})
}

// advance moves to the next cell.
func (c *cursor) advance() bool {
	if c.block.Len() == 0 && !c.loadNextBlock() {
		return false
	}
	if readCell(&c.block, &c.cell); c.block.Err() != nil {
		partition := &c.run.partitions[c.partitionIndex]
		c.err = partition.segment.newCorruptionError("malformed cell in the partition", partition.offset)
		return false
	}
	c.position = keyspace.GetPosition(c.cell.Key)
	return c.position < c.run.keys.End
}

func (c *cursor) loadNextBlock() bool {
	if c.blockIndex+1 < int(c.run.partitions[c.partitionIndex].blockCount) {
		return c.loadBlock(c.blockIndex + 1)
	}
	return c.loadPartition(c.partitionIndex+1) && c.loadBlock(0)
}

// loadPartition does not fill the cache, so merges and scans evict nothing.
func (c *cursor) loadPartition(index int) bool {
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
	if (index < c.bufferStart || index >= c.bufferEnd) && !c.fillBuffer(partition, index) {
		return false
	}
	base, start, end := partition.getBlockOffset(c.page, c.bufferStart), partition.getBlockOffset(c.page, index), partition.getBlockOffset(c.page, index+1)
	c.blockIndex, c.err = index, c.decodeBlock(partition.segment, c.buffer[start-base:end-base], partition.offset+int64(start))
	return c.err == nil
}

func (c *cursor) decodeBlock(source *segment, block []byte, offset int64) error {
	c.block = wire.NewReader(nil)
	compressed, err := source.verifyChecksum(block, offset)
	if err != nil {
		return err
	}
	if c.decoded, err = s2.Decode(c.decoded, compressed); err != nil {
		return source.newCorruptionError("malformed block", offset)
	}
	c.block = wire.NewReader(c.decoded)
	return nil
}

func (c *cursor) fillBuffer(partition *partition, blockIndex int) bool {
	c.bufferStart, c.bufferEnd = blockIndex, min(blockIndex+c.readaheadCount, int(partition.blockCount))
	c.readaheadCount = min(2*c.readaheadCount, maxPartitionBlocks)
	start, end := partition.getBlockOffset(c.page, c.bufferStart), partition.getBlockOffset(c.page, c.bufferEnd)
	c.buffer = slices.Grow(c.buffer[:0], end-start)[:end-start]
	c.readCount++
	c.err = partition.segment.readBytes(c.buffer, partition.offset+int64(start))
	return c.err == nil
}
