package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
)

func TestRepairAvoidsAnUnusableSpare(t *testing.T) {
	for name, injectFault := range map[string]func(spare, voter *Node){
		"full disk":             func(spare, _ *Node) { spare.HasDiskFault = true },
		"silent to a voter":     func(spare, voter *Node) { voter.SilentPeers = []keyspace.Address{spare.Address} },
		"does not hear a voter": func(spare, voter *Node) { spare.SilentPeers = []keyspace.Address{voter.Address} },
		"recent stall":          func(spare, _ *Node) { spare.StalledAt = time.Second },
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newCluster(6, 3)
			injectFault(&cluster.Nodes[5], &cluster.Nodes[1])
			setHealth(cluster, 2, Dead)
			steps := Plan(*cluster)
			require.NotEmpty(t, steps)
			for _, step := range steps {
				require.NotEqual(t, cluster.Nodes[5].Address, step.Address)
			}
		})
	}
}

func TestStalledLearnerIsRemovedOnlyIfItCanBeReplaced(t *testing.T) {
	cluster := newCluster(3, 1)
	shard := &cluster.Shards[1]
	learner := &shard.Replicas[2]
	learner.IsLearner, shard.Lagging, shard.Stalled = true, []keyspace.ReplicaID{learner.ID}, []keyspace.ReplicaID{learner.ID}
	require.Empty(t, Plan(*cluster))
	addNodes(cluster, 1, 1)
	expected := reconfig.Change{Kind: reconfig.Remove, ShardID: shard.ID, Epoch: shard.Epoch, NodeID: learner.NodeID, Address: learner.Address}
	require.Equal(t, []Step{{Change: expected, Leader: shard.Leader}}, Plan(*cluster))
}

func TestDeadVoterWithoutASpareIsLeftToItsLeader(t *testing.T) {
	cluster := newCluster(3, 1)
	setHealth(cluster, 2, Dead)
	require.Empty(t, Plan(*cluster))
}

func TestNoLeadershipIsSentToAnEndOfABrokenLink(t *testing.T) {
	cluster := newCluster(3, 1)
	for i := range cluster.Shards {
		cluster.Shards[i].Leader = cluster.Nodes[0].Address
	}
	cluster.Nodes[1].SilentPeers = []keyspace.Address{cluster.Nodes[2].Address}
	require.Empty(t, Plan(*cluster))
}

func TestMetadataGroupReturnsToAZoneBesideADegradedVoter(t *testing.T) {
	cluster := newCluster(87, 3)
	setZoneHealth := func(health Health) {
		for index := 2; index < len(cluster.Nodes); index += 3 {
			setHealth(cluster, index, health)
		}
	}
	setZoneHealth(Dead)
	require.True(t, cluster.converge(testMaxRounds))
	setZoneHealth(Stable)
	cluster.Nodes[cluster.Shards[0].Replicas[0].NodeID-1].IsInBackoff = true
	step := Plan(*cluster)[0]
	require.Equal(t, keyspace.MetaShardID, step.ShardID)
	require.Equal(t, reconfig.AddLearner, step.Kind)
	require.Equal(t, "zone-2", cluster.Nodes[step.NodeID-1].Zone)
}

func TestMoveRemovesTheVoterWithADiskFault(t *testing.T) {
	for faultyIndex := range 4 {
		cluster := newCluster(3, 1)
		addNodes(cluster, 1, 1)
		shard, added := &cluster.Shards[1], cluster.Nodes[3]
		shard.Replicas = append(shard.Replicas, keyspace.Replica{ID: shard.NextReplicaID, NodeID: added.ID, Address: added.Address})
		cluster.Nodes[faultyIndex].HasDiskFault = true
		var removed []keyspace.Address
		for _, step := range Plan(*cluster) {
			if step.ShardID == shard.ID && step.Kind == reconfig.Remove {
				removed = append(removed, step.Address)
			}
		}
		require.Equal(t, []keyspace.Address{cluster.Nodes[faultyIndex].Address}, removed)
	}
}
