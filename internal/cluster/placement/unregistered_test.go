package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
)

func TestUnregisteredVoterIsRemovedFirstOnlyIfItDoesNotWork(t *testing.T) {
	markLagging := func(shard *Shard, voter *keyspace.Replica, _ *Node) {
		voter.Address, shard.Lagging = "unknown", []keyspace.ReplicaID{voter.ID}
	}
	for name, test := range map[string]struct {
		change       func(shard *Shard, voter *keyspace.Replica, node *Node)
		expectedKind reconfig.ChangeKind
	}{
		"unknown address":     {func(_ *Shard, voter *keyspace.Replica, _ *Node) { voter.Address = "unknown" }, reconfig.AddLearner},
		"silent former disk":  {func(_ *Shard, _ *keyspace.Replica, node *Node) { node.Health = Down }, reconfig.AddLearner},
		"running replacement": {func(*Shard, *keyspace.Replica, *Node) {}, reconfig.Remove},
		"lagging":             {markLagging, reconfig.AddLearner},
		"lagging second voter": {func(shard *Shard, voter *keyspace.Replica, _ *Node) {
			voter.Address, shard.Lagging = "unknown", []keyspace.ReplicaID{voter.ID}
			shard.Replicas = []keyspace.Replica{shard.Replicas[0], *voter}
		}, reconfig.AddLearner},
		"lost": {func(shard *Shard, voter *keyspace.Replica, _ *Node) {
			voter.Address, shard.Lost = "unknown", []keyspace.ReplicaID{voter.ID}
		}, reconfig.Remove},
	} {
		cluster := newCluster(4, 1)
		cluster.Shards = cluster.Shards[1:2]
		shard := &cluster.Shards[0]
		voter := &shard.Replicas[2]
		node := &cluster.Nodes[voter.NodeID-1]
		voter.NodeID += 100
		test.change(shard, voter, node)
		steps := Plan(*cluster)
		require.Len(t, steps, 1, name)
		require.Equal(t, test.expectedKind, steps[0].Kind, name)
	}
}
