package router

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/kv"
)

func TestRequestTableFindsExactlyTheOpenRequestsAndReusesItsBlocks(t *testing.T) {
	const maxOpenCount = 50
	var table requestTable
	var cursors [3]slotCursor
	var open []kv.RequestID
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		added := table.add(&cursors[random.IntN(len(cursors))])
		added.handler, open = new(commitList), append(open, added.id)
		if len(open) > maxOpenCount {
			index := random.IntN(len(open))
			table.remove(table.find(open[index]))
			require.Nil(t, table.find(open[index]))
			open = slices.Delete(open, index, index+1)
		}
		var visited []kv.RequestID
		for each := range table.visitOpen {
			visited = append(visited, each.id)
		}
		slices.Sort(visited)
		require.Equal(t, slices.Sorted(slices.Values(open)), visited)
	}
	require.LessOrEqual(t, len(table.blocks), maxOpenCount+1+2*len(cursors))
}
