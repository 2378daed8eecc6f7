package mvcc

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// readCountingView counts the cells that filtered scans read from the store.
type readCountingView struct {
	storage.View
	cellCount *int
}

func (v readCountingView) ScanBlocksAfter(start, end []byte, field storage.TimeField, afterTime uint64, visit, skip func(storage.Cell) bool) error {
	countCells := func(next func(storage.Cell) bool) func(storage.Cell) bool {
		return func(cell storage.Cell) bool {
			*v.cellCount++
			return next(cell)
		}
	}
	return v.View.ScanBlocksAfter(start, end, field, afterTime, countCells(visit), countCells(skip))
}

// countCellsOfEmptyScan stores all rows, and scans them with a filter that selects none.
func countCellsOfEmptyScan(t *testing.T, h *harness, filter kv.ScanFilter) (cellCount int) {
	h.checkpoint()
	h.state.view = readCountingView{h.state.view, &cellCount}
	require.Empty(t, concatenateRows(h.scanFiltered(1000, filter)))
	return cellCount
}

// This test passes while the bug exists: a block has one bound for its commits and for the dates of its fences.
func TestKnownBugScanForChangesReadsRecentRejections(t *testing.T) {
	const fenceCount = 2000
	h := newChangeHarness(t)
	h.evaluator.Seal(100)
	for index := range fenceCount {
		fence := newCommand(kv.OpFence, makeKey(fmt.Sprint(index)), 0)
		fence.Value = []byte("rejected")
		require.Equal(t, kv.StatusFenced, h.evaluate(fence).Status)
	}
	require.Equal(t, fenceCount, countCellsOfEmptyScan(t, h, kv.ScanFilter{ChangedAfter: 50}), "the bug is gone; update docs/known-issues.md")
}

// This test passes while the bug exists: a block has no lower bound on its expiries.
func TestKnownBugFirstLoadOfExpiriesReadsEveryDistantDeadline(t *testing.T) {
	const holdCount = 2000
	h := newHarnessOnEngine(t, storage.NewEngine(storage.Config{FS: vfs.NewMem(), IsSynchronous: true, GetExpiry: NewCellExpiryFunc(getTestExpiry)}))
	h.state.GetExpiry = getTestExpiry
	for index := range holdCount {
		h.putValue(makeKey(fmt.Sprint(index)), "1000000000", 2)
	}
	require.Equal(t, holdCount, countCellsOfEmptyScan(t, h, kv.ScanFilter{ExpiresBy: 2000}), "the bug is gone; update docs/known-issues.md")
}
