package storage

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

const testPieceSize = 30_000

func newPieceConfig(disk vfs.FS) Config {
	config := newSmallConfig(disk, true)
	config.CacheBytes, config.tuning.pieceSize, config.tuning.segmentSize = 1<<30, testPieceSize, 10_000
	return config
}

// fillStoreUntilMerge commits all but the last checkpoint of a tier. It returns the contents before and after that one.
func fillStoreUntilMerge(t *testing.T, store Store, cellCount int) (before, after contents, last []Cell) {
	for version := range uint64(3) {
		last = generateOrders(cellCount, formatFewLayouts)
		for index := range last {
			last[index].Version += version
		}
		if before, after = after, after.applyCheckpoint(nil, last); version < 2 {
			commitCells(t, store, nil, last)
		}
	}
	return before, after, last
}

// requireContents also requires that the directory holds only the files of its runs.
func requireContents(t *testing.T, disk vfs.FS, store Store, expected contents) {
	t.Helper()
	_, view, err := store.Load()
	require.NoError(t, err)
	defer view.Release()
	actual, err := scanCells(view, nil, []byte{255})
	require.NoError(t, err)
	requireCells(t, expected.cells, actual)
	require.NoError(t, lookUpCells(store, slices.CompactFunc(slices.Clone(expected.cells), func(a, b Cell) bool { return slices.Equal(a.Key, b.Key) })))
	names, err := disk.List(store.(*runStore).path)
	require.NoError(t, err)
	require.Len(t, names, 1+len(slices.Collect(iterateSegments(view.(*runView).runs))))
}

func TestMergeNeedsSpaceOnlyForAFewPieces(t *testing.T) {
	disk := newLimitedDisk()
	store := openTestStore(t, NewEngine(newPieceConfig(disk)), "/store")
	_, expected, last := fillStoreUntilMerge(t, store, 6000)
	const freeBytes = 8 * testPieceSize
	disk.setFreeBytes(store.Size()/2 + freeBytes)
	commitCells(t, store, nil, last)
	require.Greater(t, store.Size(), int64(2*freeBytes))
	require.Equal(t, 1, countRuns(store))
	require.Zero(t, disk.refusedWriteCount.Load())
	requireContents(t, disk, store, expected)
}

// interruptMerge returns a store whose merge has found the disk too full after some pieces.
func interruptMerge(t *testing.T, disk *limitedDisk, pieceCount int64) (Engine, Store, contents) {
	var countdown atomic.Int64
	engine := NewEngine(newPieceConfig(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRename && strings.Contains(operation.Path, manifestName) && countdown.Add(-1) == 0 {
			disk.setFreeBytes(testPieceSize)
		}
		return nil
	}))))
	store, err := engine.Open("/store", testOwner)
	require.NoError(t, err)
	_, expected, last := fillStoreUntilMerge(t, store, 6000)
	countdown.Store(1 + pieceCount)
	commitCells(t, store, nil, last)
	require.EqualValues(t, pieceCount+3, countRuns(store))
	requireContents(t, disk, store, expected)
	return engine, store, expected
}

func TestInterruptedMergeKeepsItsPieces(t *testing.T) {
	disk := newLimitedDisk()
	engine, store, expected := interruptMerge(t, disk, 5)
	firstSegment := store.(*runStore).view.runs[0].segments[0].number
	require.NoError(t, store.Close())

	store = openTestStore(t, engine, "/store")
	require.Equal(t, 8, countRuns(store), "the pieces form no tier of their own")
	disk.setFreeBytes(1 << 40)
	commitCells(t, store, nil, nil)
	require.Equal(t, 1, countRuns(store))
	require.Equal(t, firstSegment, store.(*runStore).view.runs[0].segments[0].number)
	requireContents(t, disk, store, expected)
}

func TestBothHalvesOfASplitFinishAnInterruptedMerge(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for trial := range 8 {
		disk := newLimitedDisk()
		engine, parent, expected := interruptMerge(t, disk, 1+random.Int64N(8))
		middle := keyspace.GetPosition(expected.cells[random.IntN(len(expected.cells))].Key)
		if runs := parent.(*runStore).view.runs; trial < 3 {
			middle = runs[len(runs)-1].keys.Start + keyspace.Position(trial) - 1
		}
		lower, upper := keyspace.Range{End: middle}, keyspace.Range{Start: middle, End: allPositions.End}
		disk.setFreeBytes(1 << 40)
		require.NoError(t, parent.Clone("/child", testOwner, upper, nil))
		view, err := parent.Restrict(lower, nil)
		require.NoError(t, err)
		view.Release()
		for keys, store := range map[keyspace.Range]Store{lower: parent, upper: openTestStore(t, engine, "/child")} {
			require.Equal(t, 1, countRuns(store), "trial %d, range %v", trial, keys)
			requireContents(t, disk, store, expected.applyRestriction(keys, nil))
		}
		require.NoError(t, parent.Close())
	}
}

func TestPowerLossAtEveryWriteOfAMergeInPieces(t *testing.T) {
	// A recovery finishes the merge.
	newEngine := func(disk vfs.FS) Engine { return NewEngine(newPieceConfig(disk)) }
	checker := &crashChecker{t: t, disk: vfs.NewCrashableMem(), newEngine: newEngine, random: rand.New(rand.NewPCG(1, 1)), allowed: map[string][]contents{}}
	store := openTestStore(t, newEngine(errorfs.Wrap(checker.disk, errorfs.InjectorFunc(checker.interceptOperation))), "/store")
	before, after, last := fillStoreUntilMerge(t, store, 1000)
	checker.allowOutcomes("/store", before, after)
	commitCells(t, store, nil, last)
	require.Equal(t, 1, countRuns(store))
	require.Greater(t, store.Size(), int64(3*testPieceSize))
}

// Runs with different ranges can hide that a merge was interrupted. Its inputs may then merge without its pieces.
func TestInputsThatMergeWithoutTheirPiecesHideNoKey(t *testing.T) {
	disk := newLimitedDisk()
	_, opened, expected := interruptMerge(t, disk, 2)
	store := opened.(*runStore)
	disk.setFreeBytes(1 << 40)
	store.mutex.Lock()
	job := mergeJob{mergeProgress: mergeProgress{inputs: store.view.runs[2:]}}
	for !job.isFinished() {
		require.NoError(t, store.runMergeStep(&job))
	}
	store.mutex.Unlock()
	require.Equal(t, 3, countRuns(store))
	requireContents(t, disk, store, expected)
	require.NoError(t, store.Close())
}
