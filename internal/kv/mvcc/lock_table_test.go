package mvcc

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

func TestLockTableAgreesWithAMap(t *testing.T) {
	type lockID struct {
		row     *Row
		startTS keyspace.Timestamp
	}
	random, rows := rand.New(rand.NewPCG(1, 2)), []*Row{{hash: 1}, {hash: 1}, {hash: 2}}
	var table lockTable
	expected := map[lockID]*Lock{}
	for range 20_000 {
		id := lockID{rows[random.IntN(len(rows))], keyspace.Timestamp(random.IntN(500))}
		if len(expected) > 0 {
			require.Same(t, expected[id], table.find(id.row, id.startTS))
		}
		if lock := expected[id]; lock != nil {
			table.remove(lock)
			delete(expected, id)
			continue
		}
		added := &Lock{row: id.row}
		added.StartTS, expected[id] = id.startTS, added
		table.add(added)
	}
	require.Equal(t, len(expected), table.count)
}
