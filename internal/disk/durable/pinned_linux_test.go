package durable_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/disk/durable"
)

// pinTestDirectory pins "data" and "data/log" in a new working directory.
func pinTestDirectory(t *testing.T) *durable.PinnedFS {
	t.Chdir(t.TempDir())
	pinned, err := durable.PinDirectory("./data/", []string{"data/log"}, func(error) {})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, pinned.Close()) })
	require.NoError(t, durable.CreateDirectory(pinned, "data/log"))
	require.NoError(t, pinned.CheckAttached())
	return pinned
}

func TestReplacementOfPinnedDirectoryIsNotChanged(t *testing.T) {
	for _, replaced := range []string{"data", "data/log"} {
		pinned := pinTestDirectory(t)
		require.NoError(t, os.Rename(replaced, "moved"))
		require.NoError(t, os.MkdirAll("data/log", 0o700))
		require.NoError(t, os.WriteFile("data/log/file", []byte("foreign"), 0o600))

		require.NoError(t, durable.ReplaceFile(pinned, "data/log/file", []byte("own")))
		require.NoError(t, pinned.Link("data/log/file", "data/log/link"))
		require.NoError(t, pinned.MkdirAll("data/log/directory", 0o700))
		require.NoError(t, pinned.Remove("data/log/file"))
		require.NoError(t, pinned.RemoveAll("data/log/file"))
		_, err := pinned.Open("data/log/file")
		require.EqualError(t, err, "open data/log/file: no such file or directory")

		names, err := vfs.Default.List("data/log")
		require.NoError(t, err)
		require.Equal(t, []string{"file"}, names)
		contents, err := os.ReadFile("data/log/file")
		require.NoError(t, err)
		require.Equal(t, "foreign", string(contents))
		require.ErrorIs(t, pinned.CheckAttached(), durable.ErrDetached)
	}
}

func TestDeletedPinnedDirectoryIsNotCreatedAgain(t *testing.T) {
	pinned := pinTestDirectory(t)
	require.NoError(t, os.RemoveAll("data"))
	require.Error(t, pinned.MkdirAll("data/stores/1-1", 0o700))
	require.NoDirExists(t, "data")
	require.ErrorIs(t, pinned.CheckAttached(), durable.ErrDetached)
}

func TestSyncOfUnlinkedFileFails(t *testing.T) {
	pinned := pinTestDirectory(t)
	file, err := pinned.OpenReadWrite("data/log/file", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, file.SyncData())
	require.NoError(t, os.Remove("data/log/file"))
	require.ErrorIs(t, file.SyncData(), durable.ErrDetached)
	require.ErrorIs(t, pinned.CheckAttached(), durable.ErrDetached)
	require.NoError(t, file.Close())
	require.NoError(t, pinned.CheckAttached())
}

// The directories of /proc have no fsync.
func TestDirectoryIsCreatedBelowAncestorWithoutSync(t *testing.T) {
	require.NoError(t, durable.CreateDirectory(vfs.Default, filepath.Join("/proc/self/root", t.TempDir(), "data")))
	require.Error(t, durable.CreateDirectory(vfs.Default, "/proc/self"))
}

// os.Root refuses such a link, so PinnedFS cannot be built on it (journal/library-review.md).
func TestSymbolicLinkToAnotherVolumeIsFollowed(t *testing.T) {
	volume := t.TempDir()
	t.Chdir(t.TempDir())
	pinned, err := durable.PinDirectory("data", []string{"data/store/log"}, func(error) {})
	require.NoError(t, err)
	defer pinned.Close()
	require.NoError(t, os.Symlink(volume, "data/store"))
	require.NoError(t, durable.CreateDirectory(pinned, "data/store/log"))
	require.NoError(t, durable.ReplaceFile(pinned, "data/store/log/file", []byte("own")))
	require.FileExists(t, filepath.Join(volume, "log", "file"))
	require.NoError(t, pinned.CheckAttached())
}
