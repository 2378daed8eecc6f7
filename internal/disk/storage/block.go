package storage

import (
	"encoding/binary"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/bitpack"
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
	// bySize holds the templates for each record size, in the order in which to try them.
	bySize []templateGroup
	record bitpack.Record
}

type templateGroup struct {
	matcher bitpack.Matcher
	ids     []uint8
}

func newBlockEncoder(templates *templateSet) *blockEncoder {
	encoder := &blockEncoder{templates: templates}
	for index := range templates.templates {
		size := len(templates.templates[index].Pattern)
		for len(encoder.bySize) <= size {
			encoder.bySize = append(encoder.bySize, templateGroup{})
		}
		group := &encoder.bySize[size]
		group.matcher.AddTemplate(&templates.templates[index])
		group.ids = append(group.ids, uint8(index+1))
	}
	return encoder
}

// copyPadded is copy, except that it may overwrite the rest of target. Sizes vary at random, and this has no branch on a short one.
func copyPadded(target, source []byte) {
	const paddedSize = 64
	if len(source) <= paddedSize && cap(source) >= paddedSize && len(target) >= paddedSize {
		// The compiler calls memmove for a larger array.
		to, from := (*[paddedSize]byte)(target), (*[paddedSize]byte)(source[:paddedSize])
		*(*[16]byte)(to[:]), *(*[16]byte)(to[16:]) = [16]byte(from[:]), [16]byte(from[16:])
		*(*[16]byte)(to[32:]), *(*[16]byte)(to[48:]) = [16]byte(from[32:]), [16]byte(from[48:])
	} else {
		copy(target, source)
	}
}

// buildRecord is appendRecord. The result is in e.record if it fits.
func (e *blockEncoder) buildRecord(cell *Cell, sharedSize int) []byte {
	const headerSize, maxShortSize = wordSize + 2, 127
	suffix := cell.Key[keyspace.PrefixSize+sharedSize:]
	size := headerSize + len(suffix) + len(cell.Value)
	if sharedSize|len(suffix) > maxShortSize || size > bitpack.MaxRecordSize {
		return appendRecord(e.record[:0], cell, sharedSize)
	}
	binary.LittleEndian.PutUint64(e.record[:], cell.Version)
	e.record[wordSize], e.record[wordSize+1] = byte(sharedSize), byte(len(suffix))
	copyPadded(e.record[headerSize:], suffix)
	copyPadded(e.record[headerSize+len(suffix):], cell.Value)
	return e.record[:size]
}

// appendCell appends a cell whose position is distance above the previous cell's.
func (e *blockEncoder) appendCell(block []byte, cell *Cell, distance keyspace.Position, sharedSize int) []byte {
	record := e.buildRecord(cell, sharedSize)
	block = appendDistance(slices.Grow(block, binary.MaxVarintLen64+1+bitpack.MaxRecordSize+bitpack.Padding), distance)
	if len(record) < len(e.bySize) {
		group := &e.bySize[len(record)]
		if index := group.matcher.FindTemplate(&e.record); index >= 0 {
			id := group.ids[index]
			return e.templates.templates[id-1].AppendPacked(append(block, id), &e.record)
		}
	}
	return wire.AppendBytes(append(block, literalID), record)
}

// appendDistance appends a uvarint, without a branch on its size if that is at most three bytes. block has room for a word.
func appendDistance(block []byte, distance keyspace.Position) []byte {
	if distance >= 1<<21 {
		return wire.AppendUvarint(block, distance)
	}
	value := uint32(distance)
	hasSecond, hasThird := (1<<7-1-value)>>31, (1<<14-1-value)>>31
	binary.LittleEndian.PutUint32(block[len(block):len(block)+4], value&0x7f|value<<1&0x7f00|value<<2&0x7f0000|hasSecond<<7|hasThird<<15)
	return block[:len(block)+int(1+hasSecond+hasThird)]
}

// blockDecoder reads the cells of one block.
type blockDecoder struct {
	cell     Cell
	position keyspace.Position

	reader wire.Reader
	// block is the reader's input. Templates may read its capacity.
	block []byte
	// templates is nil in a block of format version 1.
	templates *templateSet
	key       []byte
	record    bitpack.Record
	// padded holds the packed bytes of a record that block has no bitpack.Padding after.
	padded []byte
}

// startBlock prepares to read a block whose first distance counts from basePosition.
func (d *blockDecoder) startBlock(block []byte, templates *templateSet, basePosition keyspace.Position) {
	d.reader, d.block, d.templates, d.position, d.key = wire.NewReader(block), block, templates, basePosition, d.key[:0]
}

// decodeCell moves to the next cell at minPosition or above. It returns false at
// the end of the block, and if the reader has failed.
func (d *blockDecoder) decodeCell(minPosition keyspace.Position) bool {
	if d.templates == nil {
		return d.decodeVersion1Cell(minPosition)
	}
	for reader := &d.reader; reader.Len() > 0; {
		distance, id := reader.Uvarint(), reader.Byte()
		size := uint64(d.templates.packedSizes[id])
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
				stored = d.templates.templates[id-1].Unpack(&d.record, d.padLastBytes(len(stored)))
			}
			return d.decodeRecord(stored)
		}
	}
	return false
}

// padLastBytes returns the last size bytes that the reader has taken, with a capacity that includes bitpack.Padding.
func (d *blockDecoder) padLastBytes(size int) []byte {
	end := len(d.block) - d.reader.Len()
	if cap(d.block)-end >= bitpack.Padding {
		return d.block[end-size : end]
	}
	d.padded = append(slices.Grow(d.padded[:0], size+bitpack.Padding), d.block[end-size:end]...)
	return d.padded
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
