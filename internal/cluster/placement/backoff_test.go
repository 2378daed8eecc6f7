package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

func TestOtherVotersShareTheLeadershipsOfANodeInBackoff(t *testing.T) {
	cluster := newCluster(3, 3)
	isLeader := func(shard Shard, r keyspace.Replica) bool { return shard.Leader == r.Address }
	cluster.Nodes[0].IsInBackoff = true
	for i := range cluster.Shards {
		cluster.Shards[i].Leader = cluster.Nodes[1].Address
	}
	require.True(t, cluster.converge(testMaxRounds))
	counts := countByNode(cluster, isLeader)
	require.Zero(t, counts[0])
	require.InDelta(t, counts[1], counts[2], leaderCountThreshold)
	cluster.Nodes[0].IsInBackoff = false
	require.True(t, cluster.converge(testMaxRounds))
	require.Positive(t, countByNode(cluster, isLeader)[0])
}
