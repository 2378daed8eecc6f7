package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/replication/snapshot"
)

func TestMetadataSnapshotDoesNotWaitForOtherSnapshots(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 4, tune: func(config *Config) {
		useSmallLimits(config)
		config.SnapshotBytesPerSecond = 500
	}})
	sender, receiver := c.nodes[0], c.nodes[3]
	c.writeMany(2000)
	c.splitShard(6, 3)
	c.splitShard(4, 4)
	c.splitShard(2, 5)
	descriptor := keyspace.Descriptor{ID: keyspace.MetaShardID, Epoch: 1, NextReplicaID: 4, Replicas: sender.getStatus(firstShard).Descriptor.Replicas}
	for _, n := range c.nodes[:3] {
		n.host.Bootstrap(descriptor, func(err error) { require.NoError(t, err) })
	}
	c.waitUntil("the metadata leader", func() bool { return sender.getStatus(keyspace.MetaShardID).IsLeader })
	for _, position := range []keyspace.Position{0, 2, 4, 6} {
		c.changeMemberAt(position, reconfig.TransferLeadership, sender)
		c.changeMemberAt(position, reconfig.AddLearner, receiver)
	}
	c.RunFor(time.Second)
	require.Equal(t, snapshot.MaxOutgoingCount, sender.host.snapshotLimiter.CountActive())

	getInstallCount := watchPath("replica_snapshot_installed")
	require.NoError(t, c.tryChange(sender, reconfig.Change{Kind: reconfig.AddLearner, ShardID: keyspace.MetaShardID, NodeID: receiver.id, Address: receiver.Address()}))
	c.waitUntil("the metadata snapshot", func() bool { return receiver.getStatus(keyspace.MetaShardID).AppliedIndex > 0 })
	require.EqualValues(t, 1, getInstallCount(), "another snapshot has finished first")
}
