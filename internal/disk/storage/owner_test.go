package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// otherOwners differ from testOwner in one field each.
var otherOwners = map[string]Owner{
	"node":    {testOwner.Node + 1, testOwner.Shard, testOwner.Replica},
	"shard":   {testOwner.Node, testOwner.Shard + 1, testOwner.Replica},
	"replica": {testOwner.Node, testOwner.Shard, testOwner.Replica + 1},
}

func TestStoreOpensOnlyForItsOwner(t *testing.T) {
	runOnEngines(t, func(t *testing.T, newEngine engineFactory) {
		engine, rows := newEngine(vfs.NewMem()), generateRows(100, 1)
		source, err := engine.Open("/source", otherOwners["shard"])
		require.NoError(t, err)
		commitCells(t, source, []byte("state"), rows)
		require.NoError(t, source.Clone("/cloned", testOwner, allPositions, []byte("state")))
		require.NoError(t, importStream(engine, "/imported", exportStore(t, source), 1000))
		require.NoError(t, source.Close())
		_, err = readDirectory(engine, "/empty")
		require.NoError(t, err)
		committed, _ := createTestStore(t, engine, 5, 20)

		copied := contents{[]byte("state"), rows}
		for directory, expected := range map[string]contents{"/empty": {}, "/store": committed, "/cloned": copied, "/imported": copied} {
			for _, other := range otherOwners {
				_, err := engine.Open(directory, other)
				require.ErrorIs(t, err, ErrCorrupt)
				for _, text := range []string{directory, testOwner.String(), other.String()} {
					require.ErrorContains(t, err, text)
				}
			}
			actual, err := readDirectory(engine, directory)
			require.NoError(t, err)
			require.True(t, expected.isEqual(actual), directory)
		}
		require.NoError(t, engine.Close())
	})
}
