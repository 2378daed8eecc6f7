package meta

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/placement"
)

func TestVoterCountsOnlyWhileItStoresEntries(t *testing.T) {
	for name, test := range map[string]struct {
		node          placement.Node
		lagging       []keyspace.ReplicaID
		expectedCount int
	}{
		"ready and lagging":     {placement.Node{Health: placement.Stable}, []keyspace.ReplicaID{1}, 1},
		"unready and caught up": {placement.Node{Health: placement.Live}, nil, 1},
		"unready and lagging":   {placement.Node{Health: placement.Live}, []keyspace.ReplicaID{1}, 0},
		"stalled disk":          {placement.Node{Health: placement.Live, HasDiskFault: true}, nil, 0},
		"down":                  {placement.Node{Health: placement.Down}, nil, 0},
	} {
		test.node.ID, test.node.Address = 7, "a"
		shard := placement.Shard{Lagging: test.lagging}
		shard.Replicas = []keyspace.Replica{{ID: 1, NodeID: 7, Address: "a"}}
		require.Equal(t, test.expectedCount, countWorkingVoters(&shard, placement.IndexNodes([]placement.Node{test.node})), name)
	}
}
