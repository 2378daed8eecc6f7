package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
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
		require.ErrorIs(t, c.tryChange(leader, reconfig.Change{Kind: reconfig.TransferLeadership, NodeID: slow.id}), ErrNotCaughtUp)
		require.ErrorContains(t, slow.host.CheckReadiness(), "disk")
	}
	c.changeMember(reconfig.TransferLeadership, slow)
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

const replayEntryCount = 300

// newClusterWithLongReplay returns a cluster whose nodes take seconds to apply their logs after a restart.
func newClusterWithLongReplay(t *testing.T) *cluster {
	c := newCluster(t, clusterOptions{})
	for range replayEntryCount {
		c.waitForLeader(0).write(0, maxApplyBytes/16, func() {})
		c.RunFor(2 * time.Millisecond)
	}
	c.waitForConvergence()
	// With this budget, applying waits for a checkpoint after every few entries.
	c.tune = func(config *Config) { config.WriteBufferBytes, config.Log.SizeBudget = 1, 1<<30 }
	return c
}

// Each campaign makes Raft read every committed entry that has not applied.
func TestNoReplicaCampaignsDuringItsReplay(t *testing.T) {
	c := newClusterWithLongReplay(t)
	for _, n := range c.nodes {
		n.Kill()
		n.start()
	}
	c.Intercept(func(message simenv.Message) bool {
		for _, n := range c.nodes {
			if n.Address() == message.From && decodeRaftMessage(message).GetType() == raftpb.MsgPreVote {
				require.Greater(t, n.getStatus(firstShard).AppliedIndex, uint64(replayEntryCount*3/4))
			}
		}
		return true
	})
	c.write(0)
}

func TestNodeThatReplaysItsLogIsUnreadyAndTakesNoLeadership(t *testing.T) {
	c := newClusterWithLongReplay(t)
	leader, restarted := c.nodes[0], c.nodes[1]
	commitIndex := leader.getStatus(firstShard).CommitIndex
	restarted.Kill()
	restarted.start()
	c.waitUntil("the start of the replay", func() bool { return restarted.getStatus(firstShard).AppliedIndex > 1 })
	c.RunFor(500 * time.Millisecond)
	require.Less(t, restarted.getStatus(firstShard).AppliedIndex, commitIndex, "the replay must still be running")
	require.Zero(t, leader.getStatus(firstShard).Followers[0].LagEntries)

	require.ErrorContains(t, restarted.host.CheckReadiness(), "catching up")
	require.ErrorIs(t, c.tryChange(leader, reconfig.Change{Kind: reconfig.TransferLeadership, NodeID: restarted.id}), ErrNotCaughtUp)
	c.waitForConvergence()
	c.changeMember(reconfig.TransferLeadership, restarted)
}
