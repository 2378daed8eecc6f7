package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
)

func TestCheckpointIsPacedOnlyWhileNoOperationWaits(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	r := c.nodes[0].host.replicas[firstShard]
	var finishCheckpoint func()
	r.operations.enqueue(func(finish func()) { finishCheckpoint = finish })
	require.LessOrEqual(t, r.getCheckpointBacklog(), 0.0)

	r.operations.enqueue(func(finish func()) { finish() })
	require.GreaterOrEqual(t, r.getCheckpointBacklog(), 1.0)
	finishCheckpoint()
	require.LessOrEqual(t, r.getCheckpointBacklog(), 0.0)
}

func TestPacingEndsBeforeTheWriteBuffersAreFull(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	r := c.nodes[0].host.replicas[firstShard]
	budget := int64(r.config.WriteBufferBytes)
	r.host.bufferedBytes.Add(budget / 2)
	require.LessOrEqual(t, r.getCheckpointBacklog(), 0.0)
	r.host.bufferedBytes.Add(budget * 45 / 100)
	require.False(t, r.isOverBufferBudget())
	require.GreaterOrEqual(t, r.getCheckpointBacklog(), 1.0)
}

func TestPacingEndsWhileAnotherCheckpointIsLongOverdue(t *testing.T) {
	const sizeBudget, entrySize = 4 << 20, 16 << 10
	c := newCluster(t, clusterOptions{tune: func(config *Config) { config.Log.SizeBudget = sizeBudget }})
	require.NoError(t, c.tryChange(c.nodes[0], reconfig.Change{Kind: reconfig.Split, SplitPosition: 4, ChildID: 3}))
	c.waitForConvergence()
	host := c.nodes[2].host
	stalled := host.replicas[firstShard]
	// It occupies the only slot, as a paced checkpoint would, and the other shard's checkpoint waits.
	host.config.CheckpointConcurrency, stalled.schedule.isRunning = 1, true
	formerSize, stopLoad := host.GetLoggedBytes(), c.startLoad(10*time.Millisecond, entrySize)
	require.True(t, c.RunUntil(func() bool { return stalled.getCheckpointBacklog() >= 1 }, 10*time.Second))
	require.InEpsilon(t, unpacedUrgency*float64(host.config.getReplaySize()), host.GetLoggedBytes()-formerSize, 0.2)

	stalled.schedule.isRunning = false
	stopLoad()
	require.True(t, c.RunUntil(func() bool { return stalled.getCheckpointBacklog() <= 0 }, 10*time.Second))
}
