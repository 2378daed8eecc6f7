package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
)

func TestWarmingReplicaLosesTheElectionToAWarmOne(t *testing.T) {
	for _, warmIndex := range []int{1, 2} {
		c := newCluster(t, clusterOptions{seed: 1})
		c.nodes[3-warmIndex].isWarming = true
		c.nodes[0].Kill()
		require.Same(t, c.nodes[warmIndex], c.waitForLeader(0).node)
	}
}

func TestWarmingReplicaLeadsIfNoneIsWarm(t *testing.T) {
	c := newCluster(t, clusterOptions{seed: 1})
	c.nodes[1].isWarming, c.nodes[2].isWarming = true, true
	c.nodes[0].Kill()
	require.True(t, c.tryWrite(0, 3*time.Second))
}

func TestLeadershipIsTransferredOnlyAfterTheWarming(t *testing.T) {
	c := newCluster(t, clusterOptions{seed: 1})
	target := c.nodes[1]
	change := reconfig.Change{Kind: reconfig.TransferLeadership, ShardID: firstShard, Epoch: 1, NodeID: target.id}
	target.isWarming = true
	c.write(0)
	c.RunFor(time.Second)
	require.ErrorIs(t, c.tryChange(c.nodes[0], change), ErrNotCaughtUp)

	target.isWarming = false
	c.RunFor(time.Second)
	require.NoError(t, c.tryChange(c.nodes[0], change))
	require.Same(t, target, c.waitForLeader(0).node)
}
