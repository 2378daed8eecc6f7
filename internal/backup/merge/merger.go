package merge

import (
	"bytes"
	"container/heap"
	"fmt"

	"github.com/jorvik-market/jorvik/internal/backup/archive"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// Source returns the next block of records that are sorted by key, unless it has ended. It never changes a returned block.
type Source func() (block []byte, hasEnded bool, err error)

// NewSource returns the Source that has one block for each of locations, which it owns.
func NewSource[Location any](locations []Location, read func(Location) ([]byte, error)) Source {
	return func() ([]byte, bool, error) {
		if len(locations) == 0 {
			return nil, true, nil
		}
		block, err := read(locations[0])
		clear(locations[:1])
		locations = locations[1:]
		return block, false, err
	}
}

// cursor is at one change of a Source.
type cursor struct {
	source Source
	reader wire.Reader
	change kv.Change
}

// advance moves to the next change within keys.
func (c *cursor) advance(keys keyspace.Range) (isFound bool, err error) {
	for {
		for c.reader.Len() == 0 {
			block, hasEnded, err := c.source()
			if hasEnded || err != nil {
				return false, err
			}
			c.reader = wire.NewReader(block)
		}
		previousKey := c.change.Key
		if archive.ReadRecord(&c.reader, &c.change); c.reader.Err() != nil || bytes.Compare(previousKey, c.change.Key) > 0 {
			return false, fmt.Errorf("%w: the one after the key %q is malformed, or out of order", ErrInconsistent, previousKey)
		}
		if position := keyspace.GetPosition(c.change.Key); position >= keys.Start {
			return position < keys.End, nil
		}
	}
}

// cursorHeap has the lowest key first.
type cursorHeap []*cursor

func (h cursorHeap) Len() int           { return len(h) }
func (h cursorHeap) Less(i, j int) bool { return bytes.Compare(h[i].change.Key, h[j].change.Key) < 0 }
func (h cursorHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *cursorHeap) Push(added any)    { *h = append(*h, added.(*cursor)) }

func (h *cursorHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

// Merger yields rows in the order of their keys. It is not safe for concurrent use.
type Merger struct {
	keys    keyspace.Range
	cursors cursorHeap
}

func newMerger(keys keyspace.Range, sources []Source) (*Merger, error) {
	m := &Merger{keys: keys}
	for _, source := range sources {
		added := &cursor{source: source}
		if isFound, err := added.advance(keys); err != nil {
			return nil, err
		} else if isFound {
			heap.Push(&m.cursors, added)
		}
	}
	return m, nil
}

// ReadRows returns the next rows, up to maxCount or until their keys and values have maxBytes. They stay
// valid. It returns none at the end.
func (m *Merger) ReadRows(maxCount, maxBytes int) ([]kv.Row, error) {
	rows := make([]kv.Row, 0, maxCount)
	for size := 0; len(m.cursors) > 0 && len(rows) < maxCount && size < maxBytes; {
		row, err := m.readRow()
		if err != nil {
			return nil, err
		}
		rows, size = append(rows, row), size+len(row.Key)+len(row.Value)
	}
	return rows, nil
}

func (m *Merger) readRow() (kv.Row, error) {
	var sum keySum
	for key := m.cursors[0].change.Key; len(m.cursors) > 0 && bytes.Equal(key, m.cursors[0].change.Key); {
		first := m.cursors[0]
		if err := sum.add(&first.change); err != nil {
			return kv.Row{}, err
		}
		switch isFound, err := first.advance(m.keys); {
		case err != nil:
			return kv.Row{}, err
		case isFound:
			heap.Fix(&m.cursors, 0)
		default:
			heap.Pop(&m.cursors)
		}
	}
	return sum.getRow()
}
