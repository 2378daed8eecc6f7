package storage

import (
	"bytes"

	"github.com/klauspost/compress/s2"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
)

// matchesVersion1Index reports whether the decompressed block can be the one that page and
// the footer describe at blockIndex. Its checksum does not show that, because segments of
// format version 1 with equal numbers have equal salts. basePosition is the last position
// of the previous block, or the partition's first position.
func (p *partition) matchesVersion1Index(block []byte, page *indexPage, blockIndex int, basePosition keyspace.Position) bool {
	var cell Cell
	reader, previousPosition := wire.NewReader(block), basePosition
	for startsPartition := blockIndex == 0; reader.Len() > 0; startsPartition = false {
		if readCell(&reader, &cell); reader.Err() != nil {
			return false
		}
		position := keyspace.GetPosition(cell.Key)
		if position < previousPosition || startsPartition && position != p.firstPosition {
			return false
		}
		isListed := cell.Version <= p.versionBounds[0] && page.filter.testKey(cell.Key, 0) ||
			cell.Version <= p.versionBounds[1] && page.filter.testKey(cell.Key, 1)
		if !isListed {
			return false
		}
		previousPosition = position
	}
	lastPosition, _ := page.getBlock(blockIndex)
	return len(block) > 0 && previousPosition == lastPosition && (blockIndex+1 < int(p.blockCount) || bytes.Equal(cell.Key, p.lastKey))
}

// verifyVersion1Blocks applies matchesVersion1Index to every block in data, which readBlocks has filled.
func (p *partition) verifyVersion1Blocks(data []byte, page *indexPage) (err error) {
	var block []byte
	basePosition := p.firstPosition
	for index := range int(p.blockCount) {
		start, end := p.getBlockOffset(page, index), p.getBlockOffset(page, index+1)
		block, err = s2.Decode(block, data[start:end-checksumSize])
		if err != nil || !p.matchesVersion1Index(block, page, index, basePosition) {
			return p.segment.newCorruptionError("block that contradicts its index", p.offset+int64(start))
		}
		basePosition, _ = page.getBlock(index)
	}
	return nil
}
