package storage

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// testdata/version1 holds a store and its export stream as format version 1
// wrote them. They must stay readable, so never regenerate them.
func TestReadsFormatVersion1(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "store")
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/version1/store")))
	expected := contents{[]byte("state"), sortCells(append(generateRows(30, 7), generateRows(10, firstLargeVersion+1)...))}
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

	stream, err := os.ReadFile("testdata/version1/export")
	require.NoError(t, err)
	state, cells, err := decodeMemoryStore(stream)
	require.NoError(t, err)
	require.True(t, expected.isEqual(contents{state, cells}))
}
