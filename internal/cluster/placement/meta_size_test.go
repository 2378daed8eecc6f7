package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// decommissionNode updates cluster as the metadata group's state does.
func decommissionNode(cluster *Cluster, index int) {
	voterCount := newPlanner(*cluster).shards[0].expectedVoterCount
	cluster.Nodes[index].IsDecommissioning = true
	cluster.KeptMetaVoterCount = GetKeptMetaVoterCount(voterCount, cluster.Nodes)
}

// convergeAndCheckZones reports whether the metadata group could survive any zone's failure after each step.
func convergeAndCheckZones(t *testing.T, cluster *Cluster) (survivesZoneFailure bool) {
	t.Helper()
	survivesZoneFailure = true
	for round, steps := 0, Plan(*cluster); len(steps) > 0; round, steps = round+1, Plan(*cluster) {
		require.Less(t, round, testMaxRounds)
		for _, step := range steps {
			cluster.applyStep(step)
		}
		survivesZoneFailure = survivesZoneFailure && !slices.ContainsFunc(cluster.Nodes, func(failed Node) bool {
			return !cluster.Shards[0].HasQuorum(func(r keyspace.Replica) bool { return cluster.Nodes[r.NodeID-1].Zone != failed.Zone })
		})
	}
	requireHealthy(t, cluster)
	return survivesZoneFailure
}

func TestMetadataGroupKeepsFiveVotersDownToFiveNodes(t *testing.T) {
	for first := range 9 {
		cluster := newCluster(9, 3)
		for offset := range 4 {
			decommissionNode(cluster, (first+offset)%9)
			require.True(t, convergeAndCheckZones(t, cluster), "first %d, offset %d", first, offset)
			require.Len(t, cluster.Shards[0].Replicas, 5)
		}
	}
}

func TestMetadataGroupShrinksWithoutThreeZones(t *testing.T) {
	for zoneCount := 1; zoneCount <= 2; zoneCount++ {
		cluster := newCluster(9, zoneCount)
		decommissionNode(cluster, 0)
		require.True(t, cluster.converge(testMaxRounds))
		require.Len(t, cluster.Shards[0].Replicas, 3, "%d zones", zoneCount)
	}
}

// The fourth and the fifth voter are promoted one at a time.
func TestKnownBugGrowingMetadataGroupDependsOnOneZone(t *testing.T) {
	cluster := newCluster(8, 3)
	addNodes(cluster, 1, 3)
	require.False(t, convergeAndCheckZones(t, cluster))
	require.Len(t, cluster.Shards[0].Replicas, 5)
}

// Two voters are removed one at a time.
func TestKnownBugShrinkingMetadataGroupDependsOnOneZone(t *testing.T) {
	cluster := newCluster(9, 3)
	for index := range 4 {
		decommissionNode(cluster, index)
		require.True(t, convergeAndCheckZones(t, cluster))
	}
	decommissionNode(cluster, 4)
	require.False(t, convergeAndCheckZones(t, cluster))
	require.Len(t, cluster.Shards[0].Replicas, 3)
}
