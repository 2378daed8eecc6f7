package storage

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

var testOwner = Owner{Node: 7, Shard: 2, Replica: 3}

type engineFactory func(vfs.FS) Engine

var engineFactories = map[string]engineFactory{
	"memory": NewMemoryEngine,
	"default": func(fileSystem vfs.FS) Engine {
		return NewEngine(Config{FS: fileSystem, Logger: slog.New(slog.DiscardHandler)})
	},
	"small":             func(fileSystem vfs.FS) Engine { return NewEngine(newSmallConfig(fileSystem, false)) },
	"small_synchronous": newSynchronousEngine,
}

func newSynchronousEngine(fileSystem vfs.FS) Engine {
	return NewEngine(newSmallConfig(fileSystem, true))
}

// newSmallConfig makes a few cells fill blocks, partitions, segments, tiers and the cache.
func newSmallConfig(fileSystem vfs.FS, isSynchronous bool) Config {
	return Config{
		FS: fileSystem, CacheBytes: 48 << 10, Logger: slog.New(slog.DiscardHandler), IsSynchronous: isSynchronous,
		tuning: tuning{
			blockSize: 100, partitionSize: 3000, segmentSize: 20_000, sampleCellCount: 100, writeSize: 8000,
			maxInlineLoadSize: 4 << 20, peakRate: math.MaxFloat64, peakFanIn: 6, smallRunSize: math.MaxInt64,
			mergeFanIn: 3, pieceSize: 15_000, minTierSize: 1, majorRunSize: 30_000, mergeRates: [mergeClassCount]float64{1e9, 1e9},
		},
	}
}

func runOnEngines(t *testing.T, test func(*testing.T, engineFactory)) {
	for name, newEngine := range engineFactories {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, newEngine)
		})
	}
}

// contents is the model of a store: its state record and sorted cells.
type contents struct {
	state []byte
	cells []Cell
}

func (c contents) applyCheckpoint(state []byte, cells []Cell) contents {
	return contents{state, sortCells(slices.Concat(c.cells, cells))}
}

func (c contents) applyRestriction(keys keyspace.Range, state []byte) contents {
	return contents{state, selectCells(c.cells, func(cell Cell) bool { return keys.Contains(keyspace.GetPosition(cell.Key)) })}
}

func (c contents) isEqual(other contents) bool {
	return bytes.Equal(c.state, other.state) && areCellsEqual(c.cells, other.cells)
}

func areCellsEqual(a, b []Cell) bool {
	return slices.EqualFunc(a, b, func(a, b Cell) bool { return compareCells(a, b) == 0 && bytes.Equal(a.Value, b.Value) })
}

func requireCells(t *testing.T, expected, actual []Cell) {
	t.Helper()
	if !areCellsEqual(expected, actual) {
		require.Equal(t, expected, actual)
	}
}

func sortCells(cells []Cell) []Cell {
	slices.SortFunc(cells, compareCells)
	return slices.CompactFunc(cells, func(a, b Cell) bool { return compareCells(a, b) == 0 })
}

func selectCells(cells []Cell, keep func(Cell) bool) (selected []Cell) {
	for _, cell := range cells {
		if keep(cell) {
			selected = append(selected, cell)
		}
	}
	return selected
}

// generateKey returns keys that repeat, share positions and are prefixes of one another.
func generateKey(random *rand.Rand) []byte {
	identifier := fmt.Sprint(random.IntN(1 << random.IntN(11)))
	key := keyspace.AppendPrefix(nil, keyspace.Table(1+len(identifier)/3), identifier)
	for range random.IntN(4) {
		key = append(key, []byte{0, 9, 255}[random.IntN(3)])
	}
	if random.IntN(20) == 0 {
		key = fmt.Appendf(key, "%0200d", random.IntN(50))
	}
	return key
}

// generateCells returns sorted cells whose values depend only on key and version.
func generateCells(random *rand.Rand, count int) []Cell {
	cells := make([]Cell, count)
	for index := range cells {
		key, version := generateKey(random), random.Uint64N(40)
		repeatCount := []int{0, 1, 2, 3, 9}[version%5]
		if version == 39 && len(key) == keyspace.PrefixSize {
			repeatCount = 900
		}
		if version == 38 {
			version = 1<<64 - 1
		}
		cells[index] = Cell{key, version, bytes.Repeat(fmt.Appendf(nil, "%x%d", key[:keyspace.PrefixSize], version), repeatCount)}
	}
	return sortCells(cells)
}

func generateRange(random *rand.Rand) keyspace.Range {
	a, b := keyspace.GetPosition(generateKey(random)), keyspace.GetPosition(generateKey(random))
	return keyspace.Range{Start: min(a, b), End: max(a, b)}
}

func newCheckpoint(state []byte, cells []Cell) Checkpoint {
	return Checkpoint{State: state, Cells: slices.Values(cells), CellCount: len(cells)}
}

func commitCells(t testing.TB, store Store, state []byte, cells []Cell) {
	t.Helper()
	view, err := store.Commit(newCheckpoint(state, cells))
	require.NoError(t, err)
	view.Release()
}

func scanCells(view View, start, end []byte) (cells []Cell, err error) {
	err = view.Scan(start, end, func(cell Cell) bool {
		cells = append(cells, cloneCell(cell))
		return true
	})
	return cells, err
}

func loadContents(store Store) (contents, error) {
	state, view, err := store.Load()
	if err != nil {
		return contents{}, err
	}
	defer view.Release()
	cells, err := scanCells(view, nil, []byte{255})
	return contents{state, cells}, err
}

func exportStore(t testing.TB, store Store) []byte {
	reader, err := store.Export()
	require.NoError(t, err)
	stream, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.NoError(t, reader.Close())
	return stream
}

func importStream(engine Engine, directory string, stream []byte, chunkSize int) error {
	importer, err := engine.Import(directory, testOwner)
	if err != nil {
		return err
	}
	for chunk := range slices.Chunk(stream, chunkSize) {
		if _, err := importer.Write(chunk); err != nil {
			importer.Abort()
			return err
		}
	}
	return importer.Commit()
}

// checkView compares random lookups and scans, complete and stopped early, with the model.
func checkView(t *testing.T, random *rand.Rand, view View, expected []Cell) {
	t.Helper()
	keys := make([][]byte, random.IntN(100))
	for index := range keys {
		keys[index] = generateKey(random)
	}
	limit := 1 << random.IntN(12)
	found := make([][]Cell, len(keys))
	require.NoError(t, view.Lookup(keys, func(keyIndex int, cell Cell) bool {
		found[keyIndex] = append(found[keyIndex], cloneCell(cell))
		return len(found[keyIndex]) < limit
	}))
	for index, key := range keys {
		cells := selectCells(expected, func(cell Cell) bool { return bytes.Equal(cell.Key, key) })
		requireCells(t, cells[:min(limit, len(cells))], found[index])
		view.PrefetchKeys([]HashedKey{{keyspace.GetPosition(key), xxhash.Sum64(key)}})
		if len(cells) > 0 {
			require.True(t, view.MayContain(keyspace.GetPosition(key), xxhash.Sum64(key)), "key %x", key)
		}
	}

	start, end := generateKey(random), generateKey(random)
	start, end = start[:min(len(start), random.IntN(12))], end[:min(len(end), 1+random.IntN(12))]
	var scanned []Cell
	require.NoError(t, view.Scan(start, end, func(cell Cell) bool {
		scanned = append(scanned, cloneCell(cell))
		return len(scanned) < limit
	}))
	cells := selectCells(expected, func(cell Cell) bool {
		return bytes.Compare(start, cell.Key) <= 0 && bytes.Compare(cell.Key, end) < 0
	})
	requireCells(t, cells[:min(limit, len(cells))], scanned)

	position := keyspace.GetPosition(generateKey(random))
	scanned, err := scanCells(view, position.Key(), (position + 1).Key())
	require.NoError(t, err)
	requireCells(t, selectCells(expected, func(cell Cell) bool { return keyspace.GetPosition(cell.Key) == position }), scanned)

	afterTime := random.Uint64N(41)
	scanned = nil
	require.NoError(t, view.ScanAfter(start, end, CommitTime, afterTime, func(cell Cell) bool {
		scanned = append(scanned, cloneCell(cell))
		return len(scanned) < limit
	}))
	cells = selectCells(cells, func(cell Cell) bool { return cell.Version > afterTime && cell.Version != math.MaxUint64 })
	requireCells(t, cells[:min(limit, len(cells))], scanned)
}

// modelTest applies random operations to one store and to its model.
type modelTest struct {
	t         *testing.T
	random    *rand.Rand
	engine    Engine
	directory string
	store     Store
	// allow receives the outcomes that a crash may leave in a directory.
	// It is called before and after each operation.
	allow    func(directory string, outcomes ...contents)
	expected contents
}

func (m *modelTest) openStore(directory string) {
	var err error
	m.directory = directory
	m.store, err = m.engine.Open(directory, testOwner)
	require.NoError(m.t, err)
}

// changeDirectory runs an operation that atomically takes directory from before to after.
func (m *modelTest) changeDirectory(directory string, before, after contents, operation func() error) {
	m.allow(directory, before, after)
	require.NoError(m.t, operation())
	m.allow(directory, after)
	m.expected = after
}

func (m *modelTest) changeView(after contents, operation func() (View, error)) {
	m.changeDirectory(m.directory, m.expected, after, func() error {
		view, err := operation()
		if err == nil {
			checkView(m.t, m.random, view, after.cells)
			view.Release()
		}
		return err
	})
}

func (m *modelTest) runStep(step int) {
	state := fmt.Appendf(nil, "state %d", step)
	switch choice := m.random.IntN(20); choice {
	case 0:
		keys := generateRange(m.random)
		m.changeView(m.expected.applyRestriction(keys, state), func() (View, error) { return m.store.Restrict(keys, state) })
	case 1:
		keys, parent, directory := generateRange(m.random), m.expected, fmt.Sprintf("/data/stores/%d", step)
		child := parent.applyRestriction(keys, state)
		m.changeDirectory(directory, contents{}, child, func() error { return m.store.Clone(directory, testOwner, keys, state) })
		require.NoError(m.t, m.store.Close())
		m.changeDirectory(m.directory, parent, contents{}, func() error { return m.engine.Destroy(m.directory) })
		m.expected = child
		m.openStore(directory)
	case 2:
		exported, stream := m.expected, exportStore(m.t, m.store)
		m.changeView(contents{state, exported.cells}, func() (View, error) { return m.store.Commit(Checkpoint{State: state}) })
		require.NoError(m.t, m.store.Close())
		m.changeDirectory(m.directory, m.expected, exported, func() error {
			return importStream(m.engine, m.directory, stream, 1+m.random.IntN(5000))
		})
		m.openStore(m.directory)
	case 3:
		require.NoError(m.t, m.store.Close())
		m.openStore(m.directory)
	default:
		cells := generateCells(m.random, m.random.IntN(1<<m.random.IntN(10)))
		m.changeView(m.expected.applyCheckpoint(state, cells), func() (View, error) { return m.store.Commit(newCheckpoint(state, cells)) })
	}
	actual, err := loadContents(m.store)
	require.NoError(m.t, err)
	require.Equal(m.t, m.expected.state, actual.state)
	requireCells(m.t, m.expected.cells, actual.cells)
}

func runModelTest(t *testing.T, engine Engine, seed uint64, stepCount int, allow func(string, ...contents)) {
	t.Logf("seed %d", seed)
	test := modelTest{t: t, random: rand.New(rand.NewPCG(seed, 0)), engine: engine, allow: allow}
	test.openStore("/data/stores/first")
	for step := range stepCount {
		test.runStep(step)
	}
	require.NoError(t, test.store.Close())
	require.NoError(t, engine.Close())
}

func TestStoreMatchesModel(t *testing.T) {
	runOnEngines(t, func(t *testing.T, newEngine engineFactory) {
		for seed := range uint64(4) {
			runModelTest(t, newEngine(vfs.NewMem()), seed, 80, func(string, ...contents) {})
		}
	})
}
