package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
)

// setZoneDistant degrades the nodes of zone, which then lead nothing.
func setZoneDistant(cluster *Cluster, zone string) {
	for i := range cluster.Nodes {
		if node := &cluster.Nodes[i]; node.Zone == zone {
			node.IsInBackoff, node.IsDegraded = true, true
		}
	}
	for i := range cluster.Shards {
		shard := &cluster.Shards[i]
		index := slices.IndexFunc(shard.Replicas, func(r keyspace.Replica) bool { return !cluster.Nodes[r.NodeID-1].IsInBackoff })
		shard.Leader = shard.Replicas[index].Address
	}
}

func TestDistantZoneGetsItsReplicasBack(t *testing.T) {
	cluster := newCluster(6, 3)
	setHealth(cluster, 2, Dead)
	setHealth(cluster, 5, Dead)
	require.True(t, cluster.converge(testMaxRounds))
	require.Zero(t, countByNode(cluster, isAnyMember)[2])

	setHealth(cluster, 2, Stable)
	setHealth(cluster, 5, Stable)
	setZoneDistant(cluster, "zone-2")
	require.True(t, cluster.converge(testMaxRounds))
	requireHealthy(t, cluster)
	require.Empty(t, ListBalanceWaits(*cluster))
}

func TestAddedNodesGetReplicasBesideADistantZone(t *testing.T) {
	cluster := newCluster(3, 3)
	addNodes(cluster, 3, 3)
	setZoneDistant(cluster, "zone-2")
	require.True(t, cluster.converge(testMaxRounds))
	requireHealthy(t, cluster)
	require.Len(t, cluster.Shards, 1+4*6+1, "each of the four busy tables has split from three shards to six")
	require.LessOrEqual(t, getSpread(countByNode(cluster, isAnyMember)), replicaCountThreshold)
}

func TestSlowNodeTakesNoReplicaOfAFastNodeForLoad(t *testing.T) {
	for zoneCount := 1; zoneCount <= 3; zoneCount++ {
		cluster := newCluster(6, zoneCount)
		addNodes(cluster, 1, zoneCount)
		cluster.Nodes[6].IsInBackoff = true
		require.True(t, cluster.converge(testMaxRounds))
		require.Zero(t, countByNode(cluster, isAnyMember)[6], "%d zones", zoneCount)
	}
}

func TestSplitNeedsOnlyACaughtUpQuorum(t *testing.T) {
	cluster := newCluster(3, 3)
	shard := &cluster.Shards[1]
	shard.SizeBytes, shard.Lagging = cluster.SplitSizeBytes+1, []keyspace.ReplicaID{2}
	require.Len(t, listDataSteps(cluster, reconfig.Split), 1)
	shard.Lagging = []keyspace.ReplicaID{2, 3}
	require.Empty(t, listDataSteps(cluster, reconfig.Split))
}

func TestReplicasLeaveAFaultyDiskBeforeTheySplitAndKeepTheirZones(t *testing.T) {
	cluster := newCluster(3, 3)
	moveLeadersOff(cluster, cluster.Nodes[2].Address)
	cluster.Nodes[2].Health, cluster.Nodes[2].HasDiskFault = Live, true
	addNodes(cluster, 2, 3)
	require.True(t, cluster.converge(testMaxRounds))
	require.Equal(t, []int{13, 13, 13, 0, 0}, countByNode(cluster, isAnyMember), "without another node in the faulty disk's zone")

	addNodes(cluster, 1, 3)
	require.True(t, cluster.converge(testMaxRounds))
	requireHealthy(t, cluster)
	require.NotContains(t, countByNode(cluster, isAnyMember)[3:], 0)
}

func TestDegradedNodeDelaysBalanceUnlessItsZoneIsDistant(t *testing.T) {
	for name, test := range map[string]struct {
		nodeCount       int
		degradedIndexes []int
		isBalanced      bool
	}{
		"whole zone":          {6, []int{2, 5}, true},
		"part of a zone":      {9, []int{2, 5}, false},
		"only node of a zone": {3, []int{2}, false},
		"every zone":          {6, []int{0, 1, 2, 3, 4, 5}, false},
	} {
		cluster := newCluster(test.nodeCount, 3)
		for _, index := range test.degradedIndexes {
			cluster.Nodes[index].IsInBackoff, cluster.Nodes[index].IsDegraded = true, true
		}
		require.True(t, cluster.converge(testMaxRounds), name)
		require.Equal(t, test.isBalanced, len(ListBalanceWaits(*cluster)) == 0, name)
	}
}
