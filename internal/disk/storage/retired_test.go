package storage

import (
	"bytes"
	"log/slog"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func requireNames(t *testing.T, disk vfs.FS, directory string, expected ...string) {
	t.Helper()
	actual, err := disk.List(directory)
	require.NoError(t, err)
	require.ElementsMatch(t, expected, actual)
}

func requireRetired(t *testing.T, engine Engine, expected ...string) {
	t.Helper()
	actual, err := engine.ListRetired("/")
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func retireRows(t *testing.T, engine Engine, directory string, rowCount int) {
	store, err := engine.Open(directory, testOwner)
	require.NoError(t, err)
	commitCells(t, store, nil, generateRows(rowCount, 1))
	require.NoError(t, store.Close())
	require.NoError(t, engine.Retire(directory))
}

func TestRetiredStoreRemainsUntilItIsDestroyed(t *testing.T) {
	runOnEngines(t, func(t *testing.T, newEngine engineFactory) {
		disk := vfs.NewCrashableMem()
		engine := newEngine(disk)
		retireRows(t, engine, "/1-1", 100)
		retireRows(t, engine, "/1-1", 5)
		retireRows(t, engine, "/1-12", 5)
		require.NoError(t, engine.Retire("/absent"))
		require.NoError(t, engine.Close())

		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		engine = newEngine(disk)
		require.NoError(t, engine.Destroy("/1-1"))
		requireRetired(t, engine, "/1-1", "/1-12")
		for directory, rowCount := range map[string]int{"/1-1": 0, "/1-1.retired-1": 100, "/1-1.retired-2": 5} {
			actual, err := readDirectory(engine, directory)
			require.NoError(t, err)
			requireCells(t, generateRows(rowCount, 1), actual.cells)
		}

		require.NoError(t, engine.DestroyRetired("/1-1"))
		require.NoError(t, engine.DestroyRetired("/absent"))
		require.NoError(t, engine.Close())
		requireNames(t, disk, "/", "1-1", "1-12.retired-1")
		requireRetired(t, newEngine(disk.CrashClone(vfs.CrashCloneCfg{})), "/1-12")
	})
}

func TestWriteToFullDiskDeletesOnlyTheRetiredStoresThatItNeeds(t *testing.T) {
	expected := contents{[]byte("state"), generateRows(500, 1)}
	stream := encodeMemoryStore(expected.state, expected.cells)
	for name, write := range map[string]func(engine Engine, source Store) error{
		"checkpoint": func(engine Engine, _ Store) error {
			store, err := engine.Open("/store", testOwner)
			require.NoError(t, err)
			commitCells(t, store, expected.state, expected.cells)
			return store.Close()
		},
		"import": func(engine Engine, _ Store) error { return importStream(engine, "/store", stream, 1000) },
		"clone": func(_ Engine, source Store) error {
			return source.Clone("/store", testOwner, allPositions, expected.state)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOnEngines(t, func(t *testing.T, newEngine engineFactory) {
				// With 1,000 free bytes, the write that fails is a segment's and not the manifest's.
				for _, freeBytes := range []int64{0, 1000} {
					disk := newLimitedDisk()
					engine := newEngine(disk)
					source := openTestStore(t, engine, "/source")
					commitCells(t, source, nil, expected.cells)
					retireRows(t, engine, "/first", 2000)
					retireRows(t, engine, "/second", 2000)
					require.NoError(t, engine.Close())
					disk.setFreeBytes(freeBytes)

					require.NoError(t, write(engine, source))
					requireRetired(t, engine, "/second")
					requireRecovery(t, engine, expected)
				}
			})
		})
	}
}

func TestFullDiskFailsTheWriteAfterTheLastRetiredStore(t *testing.T) {
	var log bytes.Buffer
	disk := newLimitedDisk()
	config := newSmallConfig(disk, true)
	config.Logger = slog.New(slog.NewTextHandler(&log, nil))
	engine := NewEngine(config)
	store := openTestStore(t, engine, "/store")
	retireRows(t, engine, "/small", 10)
	disk.setFreeBytes(0)

	_, err := store.Commit(newCheckpoint(nil, generateRows(2000, 1)))
	require.ErrorIs(t, err, syscall.ENOSPC)
	requireRetired(t, engine)
	require.Regexp(t, `level=WARN .*retired_store=/small\.retired-1`, log.String())
}

func TestFullDiskFreesObsoleteFilesBeforeRetiredStores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine := NewEngine(newSmallConfig(vfs.NewMem(), false)).(*runEngine)
		retireRows(t, engine, "/retired", 10)
		createTestStore(t, engine, 2, 20)
		require.NoError(t, engine.Destroy("/store"))
		synctest.Wait()
		require.NotEmpty(t, engine.reclaimer.queue, "the reclaimer pauses after its first file")

		require.NoError(t, engine.retryWhileFull("/store", func() error {
			if len(engine.reclaimer.queue) > 0 {
				return syscall.ENOSPC
			}
			return nil
		}))
		requireRetired(t, engine, "/retired")
		require.NoError(t, engine.Close())
	})
}

// A file system that allocates late reports a full disk at the sync, which cannot be repeated.
func TestFullDiskAtSyncFreesSpaceForTheNextCheckpoint(t *testing.T) {
	disk, isFull := vfs.NewMem(), false
	engine := newSynchronousEngine(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isFull = isFull && operation.Kind != errorfs.OpRemoveAll
		if isFull && operation.Kind == errorfs.OpFileSyncData {
			return syscall.ENOSPC
		}
		return nil
	})))
	store := openTestStore(t, engine, "/store")
	retireRows(t, engine, "/retired", 10)
	isFull = true
	_, err := store.Commit(newCheckpoint(nil, generateRows(10, 1)))
	require.ErrorIs(t, err, syscall.ENOSPC)
	requireRetired(t, engine)
	commitCells(t, store, nil, generateRows(10, 1))
}
