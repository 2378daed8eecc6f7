package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

func countLeadingNodes(leaderCounts []int) int {
	return len(slices.DeleteFunc(slices.Clone(leaderCounts), func(count int) bool { return count == 0 }))
}

func TestLargeLayoutLeadsOnAThirdOfItsNodesInEveryZone(t *testing.T) {
	for _, zoneCount := range []int{1, 3} {
		cluster := newCluster(90, zoneCount)
		counts := countByNode(cluster, isLeader)
		require.Equal(t, 30, countLeadingNodes(counts))
		require.Zero(t, counts[0], "the oracle's node")
		countsByZone := map[string]int{}
		for i, node := range newPlanner(*cluster).nodes {
			require.LessOrEqual(t, len(node.peers), ReplicationFactor)
			countsByZone[node.Zone] += counts[i]
		}
		require.Len(t, countsByZone, zoneCount)
		for zone, count := range countsByZone {
			require.Greater(t, count, len(cluster.Shards)/zoneCount/2, zone)
		}
	}
}

// A node with one more shard of a large table than the mean would fill its disk first.
func TestLargeLayoutGivesEachNodeAnEqualShareOfEachBusyTable(t *testing.T) {
	for _, nodeCount := range []int{minGatheringNodeCount, 90, 102, 108} {
		cluster := newCluster(nodeCount, 1)
		for _, spec := range cluster.Tables {
			if spec.ShardsPerNode < 1 {
				continue
			}
			for _, node := range newPlanner(*cluster).nodes {
				keys := spec.Table.Range()
				expected := float64(keys.End-keys.Start) * ReplicationFactor / float64(nodeCount)
				require.InEpsilon(t, expected, node.replicas.widths[spec.Table], 0.01, "%d nodes", nodeCount)
			}
		}
	}
}

func TestGatheredLeadersStayWhereADegradedNodeHasSentThem(t *testing.T) {
	cluster := newCluster(90, 3)
	degradedIndex := slices.Index(countByNode(cluster, isLeader)[3:], 4) + 3
	degraded, movedCount := &cluster.Nodes[degradedIndex], 0
	for i := range cluster.Shards {
		if shard := &cluster.Shards[i]; shard.Leader == degraded.Address {
			movedCount++
			others := slices.DeleteFunc(keyspace.ListAddresses(shard.Replicas), func(a keyspace.Address) bool { return a == degraded.Address })
			slices.Sort(others)
			shard.Leader = others[movedCount%2]
		}
	}
	require.Equal(t, 31, countLeadingNodes(countByNode(cluster, isLeader)))
	degraded.IsInBackoff = true
	require.True(t, cluster.converge(testMaxRounds))
	require.Equal(t, 30, countLeadingNodes(countByNode(cluster, isLeader)))
	require.Zero(t, countByNode(cluster, isLeader)[degradedIndex])
	degraded.IsInBackoff = false
	require.Empty(t, Plan(*cluster))
}

func TestGatheringEndsWithinItsLimitAfterGrowth(t *testing.T) {
	cluster := newCluster(minGatheringNodeCount-6, 3)
	addNodes(cluster, 20, 3)
	require.True(t, cluster.converge(testMaxRounds))
	requireHealthy(t, cluster)
	counts := countByNode(cluster, isLeader)
	require.LessOrEqual(t, slices.Max(counts), ReplicationFactor*len(cluster.Shards)/len(cluster.Nodes)+1)
	require.Less(t, countLeadingNodes(counts), len(cluster.Nodes)*2/3)
}
