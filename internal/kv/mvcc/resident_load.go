package mvcc

import (
	"bytes"

	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// These bound one ResidentLoad: the time that it takes on the loop, and in the background.
const (
	maxLoadedRowCount  = 4096
	maxVisitedKeyCount = 16 * maxLoadedRowCount
)

// ResidentLoad reads the next resident rows from the store.
type ResidentLoad struct {
	view       storage.View
	isResident kv.ResidencyFunc
	// checkpointCount identifies view.
	checkpointCount int
	start, end      []byte
	// cells holds the newest cell of each selected key.
	cells *writeBuffer
}

// IsIndexed reports whether the store has loaded its key index.
func (s *State) IsIndexed() bool { return s.view.IsReady() }

// NewResidentLoad returns the next part of the load, or nil if every row has been offered or the budget is spent.
func (s *State) NewResidentLoad() *ResidentLoad {
	end := s.keys.End.Key()
	if s.table == nil || s.budget.IsSpent() || bytes.Compare(s.loadedUntil, end) >= 0 {
		return nil
	}
	s.view.Retain()
	return &ResidentLoad{view: s.view, isResident: s.isResident, checkpointCount: s.finishedCheckpointCount, start: s.loadedUntil, end: end}
}

// Read may block on the disk, runs on any goroutine, and is called once.
func (l *ResidentLoad) Read() error {
	defer l.view.Release()
	l.cells = newWriteBuffer(0)
	var key []byte
	keyCount, needsCell := 0, false
	return l.view.Scan(l.start, l.end, func(cell storage.Cell) bool {
		if !bytes.Equal(cell.Key, key) {
			if keyCount++; keyCount > maxVisitedKeyCount || len(l.cells.locators) >= maxLoadedRowCount {
				l.end = bytes.Clone(cell.Key)
				return false
			}
			key, needsCell = append(key[:0], cell.Key...), l.isResident(cell.Key, nil)
		}
		if needsCell && getCellKind(cell) != cellRollback {
			if value := getResidentValue(cell, l.isResident); value != nil {
				l.cells.add(cell.Key, cell.Version, value)
			}
			needsCell = false
		}
		return true
	})
}

// FinishResidentLoad adds the rows of load that are still the latest. If a checkpoint has
// moved newer ones out of the write buffers, it adds none, and the next load repeats this one.
func (s *State) FinishResidentLoad(load *ResidentLoad) {
	if s.table == nil || load.checkpointCount != s.finishedCheckpointCount || !bytes.Equal(load.start, s.loadedUntil) {
		return
	}
	s.loadedUntil = load.end
	for _, location := range load.cells.locators {
		if cell := load.cells.getCell(location); !s.isBuffered(cell.Key) {
			s.queueResidentCell(cell)
		}
	}
	s.flushResident()
}

func (s *State) isBuffered(key []byte) (isFound bool) {
	if hash := hashKey(key); s.mayBeBuffered(hash) {
		s.visitInMemory(key, hash, func(storage.Cell) (needsMore bool, err error) {
			isFound = true
			return false, nil
		})
	}
	return isFound
}
