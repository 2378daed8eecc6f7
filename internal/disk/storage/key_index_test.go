package storage

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/durable"
)

// generateDenseCells returns sorted cells with new keys at random positions among the first positionCount of table 1.
func generateDenseCells(random *rand.Rand, count, positionCount int, version uint64) (cells []Cell) {
	for range count {
		key := (keyspace.Table(1).Range().Start + keyspace.Position(random.IntN(positionCount))).Key()
		cells = append(cells, Cell{binary.LittleEndian.AppendUint64(key, random.Uint64()), version, []byte("value")})
	}
	return sortCells(cells)
}

func mayContainKey(view View, key []byte) bool {
	return view.MayContain(keyspace.GetPosition(key), xxhash.Sum64(key))
}

func countPossibleKeys(view View, cells []Cell) int {
	return len(selectCells(cells, func(cell Cell) bool { return mayContainKey(view, cell.Key) }))
}

// loadView returns a view that is released when the test ends.
func loadView(t *testing.T, store Store) View {
	_, view, err := store.Load()
	require.NoError(t, err)
	t.Cleanup(view.Release)
	return view
}

func newUnmergedConfig(disk vfs.FS) Config {
	config := Config{FS: disk, IsSynchronous: true, tuning: defaultTuning}
	config.tuning.mergeFanIn = 1000
	return config
}

func commitDenseRuns(t *testing.T, store Store, runCount, cellCount, positionCount int) (cells []Cell) {
	random := rand.New(rand.NewPCG(1, 2))
	for version := range uint64(runCount) {
		added := generateDenseCells(random, cellCount, positionCount, firstLargeVersion+version)
		commitCells(t, store, nil, added)
		cells = append(cells, added...)
	}
	return cells
}

// A key for each position is the density of a table with 4 billion orders.
func TestReadsDoNotGrowWithTheRunCount(t *testing.T) {
	const runCount, cellCount, sampleCount = 200, 1500, 500
	var readCount atomic.Int64
	engine := NewEngine(newUnmergedConfig(newCountingDisk(&readCount)))
	store, err := engine.Open("/store", testOwner)
	require.NoError(t, err)
	cells := commitDenseRuns(t, store, runCount, cellCount, runCount*cellCount)
	require.Greater(t, store.Size(), defaultTuning.maxInlineLoadSize)
	sorted, random := memoryView(sortCells(slices.Clone(cells))), rand.New(rand.NewPCG(3, 4))
	for range 2 { // The second index is loaded from the files.
		view := loadView(t, store)
		require.Len(t, view.(*runView).runs, runCount)
		readCount.Store(0)
		require.Equal(t, len(cells), countPossibleKeys(view, cells))
		require.Less(t, countPossibleKeys(view, generateDenseCells(random, 100_000, len(cells), 0)), 100)
		require.Zero(t, readCount.Load())
		require.Less(t, store.(*runStore).index.size.Load(), int64(len(cells))*9/2)

		expectedReadCount := 0
		for range sampleCount {
			position := keyspace.GetPosition(cells[random.IntN(len(cells))].Key)
			expected, _ := scanCells(sorted, position.Key(), (position + 1).Key())
			actual, err := scanCells(view, position.Key(), (position + 1).Key())
			require.NoError(t, err)
			requireCells(t, expected, actual)
			expectedReadCount += len(expected)
		}
		require.InEpsilon(t, expectedReadCount, readCount.Swap(0), 0.1, "one read for each run that has the position")

		for range sampleCount {
			require.NoError(t, lookUpCells(store, cells[random.IntN(len(cells)):][:1]))
		}
		require.InEpsilon(t, sampleCount, readCount.Load(), 0.02)
		require.NoError(t, store.Close())
		store = openTestStore(t, engine, "/store")
	}
}

// requireEveryKey requires that lookups return exactly the sorted cells in expected.
func requireEveryKey(t *testing.T, view View, expected []Cell) {
	var keys [][]byte
	for _, cell := range expected {
		keys = append(keys, cell.Key)
	}
	keys = slices.CompactFunc(keys, bytes.Equal)
	found := make([][]Cell, len(keys))
	require.NoError(t, view.Lookup(keys, func(keyIndex int, cell Cell) bool {
		found[keyIndex] = append(found[keyIndex], cloneCell(cell))
		return true
	}))
	requireCells(t, expected, slices.Concat(found...))
	require.Equal(t, len(expected), countPossibleKeys(view, expected))
}

// Each view is checked when it is the oldest, after the index has taken later runs and joined the sources of merged ones.
func TestOldViewsShareTheKeyIndex(t *testing.T) {
	for _, cacheBytes := range []int64{1 << 30, 40_000} {
		config := newPieceConfig(vfs.NewMem())
		config.CacheBytes = cacheBytes
		store, random := openTestStore(t, NewEngine(config), "/store"), rand.New(rand.NewPCG(1, 2))
		var views []View
		expected := []contents{{}}
		for range 120 {
			cells := generateCells(random, 1<<random.IntN(9))
			view, err := store.Commit(newCheckpoint(nil, cells))
			require.NoError(t, err)
			views, expected = append(views, view), append(expected, expected[len(expected)-1].applyCheckpoint(nil, cells))
			for len(views) > random.IntN(40) {
				checkView(t, random, views[0], expected[1].cells)
				requireEveryKey(t, views[0], expected[1].cells)
				views[0].Release()
				views, expected = views[1:], expected[1:]
			}
		}
		for _, view := range views {
			view.Release()
		}
	}
}

// The loads run beside the model's reads, checkpoints, merges and splits.
func TestStoreMatchesModelWhileItsKeyIndexLoads(t *testing.T) {
	for seed := range uint64(4) {
		config := newSmallConfig(vfs.NewMem(), seed == 0)
		config.CacheBytes, config.tuning.maxInlineLoadSize = 48<<10<<(seed%2*10), 0
		runModelTest(t, NewEngine(config), seed, 80, func(string, ...contents) {})
	}
}

func TestKeyIndexShrinksAfterMerges(t *testing.T) {
	store := openTestStore(t, NewEngine(Config{FS: vfs.NewMem(), IsSynchronous: true}), "/store")
	cells := generateDenseCells(rand.New(rand.NewPCG(1, 2)), 5000, 1<<chunkBits, 0)
	for range 100 {
		for index := range cells {
			cells[index].Version++
		}
		commitCells(t, store, nil, cells)
	}
	// The store has 12 runs, and its index would have 100 entries for each key.
	require.Less(t, store.(*runStore).index.size.Load(), int64(len(cells))*4*25)
	require.NoError(t, lookUpCells(store, cells))
}

func TestKeyIndexBeyondItsBudgetLosesOnlyTheExcess(t *testing.T) {
	const runCount, cellCount, positionCount = 10, 10_000, 64 << chunkBits
	config := newUnmergedConfig(vfs.NewMem())
	config.CacheBytes = runCount * cellCount * 5 * 3 / 2
	engine := NewEngine(config)
	absent := generateDenseCells(rand.New(rand.NewPCG(3, 4)), 1000, positionCount, 0)
	stores := []Store{openTestStore(t, engine, "/first"), openTestStore(t, engine, "/second")}
	unindexedCount := 0
	for _, store := range stores {
		cells := commitDenseRuns(t, store, runCount, cellCount, positionCount)
		require.LessOrEqual(t, sumCachedBytes(engine), config.CacheBytes)
		require.NoError(t, lookUpCells(store, cells[:2*cellCount]))
	}
	for _, store := range stores {
		_, view, err := store.Load()
		require.NoError(t, err)
		unindexedCount += countPossibleKeys(view, absent)
		view.Release()
	}
	require.Greater(t, unindexedCount, len(absent)/4)
	require.Less(t, unindexedCount, len(absent))

	require.NoError(t, stores[1].Close())
	commitCells(t, stores[0], nil, nil)
	require.Less(t, countPossibleKeys(loadView(t, stores[0]), absent), 5, "the next checkpoint reloads the evicted keys")
}

func TestKeyIndexesAreEvictedInTheConfiguredOrder(t *testing.T) {
	const cellCount, positionCount = 300_000, 64 << chunkBits
	config := newUnmergedConfig(vfs.NewMem())
	config.CacheBytes, config.EvictionOrder = cellCount*6, []keyspace.Table{2}
	engine, random := NewEngine(config), rand.New(rand.NewPCG(1, 2))
	kept, evicted := openTestStore(t, engine, "/kept"), openTestStore(t, engine, "/evicted")
	absent, others := generateDenseCells(random, 1000, positionCount, 0), generateDenseCells(random, cellCount/2, positionCount, 1)
	for _, cell := range others {
		cell.Key[0] = 2
	}
	commitCells(t, kept, nil, generateDenseCells(random, cellCount, positionCount, 1))
	commitCells(t, evicted, nil, others)
	require.Less(t, countPossibleKeys(loadView(t, kept), absent), 5)

	// The other index takes the room, and yields it to the load.
	require.NoError(t, kept.Close())
	commitCells(t, evicted, nil, nil)
	require.Less(t, countPossibleKeys(loadView(t, openTestStore(t, engine, "/kept")), absent), 5)
	require.LessOrEqual(t, sumCachedBytes(engine), config.CacheBytes)
	require.NoError(t, lookUpCells(evicted, others))
}

// blockedReads delays the reads of a store's key lists.
type blockedReads struct {
	isBlocking atomic.Bool
	released   chan struct{}
}

func (b *blockedReads) wrapDisk(disk vfs.FS, store Store) vfs.FS {
	isKeyList := map[string]bool{}
	for _, run := range store.(*runStore).view.runs {
		isKeyList[fmt.Sprint(getSegmentName(run.segments[0].number), run.partitions[0].keyListOffset)] = true
	}
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if b.isBlocking.Load() && isKeyList[fmt.Sprint(disk.PathBase(operation.Path), operation.Offset)] {
			<-b.released
		}
		return nil
	}))
}

// createLargeStore leaves a closed store that is loaded in the background, and returns an engine that blocks the load.
func createLargeStore(t *testing.T, disk vfs.FS) (Engine, *blockedReads, []Cell) {
	store, err := NewEngine(newUnmergedConfig(disk)).Open("/store", testOwner)
	require.NoError(t, err)
	cells := commitDenseRuns(t, store, 4, 100_000, 4<<chunkBits)
	require.Greater(t, store.Size(), defaultTuning.maxInlineLoadSize)
	reads := &blockedReads{released: make(chan struct{})}
	reads.isBlocking.Store(true)
	engine := NewEngine(Config{FS: reads.wrapDisk(disk, store)})
	require.NoError(t, store.Close())
	return engine, reads, cells
}

func TestLargeStoreServesWhileItsKeyIndexLoads(t *testing.T) {
	engine, reads, cells := createLargeStore(t, vfs.NewMem())
	store, random := openTestStore(t, engine, "/store"), rand.New(rand.NewPCG(3, 4))
	first, absent := loadView(t, store), generateDenseCells(random, 1000, 4<<chunkBits, 0)
	added := generateDenseCells(random, 1000, 8<<chunkBits, 1)
	commitCells(t, store, nil, added)
	cells = append(cells[:1000], added...)
	require.False(t, first.IsReady())
	require.Equal(t, len(absent), countPossibleKeys(first, absent))
	require.NoError(t, lookUpCells(store, cells))

	close(reads.released)
	waitUntil(t, first.IsReady)
	require.Less(t, countPossibleKeys(first, absent), 5)
	require.NoError(t, lookUpCells(store, cells))
}

func TestCloneInheritsTheKeyIndex(t *testing.T) {
	engine, reads, cells := createLargeStore(t, vfs.NewMem())
	reads.isBlocking.Store(false)
	parent := openTestStore(t, engine, "/store")
	waitUntil(t, loadView(t, parent).IsReady)
	reads.isBlocking.Store(true)
	defer close(reads.released)
	keys := keyspace.Range{Start: keyspace.Table(1).Range().Start + 1000, End: allPositions.End}
	require.NoError(t, parent.Clone("/child", testOwner, keys, nil))
	child := openTestStore(t, engine, "/child")
	require.True(t, loadView(t, child).IsReady())
	require.Less(t, countPossibleKeys(loadView(t, child), generateDenseCells(rand.New(rand.NewPCG(3, 4)), 1000, 4<<chunkBits, 0)), 5)
	require.NoError(t, lookUpCells(child, contents{cells: cells}.applyRestriction(keys, nil).cells))
}

func TestDamagedKeyListHidesNoKey(t *testing.T) {
	disk := vfs.NewMem()
	engine, reads, cells := createLargeStore(t, disk)
	path := "/store/" + getSegmentName(1)
	file, err := durable.ReadFile(disk, path)
	require.NoError(t, err)
	file[len(file)*9/10]++
	require.NoError(t, durable.ReplaceFile(disk, path, file))
	store := openTestStore(t, engine, "/store")
	view := loadView(t, store)
	close(reads.released)
	waitUntil(t, view.IsReady)
	require.Equal(t, len(cells), countPossibleKeys(view, cells))
	_, err = store.Commit(Checkpoint{})
	require.ErrorIs(t, err, ErrCorrupt)
	require.ErrorContains(t, err, path)
}

func FuzzKeyList(f *testing.F) {
	positions := keyspace.Range{Start: 7, End: 1 << 39}
	f.Add(appendKeyList(nil, []keyDigest{newKeyDigest(7, 1, 0), newKeyDigest(9, 4095, 1), newKeyDigest(1<<39-1, 0, 1)}, 7), uint8(3))
	f.Add([]byte(strings.Repeat("\x08", 19)), uint8(10))
	f.Fuzz(func(t *testing.T, list []byte, keyCount uint8) {
		expected, isValid := decodeKeyList(nil, list, int(keyCount), positions)
		if !isValid {
			return
		}
		require.True(t, slices.IsSorted(expected))
		for _, digest := range expected {
			require.True(t, positions.Contains(digest.getPosition()))
		}
		actual, isValid := decodeKeyList(nil, appendKeyList(bytes.Clone(list)[:0], expected, positions.Start), len(expected), positions)
		require.True(t, isValid)
		require.Equal(t, expected, actual)
	})
}

// The index may keep entries of runs that a view no longer has. A lookup then predicts the second run of an empty view.
func TestViewWithoutRunsFindsNoRunOfASource(t *testing.T) {
	require.Equal(t, -1, (&runView{}).findLastRun(1, 1))
}

// The key has entries of both version classes that resolve to one merged run, and another run's entry lies between them.
func TestLookupVisitsEachCellOnceAndInOrder(t *testing.T) {
	store, key := openTestStore(t, NewEngine(newUnmergedConfig(vfs.NewMem())), "/store").(*runStore), generateRows(1, 0)[0].Key
	expected := []Cell{{key, firstLargeVersion, []byte("a")}, {key, 9, []byte("b")}, {key, 5, []byte("c")}}
	for _, cell := range expected {
		commitCells(t, store, nil, []Cell{cell})
	}
	store.mutex.Lock()
	require.NoError(t, store.runMergeStep(&mergeJob{mergeProgress: mergeProgress{inputs: store.view.runs[:2]}}))
	store.mutex.Unlock()
	// A load after an eviction appends the entries of earlier sources in the same way.
	require.NoError(t, store.index.addRun(&run{
		keys: allPositions, slots: store.view.runs[1].slots, partitions: store.view.runs[1].partitions, sources: sourceRange{1, 1},
	}, store.view))
	var actual []Cell
	require.NoError(t, loadView(t, store).Lookup([][]byte{key}, func(_ int, cell Cell) bool {
		actual = append(actual, cloneCell(cell))
		return true
	}))
	requireCells(t, expected, actual)
}
