package placement

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/network/health"
)

// drawStolenCPU gives each node a value from minPercent to maxPercent, and returns them by address and sorted.
func drawStolenCPU(cluster *Cluster, random *rand.Rand, minPercent, maxPercent int) (map[keyspace.Address]int, []int) {
	byAddress, sorted := map[keyspace.Address]int{}, []int{}
	for i := range cluster.Nodes {
		node, percent := &cluster.Nodes[i], minPercent+random.IntN(maxPercent-minPercent+1)
		node.StolenCPUPercent, byAddress[node.Address], sorted = health.CPUPercent(percent), percent, append(sorted, percent)
	}
	slices.Sort(sorted)
	return byAddress, sorted
}

func TestLargeClusterLeadsOnTheNodesThatLoseTheLeastCPU(t *testing.T) {
	for seed := range uint64(20) {
		cluster := newCluster(90, 3)
		percents, sorted := drawStolenCPU(cluster, rand.New(rand.NewPCG(seed, 0)), 0, 45)
		require.True(t, cluster.converge(testMaxRounds))
		requireHealthy(t, cluster)
		require.Equal(t, 30, countLeadingNodes(countByNode(cluster, isLeader)))
		for _, shard := range cluster.Shards {
			for _, voter := range shard.Replicas {
				if voter.Address != cluster.Shards[0].Leader {
					require.LessOrEqual(t, percents[shard.Leader], percents[voter.Address]*3/2+5, "seed %d, shard %d", seed, shard.ID)
				}
				if shard.ID == keyspace.MetaShardID {
					require.LessOrEqual(t, percents[voter.Address], sorted[len(sorted)/2], "seed %d", seed)
				}
			}
		}
	}
}

func TestSimilarLossesOfCPUMoveNothing(t *testing.T) {
	cluster, random := newCluster(90, 3), rand.New(rand.NewPCG(1, 0))
	for range 50 {
		drawStolenCPU(cluster, random, 4, 11)
		require.Empty(t, Plan(*cluster))
	}
}

func TestSmallClusterIgnoresStolenCPU(t *testing.T) {
	cluster := newCluster(minGatheringNodeCount-3, 3)
	drawStolenCPU(cluster, rand.New(rand.NewPCG(1, 0)), 0, 45)
	require.Empty(t, Plan(*cluster))
}
