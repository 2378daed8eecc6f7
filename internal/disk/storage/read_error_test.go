package storage

import (
	"errors"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

var fileReads = []errorfs.OpKind{errorfs.OpOpen, errorfs.OpFileRead, errorfs.OpFileReadAt, errorfs.OpStat, errorfs.OpList}

// readEverything opens /store and reads it in every way, up to the first error.
func readEverything(engine Engine, expected contents) (err error) {
	store, err := engine.Open("/store", testOwner)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	_, view, err := store.Load()
	if err != nil {
		return err
	}
	defer view.Release()
	if _, err := scanCells(view, nil, []byte{255}); err != nil {
		return err
	}
	export, err := store.Export()
	if err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, export)
	if err = errors.Join(err, export.Close()); err != nil {
		return err
	}
	return view.Lookup([][]byte{expected.cells[0].Key, expected.cells[len(expected.cells)-1].Key}, func(int, Cell) bool { return true })
}

func TestEveryFailedReadHasItsClassAndNamesTheFile(t *testing.T) {
	runOnEngines(t, func(t *testing.T, newEngine engineFactory) {
		disk := vfs.NewMem()
		engine := newEngine(disk)
		expected, _ := createTestStore(t, engine, 2, 40)
		require.NoError(t, engine.Close())
		for cause, isUnreadable := range map[syscall.Errno]bool{
			syscall.EIO: true, syscall.EBADMSG: true, syscall.EACCES: true,
			syscall.EMFILE: false, syscall.ENFILE: false, syscall.ENOMEM: false, syscall.ENOSPC: false,
		} {
			for ordinal := int64(1); ; ordinal++ {
				var readCount atomic.Int64
				var failedPath string
				engine := newEngine(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if slices.Contains(fileReads, operation.Kind) && strings.HasPrefix(operation.Path, "/store") && readCount.Add(1) == ordinal {
						failedPath = operation.Path
						return cause
					}
					return nil
				})))
				err := errors.Join(readEverything(engine, expected), engine.Close())
				if readCount.Load() < ordinal {
					require.NoError(t, err)
					require.Greater(t, ordinal, int64(4))
					break
				}
				require.ErrorIs(t, err, cause, "read %d", ordinal)
				require.ErrorContains(t, err, failedPath)
				require.NotErrorIs(t, err, ErrCorrupt)
				require.Equal(t, isUnreadable, errors.Is(err, ErrUnreadable), "read %d: %v", ordinal, err)
			}
		}
	})
}

func TestCloneClassifiesFailedLink(t *testing.T) {
	for cause, expected := range map[syscall.Errno]error{syscall.EIO: ErrUnreadable, syscall.ENOENT: ErrCorrupt, syscall.EPERM: nil, syscall.ENOSPC: nil} {
		disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpLink {
				return cause
			}
			return nil
		}))
		store := openTestStore(t, newSynchronousEngine(disk), "/store")
		commitCells(t, store, nil, generateRows(10, 1))
		err := store.Clone("/child", testOwner, allPositions, nil)
		require.Error(t, err)
		for _, class := range []error{ErrUnreadable, ErrCorrupt} {
			require.Equal(t, errors.Is(class, expected), errors.Is(err, class), "%v", err)
		}
		if expected != nil {
			require.ErrorContains(t, err, "/store/"+getSegmentName(1))
		}
	}
}

func TestMergeThatCannotReadFailsTheStoreUntilItIsReopened(t *testing.T) {
	for _, isSynchronous := range []bool{false, true} {
		path := "/store/" + getSegmentName(1)
		var isUnreadable atomic.Bool
		var failedReadCount atomic.Int64
		engine := NewEngine(newSmallConfig(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && operation.Path == path && isUnreadable.Load() {
				failedReadCount.Add(1)
				return syscall.EIO
			}
			return nil
		})), isSynchronous))
		store, err := engine.Open("/store", testOwner)
		require.NoError(t, err)
		var expected contents
		for version := range uint64(3) {
			commitCells(t, store, nil, generateRows(20, version))
			expected = expected.applyCheckpoint(nil, generateRows(20, version))
			isUnreadable.Store(true)
		}
		waitUntil(t, func() bool { return store.(*runStore).waitForMergeBacklog() != nil })

		_, err = store.Commit(newCheckpoint(nil, generateRows(20, 3)))
		require.ErrorIs(t, err, ErrUnreadable)
		require.NotErrorIs(t, err, ErrCorrupt)
		require.ErrorContains(t, err, path)
		require.NoError(t, store.Close())
		require.EqualValues(t, 1, failedReadCount.Load())
		isUnreadable.Store(false)
		requireRecovery(t, engine, expected)
	}
}

func TestDestroyDeletesUnreadableFiles(t *testing.T) {
	disk := vfs.NewMem()
	createTestStore(t, newSynchronousEngine(disk), 2, 20)
	engine := newSynchronousEngine(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpOpen {
			return syscall.EIO
		}
		return nil
	})))
	require.NoError(t, engine.Retire("/store"))
	require.NoError(t, engine.DestroyRetired("/store"))
	requireNames(t, disk, "/")
}
