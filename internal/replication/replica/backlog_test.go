package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFollowerThatDoesNotApplyBoundsItsLogAndSlowsBulkWrites(t *testing.T) {
	const sizeBudget, entrySize = 16 << 20, 16 << 10
	c := newCluster(t, clusterOptions{tune: func(config *Config) { config.Log.SizeBudget = sizeBudget }})
	stopLoad := c.startLoad(10*time.Millisecond, entrySize)
	c.RunFor(time.Second)
	leader, follower := c.nodes[0].host.replicas[firstShard], c.nodes[2].host.replicas[firstShard]
	require.False(t, leader.machineGroup.HasLaggingFollower())

	follower.isSplitting = true // It applies nothing meanwhile.
	require.True(t, c.RunUntil(leader.machineGroup.HasLaggingFollower, 10*time.Second))
	require.InDelta(t, sizeBudget/4, (follower.log.GetLastIndex()-follower.applied.Index)*entrySize, 4*entrySize)

	follower.isSplitting = false
	follower.loop.Post(follower.scheduleFlush)
	require.True(t, c.RunUntil(func() bool { return !leader.machineGroup.HasLaggingFollower() }, 3*time.Second))
	c.nodes[2].Kill()
	c.RunFor(4 * time.Second)
	require.False(t, leader.machineGroup.HasLaggingFollower(), "a follower that is down")
	stopLoad()
}
