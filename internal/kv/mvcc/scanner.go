package mvcc

import (
	"bytes"
	"cmp"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/kv"
)

const (
	// maxSkippedKeys bounds the work of a page whose keys are mostly invisible.
	maxSkippedKeys = 50_000
	// maxFilteredCells does the same for the cheaper cells that the store's filter has to read, such as the fences of rejections.
	maxFilteredCells = 1 << 18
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
	if group := bounds.Filter.SummaryGroup; group != "" {
		bounds.Filter.ChangedAfter = max(bounds.Filter.ChangedAfter, s.findGroupStart(group))
	}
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

// Scan returns the rows that exist at snapshotTS, as an encoded kv.Page, and that page's NextExpiry.
func (s *Scanner) Scan(snapshotTS keyspace.Timestamp) (page []byte, nextExpiry keyspace.Timestamp, err error) {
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
	builder := pageBuilder{bounds: bounds, snapshotTS: snapshotTS, getExpiry: s.GetExpiry}
	buffered := bufferedCells{
		buffers: &s.buffers, snapshotTS: snapshotTS, isNeeded: builder.needsBuffered, start: start, maxCount: 2*bounds.Limit + minWindowRecords,
	}
	buffered.selectWindow(s.keys, bounds.End)
	builder.page.Begin(min(len(buffered.ranks), bounds.Limit))
	nextIndex, filteredCount := 0, 0
	// addBuffered adds the cells up to lastKey, or all if that is nil.
	addBuffered := func(lastKey []byte) {
		for ; nextIndex < len(buffered.ranks); nextIndex++ {
			if cell := buffered.getCell(nextIndex); lastKey != nil && bytes.Compare(cell.Key, lastKey) > 0 || !builder.add(cell) {
				return
			}
		}
	}
	err = s.scanStored(start, buffered.end, bounds.Filter, func(cell storage.Cell) bool {
		addBuffered(cell.Key)
		return builder.add(cell)
	}, func(cell storage.Cell) bool {
		if filteredCount++; filteredCount <= maxFilteredCells {
			return true
		}
		addBuffered(cell.Key)
		return builder.endBefore(cell.Key, start)
	})
	addBuffered(nil)
	if err := cmp.Or(err, builder.err); err != nil {
		return nil, 0, err
	}
	if builder.resume == nil {
		builder.finishRow()
		builder.resume = buffered.end
	}
	return builder.page.Finish(builder.resume), builder.nextExpiry, nil
}

// scanStored visits the stored cells that filter needs. Leaving out a key's older versions
// does not change which one is the latest at a snapshot.
func (s *Scanner) scanStored(start, end []byte, filter kv.ScanFilter, visit, skip func(storage.Cell) bool) error {
	if filter.ChangedAfter != 0 {
		return s.view.ScanBlocksAfter(start, end, storage.CommitTime, uint64(filter.ChangedAfter), visit, skip)
	}
	if filter.ExpiresBy != 0 {
		return s.view.ScanBlocksAfter(start, end, storage.ExpiryTime, uint64(filter.ExpiresAfter), visit, skip)
	}
	return s.view.Scan(start, end, visit)
}

// needsBuffered applies the filter to a buffered cell, before it is sorted.
func (b *pageBuilder) needsBuffered(cell storage.Cell) bool {
	filter := &b.bounds.Filter
	isChanged := filter.ChangedAfter == 0 || storage.GetCommitTime(cell.Version) > uint64(filter.ChangedAfter)
	return isChanged && (filter.ExpiresBy == 0 || !b.isOutsideWindow(cell))
}

// pageBuilder folds cells, grouped by key, into rows.
type pageBuilder struct {
	bounds     kv.ScanBounds
	snapshotTS keyspace.Timestamp
	getExpiry  kv.ExpiryFunc
	page       kv.PageEncoder
	// resume is set once the page is full.
	resume     []byte
	nextExpiry keyspace.Timestamp
	// row is that of the last key, and reuses its memory.
	row        kv.Row
	needsCells bool
	size       int
	keyCount   int
	skippedKey []byte // The last key that was outside the window.
	err        error
}

// add takes the next cell, and returns false once the page is full or a cell is malformed.
func (b *pageBuilder) add(cell storage.Cell) bool {
	if b.resume != nil || b.err != nil {
		return false
	}
	isNewKey := !bytes.Equal(cell.Key, b.row.Key)
	if b.bounds.Filter.ExpiresBy != 0 && b.isOutsideWindow(cell) {
		if !isNewKey || bytes.Equal(cell.Key, b.skippedKey) {
			return true // A page that ended within a key would begin at that key again.
		}
		b.skippedKey = append(b.skippedKey[:0], cell.Key...)
		if b.keyCount++; b.keyCount-b.page.RowCount > maxSkippedKeys {
			b.finishRow()
			b.resume = bytes.Clone(cell.Key)
		}
		return b.resume == nil
	}
	if isNewKey {
		b.finishRow()
		b.row, b.needsCells = kv.Row{Key: append(b.row.Key[:0], cell.Key...), Value: b.row.Value[:0]}, true
		if b.page.RowCount >= b.bounds.Limit || b.size >= cmp.Or(b.bounds.Filter.MaxBytes, kv.MaxPageBytes) || b.keyCount-b.page.RowCount > maxSkippedKeys {
			b.resume = b.row.Key
			return false
		}
	}
	if b.needsCells {
		b.needsCells, b.err = addCellAt(&b.row, cell, b.snapshotTS)
	}
	return b.err == nil
}

// endBefore ends the page before key, unless the page would then end within a row, or where it has begun. It returns what add does.
func (b *pageBuilder) endBefore(key, start []byte) bool {
	if b.resume == nil && b.err == nil && !bytes.Equal(key, b.row.Key) && !bytes.Equal(key, start) {
		b.finishRow()
		b.resume = bytes.Clone(key)
	}
	return b.resume == nil && b.err == nil
}

func (b *pageBuilder) finishRow() {
	b.keyCount++
	if b.isSelected() {
		b.page.Add(&b.row)
		b.size += len(b.row.Key) + len(b.row.Value)
	}
}
