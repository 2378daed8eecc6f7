package storage

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

func TestGroupedStoreMergesIntoFewRunsAfterAPeak(t *testing.T) {
	for table, expectedRunCount := range map[keyspace.Table]int{1: 1, 2: 8} {
		synctest.Test(t, func(t *testing.T) {
			config := newSmallConfig(vfs.NewMem(), false)
			config.GroupedTable, config.tuning.majorRunSize, config.tuning.mergeFanIn = table, 5000, 12
			config.tuning.peakRate, config.tuning.peakFanIn, config.tuning.smallRunSize = 10, 100, 1
			store := openTestStore(t, NewEngine(config), "/store")
			for version := range 8 {
				commitPeakRun(t, store, version)
			}
			require.Equal(t, 8, countRuns(store))
			time.Sleep(10 * peakTimeConstant)
			require.Equal(t, expectedRunCount, countRuns(store))

			// The caller's view keeps the inputs until it loads another one. An export does not replace it.
			exportStore(t, store)
			require.Equal(t, expectedRunCount == 1, store.GetReplacedSize() > 0)
			loadView(t, store)
			require.Zero(t, store.GetReplacedSize())

			commitCells(t, store, nil, generateRows(10, 8))
			time.Sleep(10 * peakTimeConstant)
			require.Equal(t, expectedRunCount+1, countRuns(store), "a small run does not cause a rewrite of the large one")
			require.NoError(t, store.Close())
		})
	}
}

func TestScanOfOnePositionReadsARunOnce(t *testing.T) {
	var readCount atomic.Int64
	store := openTestStore(t, NewEngine(Config{FS: newCountingDisk(&readCount)}), "/store")
	cells, prefix := generateRows(1000, 1), keyspace.AppendPrefix(nil, 1, "shopper")
	const orderCount = 150
	for index := range orderCount {
		cells = append(cells, Cell{fmt.Appendf(slices.Clone(prefix), "order %03d", index), 1, make([]byte, 60)})
	}
	commitCells(t, store, nil, sortCells(cells))
	view := loadView(t, store)
	readCount.Store(0)
	actual, err := scanCells(view, append(slices.Clone(prefix), 'o'), append(slices.Clone(prefix), 'p'))
	require.NoError(t, err)
	require.Len(t, actual, orderCount)
	require.EqualValues(t, 1, readCount.Load())
}

func TestScanOfAPositionWithManyKeysDoesNotResolveEachEntry(t *testing.T) {
	store, prefix := openTestStore(t, NewEngine(Config{FS: vfs.NewMem()}), "/store"), keyspace.AppendPrefix(nil, 1, "shopper")
	var cells []Cell
	for index := range 4 * entriesPerSeek {
		cells = append(cells, Cell{fmt.Appendf(slices.Clone(prefix), "order %05d", index), 1, []byte("hold")})
	}
	commitCells(t, store, nil, cells[:10])
	commitCells(t, store, nil, generateRows(1000, 1))
	start, end := append(slices.Clone(prefix), 'o'), append(slices.Clone(prefix), 'p')
	require.Len(t, loadView(t, store).(*runView).selectRuns(start, end), 1)

	commitCells(t, store, nil, cells[10:])
	view := loadView(t, store)
	require.Len(t, view.(*runView).selectRuns(start, end), 3)
	actual, err := scanCells(view, start, end)
	require.NoError(t, err)
	requireCells(t, cells, actual)
}
