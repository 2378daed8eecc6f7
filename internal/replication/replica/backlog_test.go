package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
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

// The other shard applies and checkpoints in time, and would extend the log without end.
func TestReplicaThatDoesNotCheckpointBoundsTheLogOfItsNode(t *testing.T) {
	const sizeBudget, entrySize = 4 << 20, 16 << 10
	c := newCluster(t, clusterOptions{tune: func(config *Config) { config.Log.SizeBudget = sizeBudget }})
	require.NoError(t, c.tryChange(c.nodes[0], reconfig.Change{Kind: reconfig.Split, SplitPosition: 4, ChildID: 3}))
	c.waitForConvergence()
	host := c.nodes[2].host
	var resumeCheckpoints func()
	host.replicas[firstShard].operations.enqueue(func(finish func()) { resumeCheckpoints = finish })
	formerSize, stopLoad := host.GetLoggedBytes(), c.startLoad(10*time.Millisecond, entrySize)
	c.RunFor(15 * time.Second)
	require.Greater(t, c.nodes[0].host.GetLoggedBytes(), int64(3*sizeBudget))
	require.InEpsilon(t, sizeBudget, host.GetLoggedBytes()-formerSize, 0.2)

	host.replicas[firstShard].loop.Post(resumeCheckpoints)
	stopLoad()
	c.waitForConvergence()
}
