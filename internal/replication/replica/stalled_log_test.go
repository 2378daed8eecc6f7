package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A leader repeats its append for as long as the follower does not acknowledge it.
func TestFullDiskQueuesABoundedNumberOfResponses(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	stopLoad := c.startLoad(20*time.Millisecond, 20_000)
	full := c.nodes[0]
	full.SetDiskFull(true)
	c.waitUntil("a stalled log", full.host.isLogStalled.Load)
	c.RunFor(time.Second)
	require.True(t, full.host.HasDiskFault())
	formerCount, getRestartCount := full.host.replicas[firstShard].pendingWriteCount, watchPath("replica_store_failure")
	c.RunFor(10 * time.Second)
	// A restart after a failed checkpoint writes the hard state, and has no response.
	require.Equal(t, formerCount+int(getRestartCount()), full.host.replicas[firstShard].pendingWriteCount)
	full.SetDiskFull(false)
	stopLoad()
	c.waitForConvergence()
	c.waitUntil("the end of the disk fault", func() bool { return !full.host.HasDiskFault() })
}
