package storage

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/disk/durable"
)

// createTestStore commits checkpoints to a closed store in /store.
func createTestStore(t testing.TB, engine Engine, checkpointCount, cellCount int) (expected contents, stream []byte) {
	store, err := engine.Open("/store", testOwner)
	require.NoError(t, err)
	random := rand.New(rand.NewPCG(3, 4))
	for range checkpointCount {
		cells := generateCells(random, cellCount)
		expected = expected.applyCheckpoint([]byte("state"), cells)
		commitCells(t, store, expected.state, cells)
	}
	stream = exportStore(t, store)
	require.NoError(t, store.Close())
	return expected, stream
}

// readDamagedStore requires every answer to be right, and returns the first error.
func readDamagedStore(t *testing.T, engine Engine, expected contents) error {
	store, err := engine.Open("/store", testOwner)
	if err != nil {
		return err
	}
	defer func() { require.NoError(t, store.Close()) }()
	state, view, err := store.Load()
	if err != nil {
		return err
	}
	defer view.Release()
	require.Equal(t, expected.state, state)
	var keys [][]byte
	for _, cell := range expected.cells {
		keys = append(keys, cell.Key)
	}
	var found []Cell
	lookupErr := view.Lookup(slices.CompactFunc(keys, bytes.Equal), func(_ int, cell Cell) bool {
		found = append(found, cloneCell(cell))
		return true
	})
	if lookupErr == nil {
		requireCells(t, expected.cells, sortCells(found))
	} else {
		requireCells(t, expected.cells[:len(found)], sortCells(found))
	}
	actual, scanErr := loadContents(store)
	requireCells(t, expected.cells[:len(actual.cells)], actual.cells)
	if scanErr == nil {
		require.Len(t, actual.cells, len(expected.cells))
	}
	return errors.Join(lookupErr, scanErr)
}

func TestDamageToAnyFileIsDetected(t *testing.T) {
	runOnEngines(t, func(t *testing.T, newEngine engineFactory) {
		disk := vfs.NewCrashableMem()
		engine := newEngine(disk)
		expected, _ := createTestStore(t, engine, 2, 80)
		require.NoError(t, engine.Close())
		names, err := listDirectory(disk, "/store")
		require.NoError(t, err)
		require.NotEmpty(t, names)
		random := rand.New(rand.NewPCG(5, 6))
		for _, name := range names {
			path := "/store/" + name
			original, err := durable.ReadFile(disk, path)
			require.NoError(t, err)
			for trial := range 150 {
				damagedDisk, damaged := disk.CrashClone(vfs.CrashCloneCfg{}), bytes.Clone(original)
				offset := random.IntN(len(damaged))
				switch trial % 10 {
				case 0:
					damaged = damaged[:offset]
				case 1:
					damaged[len(damaged)-1-offset%30] ^= 1 << random.IntN(8)
				default:
					damaged[offset] ^= 1 << random.IntN(8)
				}
				require.NoError(t, durable.ReplaceFile(damagedDisk, path, damaged))
				if trial == 0 {
					require.NoError(t, damagedDisk.Remove(path))
				}
				engine := newEngine(damagedDisk)
				require.ErrorIs(t, readDamagedStore(t, engine, expected), ErrCorrupt, "%s, trial %d, offset %d", name, trial, offset)
				require.NoError(t, engine.Close())
			}
		}
	})
}

func TestDamagedStreamReplacesNothing(t *testing.T) {
	runOnEngines(t, func(t *testing.T, newEngine engineFactory) {
		disk := vfs.NewMem()
		engine := newEngine(disk)
		expected, stream := createTestStore(t, engine, 2, 600)
		require.Greater(t, len(stream), targetFrameSize)
		random := rand.New(rand.NewPCG(7, 8))
		damagedStreams := [][]byte{nil, stream[:len(stream)-frameHeaderSize-1], append(bytes.Clone(stream), 0)}
		for range 30 {
			flipped := bytes.Clone(stream)
			flipped[random.IntN(len(stream))] ^= 1 << random.IntN(8)
			damagedStreams = append(damagedStreams, flipped, stream[:random.IntN(len(stream))])
		}
		for _, damaged := range damagedStreams {
			require.ErrorIs(t, importStream(engine, "/store", damaged, 4096), ErrCorrupt)
		}
		actual, err := readDirectory(engine, "/store")
		require.NoError(t, err)
		require.True(t, expected.isEqual(actual))
		require.NoError(t, engine.Close())
		names, err := listDirectory(disk, "/")
		require.NoError(t, err)
		require.Equal(t, []string{"store"}, names)
	})
}

func TestMergeThatFindsCorruptionFailsTheStore(t *testing.T) {
	disk := vfs.NewMem()
	engine := NewEngine(newSmallConfig(disk, true))
	createTestStore(t, engine, 2, 50)
	path := "/store/" + getSegmentName(1)
	damaged, err := durable.ReadFile(disk, path)
	require.NoError(t, err)
	damaged[10]++
	require.NoError(t, durable.ReplaceFile(disk, path, damaged))

	store, err := engine.Open("/store", testOwner)
	require.NoError(t, err)
	random := rand.New(rand.NewPCG(1, 1))
	for attempt := 0; attempt < 20 && err == nil; attempt++ {
		var view View
		if view, err = store.Commit(newCheckpoint(nil, generateCells(random, 50))); err == nil {
			view.Release()
		}
	}
	require.ErrorIs(t, err, ErrCorrupt)
	require.ErrorContains(t, err, path)
	require.NoError(t, store.Close())
}

func TestNewerFormatIsRefused(t *testing.T) {
	encoded := encodeManifest(manifest{owner: &testOwner})
	encoded[len(manifestMagic)]++
	_, err := decodeManifest(appendChecksum(encoded[:len(encoded)-checksumSize], 0, 0))
	require.ErrorContains(t, err, "format version 4")
	require.NotErrorIs(t, err, ErrCorrupt, "a corrupt store would be deleted and rebuilt")
}
