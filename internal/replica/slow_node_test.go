package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The latency is well below DiskStallTimeout. All durations are simulated.
const slowDiskLatency = 300 * time.Millisecond

func TestLeaderWithSlowDiskHandsOverUntilItRecovers(t *testing.T) {
	const slowDuration = 20 * time.Second
	c := newCluster(t, clusterOptions{})
	slow := c.nodes[0]
	c.startLoad(5*time.Millisecond, 0)
	slow.SlowDisk(slowDiskLatency, slowDuration)
	endTime := c.Now() + slowDuration
	for c.RunFor(2 * time.Second); c.Now() < endTime; c.RunFor(time.Second) {
		leader := c.waitForLeader(0).node
		require.NotSame(t, slow, leader)
		require.True(t, c.tryWrite(0, 10*time.Millisecond))
		require.ErrorIs(t, c.tryChange(leader, Change{Kind: TransferLeadership, NodeID: slow.id}), ErrNotCaughtUp)
		require.ErrorContains(t, slow.host.CheckReadiness(), "disk")
	}
	c.changeMember(TransferLeadership, slow)
}

func TestLeaderStaysUnlessItsDiskIsPersistentlyTheSlowest(t *testing.T) {
	for name, disturb := range map[string]func(*cluster){
		"every disk is slow": func(c *cluster) {
			for _, n := range c.nodes {
				n.SlowDisk(slowDiskLatency, time.Minute)
			}
		},
		"occasional stalls": func(c *cluster) {
			c.repeat(2*time.Second, func() { c.nodes[0].StallDisk(2 * slowDiskLatency) })
		},
		"slightly slower": func(c *cluster) { c.nodes[0].SlowDisk(20*time.Millisecond, time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, clusterOptions{})
			expectedTerm := c.nodes[0].getStatus(firstShard).Term
			c.startLoad(5*time.Millisecond, 0)
			disturb(c)
			c.RunFor(15 * time.Second)
			require.Equal(t, expectedTerm, c.nodes[0].getStatus(firstShard).Term)
		})
	}
}

func TestNodeThatReplaysItsLogIsUnreadyAndTakesNoLeadership(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	leader, restarted := c.nodes[0], c.nodes[1]
	for range 60 {
		c.waitForLeader(0).write(0, maxApplyBytes/2, func() {})
		c.RunFor(5 * time.Millisecond)
	}
	c.waitForConvergence()
	commitIndex := leader.getStatus(firstShard).CommitIndex

	// With this budget, applying waits for a checkpoint after every few entries.
	c.tune = func(config *Config) { config.WriteBufferBytes, config.Log.SizeBudget = 1, 1<<30 }
	restarted.Kill()
	restarted.start()
	c.waitUntil("the start of the replay", func() bool { return restarted.getStatus(firstShard).AppliedIndex > 1 })
	c.RunFor(500 * time.Millisecond)
	require.Less(t, restarted.getStatus(firstShard).AppliedIndex, commitIndex/2)
	require.Zero(t, leader.getStatus(firstShard).Followers[0].LagEntries)

	require.ErrorContains(t, restarted.host.CheckReadiness(), "catching up")
	require.ErrorIs(t, c.tryChange(leader, Change{Kind: TransferLeadership, NodeID: restarted.id}), ErrNotCaughtUp)
	c.waitForConvergence()
	c.changeMember(TransferLeadership, restarted)
}
