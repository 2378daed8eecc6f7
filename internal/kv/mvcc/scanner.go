package mvcc

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/kv"
)

const (
	// maxSkippedKeys bounds the work of a page whose keys are mostly invisible.
	maxSkippedKeys = 50_000
	// minWindowRecords is the least number of buffered records that a page covers.
	minWindowRecords = 1024
)

// Scanner reads one page from State as it was when the Scanner was made. It may
// block on the disk, runs on any goroutine, and is used once.
type Scanner struct {
	keys    keyspace.Range
	buffers [2]records
	view    storage.View
	expiryState
	start  []byte
	bounds kv.ScanBounds
	// chains is set if the scan stays within one position.
	chains *[2]positionChain
}

// NewScanner returns a Scanner of the first rows from start on.
func (s *State) NewScanner(start []byte, bounds kv.ScanBounds) *Scanner {
	s.view.Retain()
	scanner := &Scanner{
		keys: s.keys, buffers: [2]records{s.active.records, s.frozen.records}, view: s.view, expiryState: s.expiryState,
		start: start, bounds: bounds,
	}
	if position := keyspace.GetPosition(start); position == keyspace.GetPosition(bounds.End) {
		scanner.chains = &[2]positionChain{s.active.findPosition(position), s.frozen.findPosition(position)}
	}
	return scanner
}

// Scan returns the rows that exist at snapshotTS.
func (s *Scanner) Scan(snapshotTS keyspace.Timestamp) (kv.Page, error) {
	defer s.view.Release()
	start, bounds := s.start, s.bounds
	bounds.Filter.ExpiresAfter = max(bounds.Filter.ExpiresAfter, s.getSettledExpiry())
	for i := range s.buffers {
		if buffer := &s.buffers[i]; s.chains != nil {
			buffer.locators = s.chains[i].selectLocators(buffer.locators)
		} else if bounds.Filter.ChangedAfter != 0 {
			buffer.dropUnchanged(bounds.Filter.ChangedAfter)
		}
	}
	end := s.chooseEnd(start, bounds)
	builder := pageBuilder{bounds: bounds, snapshotTS: snapshotTS, getExpiry: s.GetExpiry}
	buffered := s.sortBuffered(start, end, builder.needsBuffered)
	err := s.scanStored(start, end, bounds.Filter, func(cell storage.Cell) bool {
		for len(buffered) > 0 && bytes.Compare(buffered[0].Key, cell.Key) <= 0 && builder.add(buffered[0]) {
			buffered = buffered[1:]
		}
		return builder.add(cell)
	})
	for len(buffered) > 0 && builder.add(buffered[0]) {
		buffered = buffered[1:]
	}
	if err := cmp.Or(err, builder.err); err != nil {
		return kv.Page{}, err
	}
	if builder.page.Resume == nil {
		builder.finishRow()
		builder.page.Resume = end
	}
	return builder.page, nil
}

// scanStored visits the stored cells that filter needs. Leaving out a key's older versions
// does not change which one is the latest at a snapshot.
func (s *Scanner) scanStored(start, end []byte, filter kv.ScanFilter, visit func(storage.Cell) bool) error {
	if filter.ChangedAfter != 0 {
		return s.view.ScanAfter(start, end, storage.CommitTime, uint64(filter.ChangedAfter), visit)
	}
	if filter.ExpiresBy != 0 {
		return s.view.ScanAfter(start, end, storage.ExpiryTime, uint64(filter.ExpiresAfter), visit)
	}
	return s.view.Scan(start, end, visit)
}

// needsBuffered applies the filter to a buffered cell, before it is sorted.
func (b *pageBuilder) needsBuffered(cell storage.Cell) bool {
	filter := &b.bounds.Filter
	isChanged := filter.ChangedAfter == 0 || storage.GetCommitTime(cell.Version) > uint64(filter.ChangedAfter)
	return isChanged && (filter.ExpiresBy == 0 || !b.isOutsideWindow(cell))
}

// chooseEnd narrows the scan to a window that holds a few pages' worth of the
// unsorted write buffers. Keys are hashed, so they are spread evenly.
func (s *Scanner) chooseEnd(start []byte, bounds kv.ScanBounds) []byte {
	recordCount := uint64(len(s.buffers[0].locators) + len(s.buffers[1].locators))
	width := uint64(s.keys.End-s.keys.Start) * uint64(2*bounds.Limit+minWindowRecords) / (recordCount + 1)
	end := min(keyspace.GetPosition(start)+keyspace.Position(width)+1, s.keys.End).Key()
	if bytes.Compare(bounds.End, end) < 0 {
		return bounds.End
	}
	return end
}

// sortBuffered returns the buffered cells in [start, end) by key, newest first.
func (s *Scanner) sortBuffered(start, end []byte, isNeeded func(storage.Cell) bool) []storage.Cell {
	first := computeSortKey(keyspace.GetPosition(start))
	width := computeSortKey(keyspace.GetPosition(end)) - first
	var cells []storage.Cell
	// Each rank is a sort key and an index of cells.
	var ranks []uint64
	for i := range s.buffers {
		buffer := &s.buffers[i]
		for _, location := range slices.Backward(buffer.locators) {
			if (location.getSortKey()-first)%(1<<sortKeyBits) > width {
				continue
			}
			if cell := buffer.getCell(location); bytes.Compare(start, cell.Key) <= 0 && bytes.Compare(cell.Key, end) < 0 && isNeeded(cell) {
				cells, ranks = append(cells, cell), append(ranks, location.getSortKey()<<addressBits|uint64(len(cells)))
			}
		}
	}
	// Sorting integers leaves the slow, stable sort only the keys that share a sort key.
	slices.Sort(ranks)
	sorted := make([]storage.Cell, len(cells))
	for i, rank := range ranks {
		sorted[i] = cells[rank%(1<<addressBits)]
	}
	slices.SortStableFunc(sorted, func(a, b storage.Cell) int { return bytes.Compare(a.Key, b.Key) })
	return sorted
}

// pageBuilder folds cells, grouped by key, into rows.
type pageBuilder struct {
	bounds     kv.ScanBounds
	snapshotTS keyspace.Timestamp
	getExpiry  kv.ExpiryFunc
	page       kv.Page
	row        kv.Row
	needsCells bool
	size       int
	keyCount   int
	skippedKey []byte // The last key that was outside the window.
	err        error
}

// add takes the next cell, and returns false once the page is full or a cell is malformed.
func (b *pageBuilder) add(cell storage.Cell) bool {
	if b.page.Resume != nil || b.err != nil {
		return false
	}
	isNewKey := !bytes.Equal(cell.Key, b.row.Key)
	if b.bounds.Filter.ExpiresBy != 0 && b.isOutsideWindow(cell) {
		if !isNewKey || bytes.Equal(cell.Key, b.skippedKey) {
			return true // A page that ended within a key would begin at that key again.
		}
		b.skippedKey = append(b.skippedKey[:0], cell.Key...)
		if b.keyCount++; b.keyCount-len(b.page.Rows) > maxSkippedKeys {
			b.finishRow()
			b.page.Resume = bytes.Clone(cell.Key)
		}
		return b.page.Resume == nil
	}
	if isNewKey {
		b.finishRow()
		b.row, b.needsCells = kv.Row{Key: bytes.Clone(cell.Key)}, true
		if len(b.page.Rows) >= b.bounds.Limit || b.size >= cmp.Or(b.bounds.Filter.MaxBytes, kv.MaxPageBytes) || b.keyCount-len(b.page.Rows) > maxSkippedKeys {
			b.page.Resume = b.row.Key
			return false
		}
	}
	if b.needsCells {
		b.needsCells, b.err = addCellAt(&b.row, cell, b.snapshotTS)
	}
	return b.err == nil
}

func (b *pageBuilder) finishRow() {
	b.keyCount++
	if b.isSelected() {
		b.page.Rows = append(b.page.Rows, b.row)
		b.size += len(b.row.Key) + len(b.row.Value)
	}
}
