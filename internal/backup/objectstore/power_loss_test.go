package objectstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestPutIsDurableInADirectoryThatAnotherProcessHasNotSynced(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	store := NewDirectory(fileSystem, "/backup")
	require.NoError(t, store.Put(t.Context(), "header", []byte("header")))
	require.NoError(t, fileSystem.MkdirAll("/backup/changes", 0o700))
	require.NoError(t, store.Put(t.Context(), "changes/1", []byte("manifest")))
	_, err := NewDirectory(fileSystem.CrashClone(vfs.CrashCloneCfg{}), "/backup").Get(t.Context(), "changes/1")
	require.NoError(t, err)
}

func TestListedObjectIsDurableBeforeAnOlderOneIsDeleted(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	require.NoError(t, NewDirectory(fileSystem, "/backup").Put(t.Context(), "bases/1", []byte("older")))
	file, err := fileSystem.Create("/backup/bases/2", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	require.NoError(t, file.Close())
	var crashed vfs.FS
	observed := errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRemove {
			crashed = fileSystem.CrashClone(vfs.CrashCloneCfg{})
		}
		return nil
	}))
	require.NoError(t, NewDirectory(observed, "/backup").Delete(t.Context(), []string{"bases/1"}))
	_, err = crashed.Stat("/backup/bases/2")
	require.NoError(t, err)
}
