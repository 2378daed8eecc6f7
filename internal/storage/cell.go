package storage

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/wire"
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

// appendCell appends the encoding that blocks and export streams share.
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
	previous Cell
}

func (c *orderChecker) checkCell(cell Cell) error {
	if len(cell.Key) < keyspace.PrefixSize || !allPositions.Contains(keyspace.GetPosition(cell.Key)) {
		return fmt.Errorf("cell key %x needs at least %d bytes and a table below 255", cell.Key, keyspace.PrefixSize)
	}
	if size := len(cell.Key) + len(cell.Value); size > maxCellSize {
		return fmt.Errorf("cell %.64x has %d bytes, the limit is %d", cell.Key, size, maxCellSize)
	}
	if compareCells(c.previous, cell) >= 0 {
		return fmt.Errorf("cell %x version %d does not sort after cell %x version %d",
			cell.Key, cell.Version, c.previous.Key, c.previous.Version)
	}
	c.previous.Key = append(c.previous.Key[:0], cell.Key...)
	c.previous.Version = cell.Version
	return nil
}

// addCells passes each cell to add, and fails if the cells are out of order.
func addCells(cells Cells, add func(Cell) error) error {
	if cells == nil {
		return nil
	}
	var checker orderChecker
	for cell := range cells {
		if err := checker.checkCell(cell); err != nil {
			return err
		}
		if err := add(cell); err != nil {
			return err
		}
	}
	return nil
}
