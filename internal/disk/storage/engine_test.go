package storage

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, time.Minute, time.Millisecond)
}

// openTestStore opens a store that is closed, with its engine, when the test ends.
func openTestStore(t *testing.T, engine Engine, directory string) Store {
	store, err := engine.Open(directory, testOwner)
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, store.Close())
		require.NoError(t, engine.Close())
	})
	return store
}

// generateRows returns one cell for each of count distinct keys of table 1.
func generateRows(count int, version uint64) (cells []Cell) {
	for index := range count {
		identifier := fmt.Sprint("row ", index)
		cells = append(cells, Cell{append(keyspace.AppendPrefix(nil, 1, identifier), identifier...), version, make([]byte, 60)})
	}
	return sortCells(cells)
}

func sumFileSizes(disk vfs.FS, directory string) (size int64) {
	names, _ := disk.List(directory)
	for _, name := range names {
		if info, err := disk.Stat(disk.PathJoin(directory, name)); err == nil {
			size += info.Size()
		}
	}
	return size
}

func countRuns(store Store) int {
	s := store.(*runStore)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.view.runs)
}

// newSafePointFilter keeps the cells above safePoint, and each key's newest at or below it.
func newSafePointFilter(safePoint uint64) func() Filter {
	return func() Filter {
		var coveredKey []byte
		return func(cell Cell) ([]byte, bool) {
			if bytes.Equal(cell.Key, coveredKey) {
				return nil, false
			}
			if cell.Version <= safePoint {
				coveredKey = bytes.Clone(cell.Key)
			}
			return cell.Value, true
		}
	}
}

func TestCommitRefusesInvalidCells(t *testing.T) {
	runOnEngines(t, func(t *testing.T, newEngine engineFactory) {
		disk := vfs.NewMem()
		store, rows := openTestStore(t, newEngine(disk), "/store"), generateRows(500, 1)
		sizeBefore := sumFileSizes(disk, "/store")
		for _, last := range []Cell{rows[0], rows[499], {Key: rows[499].Key, Version: 2}, {Key: []byte{9}}, {Key: []byte("\xffabcd")}} {
			_, err := store.Commit(newCheckpoint([]byte("refused"), append(slices.Clone(rows), last)))
			require.Error(t, err)
		}
		actual, err := loadContents(store)
		require.NoError(t, err)
		require.Equal(t, contents{}, actual)
		require.Equal(t, sizeBefore, sumFileSizes(disk, "/store"))
	})
}

func TestViewAndExportOutliveTheirStore(t *testing.T) {
	runOnEngines(t, func(t *testing.T, newEngine engineFactory) {
		engine, directory := newEngine(vfs.Default), filepath.Join(t.TempDir(), "store")
		random := rand.New(rand.NewPCG(1, 2))
		store, err := engine.Open(directory, testOwner)
		require.NoError(t, err)
		expected := contents{[]byte("first"), generateCells(random, 2000)}
		view, err := store.Commit(newCheckpoint(expected.state, expected.cells))
		require.NoError(t, err)
		export, err := store.Export()
		require.NoError(t, err)

		for range 13 {
			commitCells(t, store, nil, generateCells(random, 1000))
		}
		restricted, err := store.Restrict(keyspace.Range{}, nil)
		require.NoError(t, err)
		restricted.Release()
		require.NoError(t, store.Close())
		require.NoError(t, engine.Destroy(directory))

		stream, err := io.ReadAll(export)
		require.NoError(t, err)
		require.NoError(t, export.Close())
		require.NoError(t, importStream(engine, directory, stream, 1000))
		checkView(t, random, view, expected.cells)
		view.Release()
		actual, err := readDirectory(engine, directory)
		require.NoError(t, err)
		require.True(t, expected.isEqual(actual))
		require.NoError(t, engine.Close())
	})
}

func TestIdleStoreReclaimsGarbage(t *testing.T) {
	rows := generateRows(3000, 1)
	var hotKeyVersions []Cell
	for version := uint64(9000); version > 1; version-- {
		hotKeyVersions = append(hotKeyVersions, Cell{rows[7].Key, version, make([]byte, 60)})
	}
	for name, newer := range map[string][]Cell{"every_key": generateRows(3000, 2), "one_hot_key": hotKeyVersions} {
		t.Run(name, func(t *testing.T) {
			runOnEngines(t, func(t *testing.T, newEngine engineFactory) {
				disk := vfs.NewMem()
				store := openTestStore(t, newEngine(disk), "/store")
				commitCells(t, store, nil, rows)
				liveSize := sumFileSizes(disk, "/store")
				commitCells(t, store, nil, newer)
				newFilter := newSafePointFilter(10_000)
				view, err := store.Commit(Checkpoint{NewFilter: newFilter, FilterVersion: 1})
				require.NoError(t, err)
				view.Release()

				waitUntil(t, func() bool { return sumFileSizes(disk, "/store") <= liveSize*11/10 })
				actual, err := loadContents(store)
				require.NoError(t, err)
				requireCells(t, memoryView(sortCells(slices.Concat(rows, newer))).filterCells(newFilter()), actual.cells)
			})
		})
	}
}

func TestSplitHalvesTheSizeAndReclaimsTheRest(t *testing.T) {
	runOnEngines(t, func(t *testing.T, newEngine engineFactory) {
		disk := vfs.NewMem()
		engine := newEngine(disk)
		parent, table := openTestStore(t, engine, "/parent"), keyspace.Table(1).Range()
		commitCells(t, parent, nil, generateRows(5000, 1))
		size, middle := parent.Size(), (table.Start+table.End)/2
		require.NoError(t, parent.Clone("/child", testOwner, keyspace.Range{Start: middle, End: table.End}, nil))
		view, err := parent.Restrict(keyspace.Range{Start: table.Start, End: middle}, nil)
		require.NoError(t, err)
		view.Release()
		child, err := engine.Open("/child", testOwner)
		require.NoError(t, err)

		require.InEpsilon(t, size/2, parent.Size(), 0.1)
		require.InEpsilon(t, size/2, child.Size(), 0.1)
		waitUntil(t, func() bool { return sumFileSizes(disk, "/parent")+sumFileSizes(disk, "/child") < size*4/3 })
		require.NoError(t, child.Close())
	})
}

func TestReadersSeeTheirCheckpointDuringMerges(t *testing.T) {
	store := openTestStore(t, NewEngine(newSmallConfig(vfs.NewMem(), false)), "/store")
	var readers sync.WaitGroup
	defer readers.Wait()
	var keys [][]byte
	for _, cell := range generateRows(200, 0) {
		keys = append(keys, cell.Key)
	}
	for version := uint64(1); version <= 100; version++ {
		checkpoint := newCheckpoint(nil, generateRows(200, version))
		checkpoint.NewFilter, checkpoint.FilterVersion = newSafePointFilter(version-1), version
		view, err := store.Commit(checkpoint)
		require.NoError(t, err)
		readers.Go(func() {
			defer view.Release()
			for range 3 {
				cellCounts := make([]uint64, len(keys))
				assert.NoError(t, view.Lookup(keys, func(keyIndex int, cell Cell) bool {
					assert.Equal(t, version-cellCounts[keyIndex], cell.Version)
					cellCounts[keyIndex]++
					return cellCounts[keyIndex] < 2
				}))
				assert.Equal(t, min(version, 2), slices.Min(cellCounts))
			}
		})
	}
}

func TestRunCountAndCacheStayBounded(t *testing.T) {
	config := newSmallConfig(vfs.NewMem(), true)
	engine := NewEngine(config)
	store, random := openTestStore(t, engine, "/store"), rand.New(rand.NewPCG(1, 2))
	var expected contents
	for range 120 {
		cells := generateCells(random, 1<<random.IntN(8))
		expected = expected.applyCheckpoint(nil, cells)
		view, err := store.Commit(newCheckpoint(nil, cells))
		require.NoError(t, err)
		checkView(t, random, view, expected.cells)
		require.LessOrEqual(t, len(view.(*runView).runs), 20)
		require.LessOrEqual(t, sumCachedBytes(engine), config.CacheBytes)
		view.Release()
	}
	require.NoError(t, store.Close())
	require.Zero(t, sumCachedBytes(engine))
}

func TestLookupReadsOnlyTheBlocksItNeeds(t *testing.T) {
	var readCount atomic.Int64
	engine := NewEngine(Config{FS: newCountingDisk(&readCount), IsSynchronous: true})
	store := openTestStore(t, engine, "/store")
	const keyCount = 2000
	// Each run has every counter at a log index, beside other keys at timestamps.
	for index := range uint64(8) {
		cells := generateRows(keyCount, index+1)
		for _, cell := range cells[:keyCount] {
			cells = append(cells, Cell{Key: fmt.Append(bytes.Clone(cell.Key), "/", index), Version: firstLargeVersion + index})
		}
		commitCells(t, store, nil, sortCells(cells))
	}
	_, view, err := store.Load()
	require.NoError(t, err)
	defer view.Release()
	countReads := func(suffix string) int64 {
		var keys [][]byte
		for _, cell := range generateRows(keyCount, 0) {
			keys = append(keys, append(cell.Key, suffix...))
		}
		readCount.Store(0)
		require.NoError(t, view.Lookup(keys, func(_ int, cell Cell) bool {
			require.EqualValues(t, 8, cell.Version)
			return false
		}))
		return readCount.Load()
	}
	cache := engine.(*runEngine).cache
	cache.pageBytes.Add(cache.getCapacity()) // No block fits.
	require.InEpsilon(t, keyCount, countReads(""), 0.05, "the newest cell costs one read")
	require.Less(t, countReads("/absent"), int64(keyCount/20))
}

func TestManyKeysAtOnePosition(t *testing.T) {
	store, random := openTestStore(t, NewEngine(Config{FS: vfs.NewMem()}), "/store"), rand.New(rand.NewPCG(1, 2))
	var cells []Cell
	for index := range 20_000 {
		cells = append(cells, Cell{Key: fmt.Appendf(keyspace.AppendPrefix(nil, 4, "one shopper"), "%08d", 2*index), Version: uint64(index)})
	}
	view, err := store.Commit(newCheckpoint(nil, cells))
	require.NoError(t, err)
	defer view.Release()
	for range 500 {
		index := random.IntN(len(cells) - 2)
		between := append(bytes.Clone(cells[index].Key), 0)
		var found []Cell
		require.NoError(t, view.Lookup([][]byte{cells[index].Key, between}, func(_ int, cell Cell) bool {
			found = append(found, cloneCell(cell))
			return true
		}))
		scanned, err := scanCells(view, between, cells[index+2].Key)
		require.NoError(t, err)
		requireCells(t, cells[index:index+2], append(found, scanned...))
	}
}

// blockedMerge holds the first merge of a store inside its filter.
type blockedMerge struct {
	started, released chan struct{}
	once              sync.Once
}

func (b *blockedMerge) newFilter() Filter {
	return func(cell Cell) ([]byte, bool) {
		b.once.Do(func() { close(b.started) })
		<-b.released
		return cell.Value, true
	}
}

func startBlockedMerge(t *testing.T, disk vfs.FS) (Store, *blockedMerge, contents) {
	store := openTestStore(t, NewEngine(newSmallConfig(disk, false)), "/store")
	merge := &blockedMerge{started: make(chan struct{}), released: make(chan struct{})}
	var expected contents
	for version := range uint64(3) {
		checkpoint := newCheckpoint(nil, generateRows(20, version))
		if version == 2 {
			checkpoint.NewFilter = merge.newFilter
		}
		view, err := store.Commit(checkpoint)
		require.NoError(t, err)
		view.Release()
		expected = expected.applyCheckpoint(nil, generateRows(20, version))
	}
	<-merge.started
	return store, merge, expected
}

func TestRestrictAbandonsRunningMerge(t *testing.T) {
	disk := vfs.NewMem()
	store, merge, expected := startBlockedMerge(t, disk)
	keys := keyspace.Range{End: keyspace.GetPosition(expected.cells[30].Key)}
	view, err := store.Restrict(keys, nil)
	require.NoError(t, err)
	view.Release()
	close(merge.released)
	waitUntil(t, func() bool {
		names, _ := disk.List("/store")
		return len(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, segmentSuffix) })) == 1
	})
	actual, err := loadContents(store)
	require.NoError(t, err)
	requireCells(t, expected.applyRestriction(keys, nil).cells, actual.cells)
}

func TestCommitWaitsForMergeBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, merge, _ := startBlockedMerge(t, vfs.NewMem())
		const checkpointCount = 100
		var commitCount atomic.Int64
		go func() {
			for version := range uint64(checkpointCount) {
				view, err := store.Commit(newCheckpoint(nil, generateRows(20, 3+version)))
				if !assert.NoError(t, err) {
					return
				}
				view.Release()
				commitCount.Add(1)
			}
		}()
		synctest.Wait()
		// Each class may have taken runs out of the backlog before it blocked.
		assert.GreaterOrEqual(t, commitCount.Load(), int64(stallFactor*6))
		assert.LessOrEqual(t, commitCount.Load(), int64(2*stallFactor*6))
		close(merge.released)
		waitUntil(t, func() bool { return commitCount.Load() == checkpointCount })
	})
}

func TestFirstCheckpointDeletesWhatACrashLeft(t *testing.T) {
	disk := vfs.NewMem()
	engine := NewEngine(newSmallConfig(disk, true))
	createTestStore(t, engine, 1, 5)
	importer, err := engine.Import("/store", testOwner)
	require.NoError(t, err)
	require.NotNil(t, importer)
	for _, name := range []string{getSegmentName(7), "MANIFEST.tmp", "notes.txt"} {
		_, err := disk.Create("/store/"+name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
	}

	commitCells(t, openTestStore(t, NewEngine(newSmallConfig(disk, true)), "/store"), []byte("state"), nil)
	for directory, expected := range map[string][]string{"/": {"store"}, "/store": {getSegmentName(1), manifestName, "notes.txt"}} {
		actual, err := listDirectory(disk, directory)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestOldManifestCostsNoSegment(t *testing.T) {
	disk := vfs.NewMem()
	engine := NewEngine(newSmallConfig(disk, true))
	createTestStore(t, engine, 1, 5)
	require.NoError(t, vfs.Copy(disk, "/store/"+manifestName, "/old"))
	store := openTestStore(t, engine, "/store")
	commitCells(t, store, []byte("newest"), generateRows(1, 1))
	require.NoError(t, store.Close())
	require.NoError(t, disk.Rename("/store/"+manifestName, "/newest"))
	require.NoError(t, disk.Rename("/old", "/store/"+manifestName))
	require.NoError(t, openTestStore(t, engine, "/store").Close())

	require.NoError(t, disk.Rename("/newest", "/store/"+manifestName))
	state, view, err := openTestStore(t, engine, "/store").Load()
	require.NoError(t, err)
	view.Release()
	require.Equal(t, "newest", string(state))
}
