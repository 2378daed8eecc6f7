package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestStoreWithoutItsCellsIsCorruptAndNotEmpty(t *testing.T) {
	directory, engine := copyFixture(t, "version2"), NewEngine(Config{IsSynchronous: true})
	require.NoError(t, engine.DeleteCells(directory))
	names, err := vfs.Default.List(directory)
	require.NoError(t, err)
	require.Equal(t, []string{manifestName}, names)
	_, err = engine.Open(directory, testOwner)
	require.ErrorIs(t, err, ErrCorrupt)
}
