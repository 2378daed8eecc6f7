package storage

import (
	"encoding/binary"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
)

// appendRecord appends a cell without its position, and without the first
// sharedSize bytes of the key that follow the position.
func appendRecord(buffer []byte, cell *Cell, sharedSize int) []byte {
	buffer = wire.AppendUvarint(wire.AppendUint64(buffer, cell.Version), sharedSize)
	return append(wire.AppendBytes(buffer, cell.Key[keyspace.PrefixSize+sharedSize:]), cell.Value...)
}

// blockEncoder appends cells to blocks.
type blockEncoder struct {
	templates *templateSet
	record    paddedRecord
}

// appendCell appends a cell whose position is distance above the previous cell's.
func (e *blockEncoder) appendCell(block []byte, cell *Cell, distance keyspace.Position, sharedSize int) []byte {
	block = slices.Grow(block, binary.MaxVarintLen64+1+len(e.record))
	block = wire.AppendUvarint(block, distance)
	// A record that exceeds e.record gets a buffer of its own, and matches no template.
	record := appendRecord(e.record[:0], cell, sharedSize)
	id := e.templates.findTemplate(&e.record, len(record))
	if block = append(block, id); id == literalID {
		return wire.AppendBytes(block, record)
	}
	return e.templates.appendVariableBytes(block, id, &e.record)
}

// blockDecoder reads the cells of one block.
type blockDecoder struct {
	cell     Cell
	position keyspace.Position

	reader wire.Reader
	// templates is nil in a block of format version 1.
	templates *templateSet
	key       []byte
	record    paddedRecord
}

// startBlock prepares to read a block whose first distance counts from basePosition.
func (d *blockDecoder) startBlock(block []byte, templates *templateSet, basePosition keyspace.Position) {
	d.reader, d.templates, d.position, d.key = wire.NewReader(block), templates, basePosition, d.key[:0]
}

// decodeCell moves to the next cell at minPosition or above. It returns false at
// the end of the block, and if the reader has failed.
func (d *blockDecoder) decodeCell(minPosition keyspace.Position) bool {
	if d.templates == nil {
		return d.decodeVersion1Cell(minPosition)
	}
	for reader := &d.reader; reader.Len() > 0; {
		distance, id := reader.Uvarint(), reader.Byte()
		size := uint64(d.templates.variableSizes[id])
		if id == literalID {
			size = reader.Uvarint()
		}
		stored := reader.Take(size)
		if reader.Err() != nil || int(id) > len(d.templates.templates) || distance >= uint64(allPositions.End) {
			reader.Fail()
			break
		}
		if distance > 0 {
			d.position, d.key = d.position+keyspace.Position(distance), d.key[:0]
		}
		if d.position >= minPosition {
			if id != literalID {
				stored = d.templates.expandRecord(&d.record, id, stored)
			}
			return d.decodeRecord(stored)
		}
	}
	return false
}

func (d *blockDecoder) decodeRecord(record []byte) bool {
	if len(d.key) == 0 {
		d.key = binary.BigEndian.AppendUint32(append(d.key, byte(d.position.Table())), uint32(d.position))
	}
	fields := wire.NewReader(record)
	version, sharedSize, suffix := fields.Uint64(), fields.Uvarint(), fields.Bytes()
	if fields.Err() != nil || sharedSize > uint64(len(d.key)-keyspace.PrefixSize) {
		d.reader.Fail()
		return false
	}
	d.key = append(d.key[:keyspace.PrefixSize+sharedSize], suffix...)
	d.cell.Key, d.cell.Version, d.cell.Value = slices.Clip(d.key), version, fields.Rest()
	return true
}

func (d *blockDecoder) decodeVersion1Cell(minPosition keyspace.Position) bool {
	for d.reader.Len() > 0 {
		if readCell(&d.reader, &d.cell); d.reader.Err() != nil {
			break
		}
		if d.position = keyspace.GetPosition(d.cell.Key); d.position >= minPosition {
			return true
		}
	}
	return false
}
