package storage

import (
	"bytes"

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
