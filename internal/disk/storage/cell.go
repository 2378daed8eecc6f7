package storage

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
)

// maxCellSize keeps a cell within one frame and one partition.
const maxCellSize = 512 << 20

// compareCells orders cells by Key ascending, then by Version descending.
func compareCells(a, b Cell) int {
	if order := bytes.Compare(a.Key, b.Key); order != 0 {
		return order
	}
	return cmp.Compare(b.Version, a.Version)
}

// appendCell appends the encoding of export streams, and of blocks of format version 1.
func appendCell(buffer []byte, cell Cell) []byte {
	return wire.AppendBytes(wire.AppendUint64(wire.AppendBytes(buffer, cell.Key), cell.Version), cell.Value)
}

// readCell decodes what appendCell wrote. The cell aliases the reader's input.
func readCell(reader *wire.Reader, cell *Cell) {
	cell.Key, cell.Version, cell.Value = reader.Bytes(), reader.Uint64(), reader.Bytes()
	if len(cell.Key) < keyspace.PrefixSize {
		reader.Fail()
	}
}

// orderChecker rejects a sequence of cells that is not strictly increasing.
type orderChecker struct {
	// previous has no Value.
	previous Cell
	position keyspace.Position
	// sharedSize is the number of bytes after the position that previous.Key shares with the
	// key before it, if that has the same position. isNewKey is set unless the two are equal.
	sharedSize int
	isNewKey   bool
}

func (c *orderChecker) checkCell(cell *Cell) error {
	if len(cell.Key) < keyspace.PrefixSize || !allPositions.Contains(keyspace.GetPosition(cell.Key)) {
		return fmt.Errorf("cell key %x needs at least %d bytes and a table below 255", cell.Key, keyspace.PrefixSize)
	}
	if size := len(cell.Key) + len(cell.Value); size > maxCellSize {
		return fmt.Errorf("cell %.64x has %d bytes, the limit is %d", cell.Key, size, maxCellSize)
	}
	position := keyspace.GetPosition(cell.Key)
	c.sharedSize, c.isNewKey = 0, true
	if position <= c.position && c.previous.Key != nil {
		commonSize := countCommonPrefix(c.previous.Key, cell.Key)
		order := bytes.Compare(c.previous.Key[commonSize:], cell.Key[commonSize:])
		if order > 0 || order == 0 && c.previous.Version <= cell.Version {
			return fmt.Errorf("cell %x version %d does not sort after cell %x version %d",
				cell.Key, cell.Version, c.previous.Key, c.previous.Version)
		}
		c.sharedSize, c.isNewKey = commonSize-keyspace.PrefixSize, commonSize < len(cell.Key)
	}
	if cap(c.previous.Key) < len(cell.Key) {
		c.previous.Key = make([]byte, max(2*len(cell.Key), 64))
	}
	copyPadded(c.previous.Key[:cap(c.previous.Key)], cell.Key)
	c.previous.Key, c.previous.Version, c.position = c.previous.Key[:len(cell.Key)], cell.Version, position
	return nil
}

func countCommonPrefix(a, b []byte) int {
	if bytes.HasPrefix(b, a) {
		return len(a)
	}
	size := 0
	for size < min(len(a), len(b)) && a[size] == b[size] {
		size++
	}
	return size
}

func cloneCell(cell Cell) Cell {
	return Cell{bytes.Clone(cell.Key), cell.Version, bytes.Clone(cell.Value)}
}
