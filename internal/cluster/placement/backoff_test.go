package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/network/health"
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

func TestOverloadedVotersShareLeadershipsWithNodesInBackoff(t *testing.T) {
	recovered, degraded := Node{IsInBackoff: true}, Node{IsInBackoff: true, IsDegraded: true}
	silent := Node{IsInBackoff: true, IsDegraded: true, IsSilent: true}
	for name, test := range map[string]struct {
		// The first node leads every shard at first.
		nodes           [3]Node
		cpuPercent      health.CPUPercent
		expectedLeading [3]bool
	}{
		"low load":                 {[3]Node{{}, recovered, recovered}, 20, [3]bool{true, false, false}},
		"two recovered":            {[3]Node{{}, recovered, recovered}, 26, [3]bool{true, true, true}},
		"degraded leader":          {[3]Node{degraded, recovered, recovered}, 26, [3]bool{true, true, true}},
		"one degraded follower":    {[3]Node{{}, recovered, degraded}, 26, [3]bool{true, true, false}},
		"two degraded followers":   {[3]Node{{}, degraded, degraded}, 26, [3]bool{true, true, true}},
		"one of them is silent":    {[3]Node{{}, degraded, silent}, 26, [3]bool{true, true, false}},
		"two fit voters suffice":   {[3]Node{{}, {}, recovered}, 50, [3]bool{true, true, false}},
		"two fit voters saturated": {[3]Node{{}, {}, recovered}, 70, [3]bool{true, true, true}},
	} {
		cluster := newCluster(3, 3)
		for i, state := range test.nodes {
			node := &cluster.Nodes[i]
			node.IsInBackoff, node.IsDegraded, node.IsSilent = state.IsInBackoff, state.IsDegraded, state.IsSilent
			node.CPUPercent = test.cpuPercent
		}
		for i := range cluster.Shards {
			cluster.Shards[i].Leader = cluster.Nodes[0].Address
		}
		require.True(t, cluster.converge(testMaxRounds), name)
		for i, count := range countByNode(cluster, isLeader) {
			require.Equal(t, test.expectedLeading[i], count > 0, "%s: node %d leads %d shards", name, i, count)
		}
	}
}
