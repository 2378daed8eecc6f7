package storage

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/disk/durable"
)

// sumCachedBytes measures the filled slots, and does not rely on the cache's own counts.
func sumCachedBytes(engine Engine) (size int64) {
	cache := engine.(*runEngine).cache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	for slot := range cache.blockSlots {
		size += int64(len(*slot.data.Load()))
	}
	for slot := range cache.pageSlots {
		size += slot.page.Load().getSize()
	}
	for _, index := range cache.keyIndexes {
		for _, chunk := range index.iterateChunks() {
			size += chunk.getSize()
		}
	}
	return size
}

// lookUpCells looks up the keys of cells, which are distinct, and fails on a wrong or missing cell.
func lookUpCells(store Store, cells []Cell) error {
	_, view, err := store.Load()
	if err != nil {
		return err
	}
	defer view.Release()
	keys, found := make([][]byte, len(cells)), make([]Cell, len(cells))
	for index, cell := range cells {
		keys[index] = cell.Key
	}
	err = view.Lookup(keys, func(keyIndex int, cell Cell) bool {
		found[keyIndex] = cloneCell(cell)
		return false
	})
	if err == nil && !areCellsEqual(cells, found) {
		return fmt.Errorf("lookup of %d keys returned other cells than expected", len(keys))
	}
	return err
}

func TestIndexPagesAreLoadedBeforeTheFirstLookup(t *testing.T) {
	var readCount atomic.Int64
	config := Config{FS: newCountingDisk(&readCount), IsSynchronous: true, tuning: defaultTuning}
	config.tuning.mergeFanIn, config.tuning.smallRunSize, config.tuning.segmentSize = 2, 1<<30, 500_000
	cells := generateOrders(40_000, formatFewLayouts)
	requireOneReadPerKey := func(store Store) {
		t.Helper()
		readCount.Store(0)
		for index := range 10 {
			require.NoError(t, lookUpCells(store, cells[index*4000:][:1]))
		}
		require.EqualValues(t, 10, readCount.Load())
	}
	store, err := NewEngine(config).Open("/store", testOwner)
	require.NoError(t, err)
	for range 2 { // The second checkpoint starts a merge.
		commitCells(t, store, nil, cells)
		require.Equal(t, 1, countRuns(store))
		requireOneReadPerKey(store)
	}
	segmentCount := len(store.(*runStore).view.runs[0].segments)
	require.Greater(t, segmentCount, 1)
	require.NoError(t, store.Close())

	readCount.Store(0)
	store = openTestStore(t, NewEngine(config), "/store")
	require.LessOrEqual(t, readCount.Load(), int64(3*segmentCount+1), "the footer, the key lists and the index pages of each segment, and the manifest")
	requireOneReadPerKey(store)

	config.CacheBytes = 8 * indexPageSize
	engine := NewEngine(config)
	openTestStore(t, engine, "/store")
	require.LessOrEqual(t, sumCachedBytes(engine), config.CacheBytes)
}

func TestFrequentLookupsStopReadingFiles(t *testing.T) {
	var readCount atomic.Int64
	engine := NewEngine(Config{FS: newCountingDisk(&readCount), IsSynchronous: true})
	store, cells := openTestStore(t, engine, "/store"), generateOrders(20_000, formatFewLayouts)
	commitCells(t, store, nil, cells)
	pageBytes := sumCachedBytes(engine)
	_, err := loadContents(store)
	require.NoError(t, err)
	require.Equal(t, pageBytes, sumCachedBytes(engine), "a scan caches nothing")

	readCount.Store(0)
	require.NoError(t, lookUpCells(store, cells))
	require.Less(t, readCount.Load(), int64(len(cells)/100))
	readCount.Store(0)
	require.NoError(t, lookUpCells(store, cells))
	require.Zero(t, readCount.Load())
}

func TestFullCacheReplacesBlocksAndKeepsIndexPages(t *testing.T) {
	const capacity = 1_000_000
	var readCount atomic.Int64
	engine := NewEngine(Config{FS: newCountingDisk(&readCount), CacheBytes: capacity, IsSynchronous: true})
	store, cells := openTestStore(t, engine, "/store"), generateOrders(60_000, formatFewLayouts)
	commitCells(t, store, nil, cells)
	require.Greater(t, store.Size(), 3*(capacity-sumCachedBytes(engine)))
	pageBytes := engine.(*runEngine).cache.pageBytes.Load()

	var readers sync.WaitGroup
	for seed := range uint64(4) {
		readers.Go(func() {
			shuffled := slices.Clone(cells)
			rand.New(rand.NewPCG(seed, 1)).Shuffle(len(cells), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
			for batch := range slices.Chunk(shuffled, 1000) {
				assert.NoError(t, lookUpCells(store, batch))
				assert.LessOrEqual(t, sumCachedBytes(engine), int64(capacity))
			}
		})
	}
	readers.Wait()
	require.Equal(t, pageBytes, engine.(*runEngine).cache.pageBytes.Load())

	// Whichever partitions the readers left in the cache, a new working set replaces them.
	for _, workingSet := range [][]Cell{cells[:1000], cells[len(cells)-80:]} {
		for range 2 * blockReplacementInterval / 80 {
			require.NoError(t, lookUpCells(store, workingSet))
		}
		readCount.Store(0)
		require.NoError(t, lookUpCells(store, workingSet))
		require.Zero(t, readCount.Load())
	}
}

// Cached blocks are not verified again, so each must be verified when it is loaded.
func TestDamagedBlockIsNeverCached(t *testing.T) {
	disk, cells := vfs.NewMem(), generateOrders(1000, formatFewLayouts)
	engine := NewEngine(Config{FS: disk, IsSynchronous: true})
	require.NoError(t, importStream(engine, "/store", encodeMemoryStore(nil, cells), 1<<16))
	path := "/store/" + getSegmentName(1)
	file, err := durable.ReadFile(disk, path)
	require.NoError(t, err)
	file[30]++
	require.NoError(t, durable.ReplaceFile(disk, path, file))

	store := openTestStore(t, engine, "/store")
	require.NoError(t, lookUpCells(store, cells[500:][:blockAdmissionCount-1]))
	require.ErrorIs(t, lookUpCells(store, cells[500:]), ErrCorrupt)
	require.ErrorIs(t, lookUpCells(store, cells[:1]), ErrCorrupt)
}

func TestCacheYieldsLentBytesAndBoundsItsBlocks(t *testing.T) {
	const cacheBytes, maxBlockBytes = 2 << 20, 100 << 10
	var lentBytes int64
	config := newUnmergedConfig(vfs.NewMem())
	config.CacheBytes, config.MaxBlockBytes, config.GetLentBytes = cacheBytes, maxBlockBytes, func() int64 { return lentBytes }
	engine := NewEngine(config)
	store := openTestStore(t, engine, "/store")
	cells := commitDenseRuns(t, store, 4, 20_000, 64<<chunkBits)
	require.NoError(t, lookUpCells(store, cells))
	blockBytes := engine.(*runEngine).cache.blockBytes.Load()
	require.Positive(t, blockBytes)
	require.LessOrEqual(t, blockBytes, int64(maxBlockBytes))

	remainingBytes := sumCachedBytes(engine) / 2
	lentBytes = cacheBytes - remainingBytes
	commitCells(t, store, nil, generateRows(1, 0))
	require.LessOrEqual(t, sumCachedBytes(engine), remainingBytes)
	require.NoError(t, lookUpCells(store, cells))
}

func TestOnlyPartitionsWithAShareOfTheMissesAreAdmitted(t *testing.T) {
	cache := newPartitionCache(Config{CacheBytes: 1 << 30})
	var popular blockSlot
	slots, isPopularAdmitted := make([]blockSlot, missPeriodCount/2), false
	for range 4 * blockAdmissionCount {
		for index := range slots {
			require.False(t, cache.admitsBlocks(1, cache.countBlockMiss(&slots[index])))
			if index%1000 == 0 {
				isPopularAdmitted = cache.admitsBlocks(1, cache.countBlockMiss(&popular)) || isPopularAdmitted
			}
		}
	}
	require.True(t, isPopularAdmitted)
}
