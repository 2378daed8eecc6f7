package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCheckpointsWaitForDiskSpaceAndThenResume(t *testing.T) {
	c := newCluster(t, clusterOptions{tune: func(config *Config) { config.IdleCheckpointDelay = time.Second }})
	full := c.nodes[2]
	c.writeMany(10)
	c.waitForConvergence()
	getState := func() publishedState { return full.host.replicas[firstShard].getPublishedState() }
	appliedIndex := getState().appliedIndex
	require.Less(t, getState().checkpointIndex, appliedIndex)

	full.SetDiskFull(true)
	getRestartCount := watchPath("replica_store_failure")
	c.waitUntil("a failed checkpoint", func() bool { return getRestartCount() > 0 })
	c.RunFor(time.Second)
	for range 90 {
		c.RunFor(time.Second)
		require.True(t, full.host.HasDiskFault())
	}
	require.EqualValues(t, 2, getRestartCount(), "one failure, and one attempt after maxDiskSpaceWait")

	full.SetDiskFull(false)
	c.RunFor(5 * time.Second)
	require.GreaterOrEqual(t, getState().checkpointIndex, appliedIndex)
	require.False(t, full.host.HasDiskFault())
}
