package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
)

const testShardSize = 7 << 30

// newFullCluster returns a cluster in which no disk has room for another data shard.
func newFullCluster(nodeCount int) *Cluster {
	cluster := newCluster(nodeCount, 1)
	for i := range cluster.Nodes {
		cluster.Nodes[i].UsableBytes = new(int64(testShardSize - 1))
	}
	for i := range cluster.Shards[1:] {
		cluster.Shards[1+i].SizeBytes = testShardSize
	}
	cluster.SplitSizeBytes = 2 * testShardSize
	return cluster
}

func listDataSteps(cluster *Cluster, kind reconfig.ChangeKind) []Step {
	return slices.DeleteFunc(Plan(*cluster), func(step Step) bool { return step.Kind != kind || step.ShardID == keyspace.MetaShardID })
}

// demoteNode makes the node's replicas of data shards lagging learners, and returns their number.
func demoteNode(cluster *Cluster, index int) (count int) {
	address := cluster.Nodes[index].Address
	moveLeadersOff(cluster, address)
	for i := range cluster.Shards[1:] {
		shard := &cluster.Shards[1+i]
		if member := slices.IndexFunc(shard.Replicas, func(r keyspace.Replica) bool { return r.Address == address }); member >= 0 {
			shard.Replicas[member].IsLearner, shard.Lagging = true, []keyspace.ReplicaID{shard.Replicas[member].ID}
			count++
		}
	}
	return count
}

func TestDeadNodeIsReplacedOnlyOnDisksWithRoom(t *testing.T) {
	cluster := newFullCluster(9)
	demoteNode(cluster, 8)
	cluster.Nodes[8].Health = Dead
	require.Empty(t, listDataSteps(cluster, reconfig.Remove), "the dead node's copies are kept for its return")
	require.Empty(t, listDataSteps(cluster, reconfig.AddLearner))

	*cluster.Nodes[0].UsableBytes = 2*testShardSize + 1
	for _, step := range listDataSteps(cluster, reconfig.Remove) {
		cluster.applyStep(step)
	}
	additions := listDataSteps(cluster, reconfig.AddLearner)
	require.Len(t, additions, 2)
	for _, step := range additions {
		require.Equal(t, cluster.Nodes[0].Address, step.Address)
	}
}

func TestLearnerWhoseOldStoreLeavesNoRoomForASnapshotIsRemoved(t *testing.T) {
	for usableBytes, isRemoved := range map[int64]bool{0: false, testShardSize / 2: true, 100 * testShardSize: false} {
		cluster := newFullCluster(3)
		learnerCount := demoteNode(cluster, 2)
		cluster.Nodes[2].HasDiskFault, cluster.Nodes[2].UsableBytes = true, &usableBytes
		require.Empty(t, listDataSteps(cluster, reconfig.Remove), "before the stall")
		for i := range cluster.Shards {
			cluster.Shards[i].Stalled = cluster.Shards[i].Lagging
		}
		if !isRemoved {
			learnerCount = 0
		}
		require.Len(t, listDataSteps(cluster, reconfig.Remove), learnerCount, "usableBytes %d", usableBytes)

		cluster.Nodes[1].Health = Down
		require.Empty(t, listDataSteps(cluster, reconfig.Remove), "beside one running voter")
	}
}
