package storage

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func copyFixture(t *testing.T, version string) (directory string) {
	directory = filepath.Join(t.TempDir(), "store")
	require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Join("testdata", version, "store"))))
	return directory
}

func getFixtureContents() contents {
	return contents{[]byte("state"), sortCells(append(generateRows(30, 7), generateRows(10, firstLargeVersion+1)...))}
}

// testdata/version1 holds a store and its export stream as format version 1
// wrote them. They must stay readable, so never regenerate them.
func TestReadsFormatVersion1(t *testing.T) {
	directory, expected := copyFixture(t, "version1"), getFixtureContents()
	store := openTestStore(t, NewEngine(Config{}), directory)

	actual, err := loadContents(store)
	require.NoError(t, err)
	require.True(t, expected.isEqual(actual))
	_, view, err := store.Load()
	require.NoError(t, err)
	defer view.Release()
	for _, row := range generateRows(30, 0) {
		var found []Cell
		require.NoError(t, view.Lookup([][]byte{row.Key}, func(_ int, cell Cell) bool {
			found = append(found, cloneCell(cell))
			return true
		}))
		requireCells(t, selectCells(expected.cells, func(cell Cell) bool { return bytes.Equal(cell.Key, row.Key) }), found)
	}

	var changed []Cell
	require.NoError(t, view.ScanAfter(nil, []byte{255}, CommitTime, 7, func(cell Cell) bool {
		changed = append(changed, cloneCell(cell))
		return true
	}))
	requireCells(t, generateRows(10, firstLargeVersion+1), changed)

	stream, err := os.ReadFile("testdata/version1/export")
	require.NoError(t, err)
	state, cells, err := decodeMemoryStore(stream)
	require.NoError(t, err)
	require.True(t, expected.isEqual(contents{state, cells}))
	require.Equal(t, stream, exportStore(t, store), "a version 1 peer must be able to import the stream")
}

// testdata/version2 is the version 1 store after a checkpoint of the same cells
// for testOwner, so it has segments of both versions. Never regenerate it.
func TestReadsFormatVersion2(t *testing.T) {
	directory, engine := copyFixture(t, "version2"), NewEngine(Config{IsSynchronous: true})
	_, err := engine.Open(directory, otherOwners["replica"])
	require.ErrorIs(t, err, ErrCorrupt)
	actual, err := readDirectory(engine, directory)
	require.NoError(t, err)
	require.True(t, getFixtureContents().isEqual(actual))
}

func TestLargeSegmentsOfEarlierVersionsAreRewritten(t *testing.T) {
	config := Config{IsSynchronous: true, tuning: defaultTuning}
	config.tuning.majorRunSize = 1000
	store := openTestStore(t, NewEngine(config), copyFixture(t, "version2"))
	for segment := range iterateSegments(store.(*runStore).view.runs) {
		require.EqualValues(t, formatVersion, segment.format)
	}
	actual, err := loadContents(store)
	require.NoError(t, err)
	require.True(t, getFixtureContents().isEqual(actual))
}

func TestVersion1StoreGetsItsOwnerFromACommit(t *testing.T) {
	config := newSmallConfig(vfs.Default, true)
	config.tuning.mergeFanIn, config.tuning.minTierSize = 2, 10_000
	directory, engine, expected := copyFixture(t, "version1"), NewEngine(config), getFixtureContents()

	// A merge is due, and would assign the store to whoever opened it by mistake.
	misplaced, err := engine.Open(directory, otherOwners["shard"])
	require.NoError(t, err)
	require.NoError(t, misplaced.Close())
	store, err := engine.Open(directory, testOwner)
	require.NoError(t, err)
	commitCells(t, store, expected.state, nil)
	require.Equal(t, 1, countRuns(store))
	require.NoError(t, store.Close())

	_, err = engine.Open(directory, otherOwners["shard"])
	require.ErrorIs(t, err, ErrCorrupt)
	actual, err := readDirectory(engine, directory)
	require.NoError(t, err)
	require.True(t, expected.isEqual(actual))
}

// Segments of version 1 with equal numbers have equal salts.
func TestUpgradedStoreDetectsOtherVersion1Segment(t *testing.T) {
	directory, engine := copyFixture(t, "version1"), NewEngine(Config{IsSynchronous: true})
	store, err := engine.Open(directory, testOwner)
	require.NoError(t, err)
	commitCells(t, store, nil, nil)
	record := store.(*runStore).view.runs[0].segments[0].segmentRecord
	require.NoError(t, store.Close())

	path := filepath.Join(directory, getSegmentName(record.number))
	file, err := os.ReadFile(path)
	require.NoError(t, err)
	file = file[:len(file)-checksumSize]
	file[len(file)-1]++ // This changes the last key.
	require.NoError(t, os.WriteFile(path, appendChecksum(file, int(record.footerOffset), record.getChecksumSeed(record.footerOffset)), 0o600))
	_, err = engine.Open(directory, testOwner)
	require.ErrorIs(t, err, ErrCorrupt)
	require.ErrorContains(t, err, "footer of another file")
}
