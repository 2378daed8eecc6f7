package node

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/disk/durable"
)

type failingLinkFS struct {
	vfs.FS
	err error
}

func (f failingLinkFS) Link(string, string) error { return f.err }

func TestFileSystemWithoutHardLinksIsRefused(t *testing.T) {
	for linkErr, expected := range map[error]error{nil: nil, syscall.ENOSPC: nil, syscall.EPERM: errNoHardLinks, syscall.ENOTSUP: errNoHardLinks} {
		directory := t.TempDir()
		require.ErrorIs(t, checkHardLinks(failingLinkFS{vfs.Default, linkErr}, directory), expected)
		names, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Empty(t, names)
	}
}

func TestDeletedFileOfOpenDirectoryIsFatal(t *testing.T) {
	for _, name := range []string{"", lockFile, identityFile, "store/log", "store/stores"} {
		var fatalErr error
		path := filepath.Join(t.TempDir(), "data")
		opened, err := OpenDirectory(path, func(err error) { fatalErr = err })
		require.NoError(t, err)
		lock, err := lockDirectory(opened.FS, path)
		require.NoError(t, err)
		require.NoError(t, saveIdentity(opened.FS, path, identity{}))
		require.NoError(t, durable.CreateDirectory(opened.FS, filepath.Join(path, "store/log")))
		require.NoError(t, durable.CreateDirectory(opened.FS, filepath.Join(path, "store/stores")))
		opened.checkFiles()
		require.NoError(t, fatalErr)

		require.NoError(t, os.RemoveAll(filepath.Join(path, name)))
		opened.checkFiles()
		require.ErrorContains(t, fatalErr, filepath.Join(path, name)+" was deleted")
		require.NoError(t, lock.Close())
		require.NoError(t, opened.FS.Close())
	}
}
