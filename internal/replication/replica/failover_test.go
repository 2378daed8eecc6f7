package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// The durations below are simulated, so they do not depend on the machine.
func TestWritesResumeAfterLeaderFailure(t *testing.T) {
	const ms = time.Millisecond
	for _, test := range []struct {
		name string
		fail func(c *cluster, leader *testNode)
		// earlyTimeout applies in the first 300 ms of load, before the servers count as busy.
		earlyTimeout, timeout time.Duration
	}{
		{"kill", func(_ *cluster, n *testNode) { n.Kill() }, 100 * ms, 100 * ms},
		{"kill and restart", func(_ *cluster, n *testNode) { n.Kill(); n.start() }, 100 * ms, 100 * ms},
		{"pause", func(_ *cluster, n *testNode) { n.Pause() }, 1200 * ms, 400 * ms},
		{"power loss", func(_ *cluster, n *testNode) { n.LosePower() }, 1200 * ms, 400 * ms},
		{"partition", func(c *cluster, n *testNode) { c.partition(n) }, 1200 * ms, 400 * ms},
		{"cannot send", func(c *cluster, n *testNode) {
			c.PartitionOneWay([]*simenv.Host{n.Host}, []*simenv.Host{c.nodes[1].Host, c.nodes[2].Host})
		}, 1200 * ms, 400 * ms},
		{"cannot receive", func(c *cluster, n *testNode) {
			c.PartitionOneWay([]*simenv.Host{c.nodes[1].Host, c.nodes[2].Host}, []*simenv.Host{n.Host})
		}, 1200 * ms, 500 * ms},
		{"stalled disk", func(_ *cluster, n *testNode) { n.StallDisk(time.Hour) }, 1400 * ms, 1400 * ms},
	} {
		t.Run(test.name, func(t *testing.T) {
			for seed := range uint64(10) {
				for minLoadDuration, timeout := range map[time.Duration]time.Duration{0: test.earlyTimeout, 300 * ms: test.timeout} {
					c := newCluster(t, clusterOptions{seed: seed})
					c.startLoad(2*ms, 0)
					c.RunFor(c.DrawDuration(minLoadDuration, minLoadDuration+300*ms))
					require.Same(t, c.nodes[0], c.waitForLeader(0).node)
					test.fail(c, c.nodes[0])
					require.True(t, c.tryWrite(0, timeout), "seed %d, at least %v of load", seed, minLoadDuration)
				}
			}
		})
	}
}

// The followers time out at different moments, so their turns do not keep their pre-votes apart.
func TestPausedLeaderCausesNoSplitVote(t *testing.T) {
	for seed := range uint64(200) {
		c := newCluster(t, clusterOptions{seed: seed})
		c.nodes[1].JumpClock(c.DrawDuration(0, 200*time.Millisecond)) // The wall clock sets the phase of the ticks.
		c.RunFor(time.Second)
		c.SetNetworkConditions(simenv.NetworkConditions{MaxDelay: 8 * time.Millisecond})
		stopLoad := c.startLoad(10*time.Millisecond, 0)
		c.RunFor(c.DrawDuration(300*time.Millisecond, 600*time.Millisecond))
		stopLoad()
		c.RunFor(50 * time.Millisecond)
		expectedTerm := c.nodes[0].getStatus(firstShard).Term + 1
		c.nodes[0].Pause()
		c.RunFor(time.Second)
		require.Equal(t, expectedTerm, c.nodes[1].getStatus(firstShard).Term, "seed %d", seed)
	}
}

func TestWorkingLeaderIsNotDeposed(t *testing.T) {
	for name, disturb := range map[string]func(*cluster){
		"message loss":      func(c *cluster) { c.SetNetworkConditions(simenv.NetworkConditions{DropRate: 0.2, ReorderRate: 0.1}) },
		"broken connection": func(c *cluster) { c.BreakConnection(c.nodes[0].Host, c.nodes[1].Host) },
		"follower restart":  func(c *cluster) { c.nodes[1].Kill(); c.RunFor(time.Second); c.nodes[1].start() },
		"one follower cannot hear the leader": func(c *cluster) {
			c.PartitionOneWay([]*simenv.Host{c.nodes[0].Host}, []*simenv.Host{c.nodes[1].Host})
		},
		"stolen CPU": func(c *cluster) {
			for _, n := range c.nodes {
				n.StealCPU(0.5, 50*time.Millisecond, 5*time.Second)
			}
		},
		"all nodes pause": func(c *cluster) {
			for _, n := range c.nodes {
				n.Pause()
				c.After(3*time.Second, n.Resume)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, clusterOptions{})
			expectedTerm := c.nodes[0].getStatus(firstShard).Term
			c.startLoad(2*time.Millisecond, 0)
			disturb(c)
			c.RunFor(5 * time.Second)
			c.write(0)
			require.Equal(t, expectedTerm, c.nodes[0].getStatus(firstShard).Term)
		})
	}
}

func TestIdleGroupSendsOnlyNodeHeartbeats(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.RunFor(15 * time.Second)
	messageCount := 0
	c.Intercept(func(message simenv.Message) bool {
		require.Equal(t, kindHeartbeat, getKind(message))
		messageCount++
		return true
	})
	c.RunFor(2 * time.Second)
	require.Equal(t, 3*2*10, messageCount)
	for _, n := range c.nodes {
		r := n.host.replicas[firstShard]
		require.False(t, r.isTimerArmed)
		require.Nil(t, r.election.timer)
		require.Equal(t, r.applied.Index, r.log.GetTruncatedIndex(), "an idle group checkpoints and truncates")
	}
}

func TestConfirmedWriteCostsOneRoundTripPerFollower(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.RunFor(time.Second)
	counts := map[raftpb.MessageType]int{}
	c.Intercept(func(message simenv.Message) bool {
		if message.Channel == transport.ChannelRaft {
			counts[decodeRaftMessage(message).GetType()]++
		}
		return true
	})
	c.writeMany(10)
	c.RunFor(5 * time.Millisecond)
	require.Equal(t, map[raftpb.MessageType]int{raftpb.MsgApp: 20, raftpb.MsgAppResp: 20}, counts)
}

func TestLostMessagesAreRetransmitted(t *testing.T) {
	for _, lostType := range []raftpb.MessageType{raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp} {
		c := newCluster(t, clusterOptions{})
		c.Intercept(func(message simenv.Message) bool { return decodeRaftMessage(message).GetType() != lostType })
		leader, doneCount := c.waitForLeader(0), 0
		leader.read(func() { doneCount++ })
		c.RunFor(time.Millisecond)
		leader.write(0, 0, func() { doneCount++ })
		c.RunFor(200 * time.Millisecond)
		require.Less(t, doneCount, 2, lostType)
		c.Intercept(nil)
		c.waitUntil("both confirmations", func() bool { return doneCount == 2 })
	}
}

func TestDelayedHeartbeatRepliesDoNotConfirmDeposedLeader(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	formerLeader := c.waitForLeader(0)
	var delayed []simenv.Message
	c.Intercept(func(message simenv.Message) bool {
		if decodeRaftMessage(message).GetType() != raftpb.MsgHeartbeatResp {
			return true
		}
		delayed = append(delayed, message)
		return false
	})
	isFirstReadDone := false
	formerLeader.read(func() { isFirstReadDone = true })
	c.waitUntil("both replies", func() bool { return len(delayed) == 2 })
	c.Intercept(nil)
	c.nodes[0].Pause()
	c.partition(c.nodes[0])
	c.write(0)

	c.nodes[0].Resume()
	formerLeader.read(func() { t.Error("the deposed leader confirmed a read") })
	c.RunFor(time.Millisecond)
	for _, message := range delayed {
		c.Deliver(message)
	}
	c.waitUntil("the leader to step down", func() bool { return !formerLeader.isLeading })
	require.True(t, isFirstReadDone, "the delayed replies must reach Raft")
}

// There is no lease that a restarted follower could forget.
func TestRestartedFollowerCannotCauseStaleRead(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	formerLeader := c.waitForLeader(0)
	c.Partition([]*simenv.Host{c.nodes[0].Host}, []*simenv.Host{c.nodes[1].Host})
	c.nodes[2].Kill()
	c.nodes[2].start()
	c.waitUntil("the rejoin", func() bool { return c.nodes[2].host.CheckReadiness() == nil })
	c.nodes[0].Pause()
	c.partition(c.nodes[0])
	c.write(0)
	c.nodes[0].Resume()
	require.True(t, formerLeader.isLeading)
	formerLeader.read(func() { t.Error("the deposed leader confirmed a read") })
	c.RunFor(3 * time.Second)
}

func TestVoteRequestWaitsForDurableTerm(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	counts := map[raftpb.MessageType]int{}
	c.Intercept(func(message simenv.Message) bool {
		counts[decodeRaftMessage(message).GetType()]++
		return true
	})
	c.nodes[1].StallDisk(500 * time.Millisecond)
	c.nodes[2].StallDisk(500 * time.Millisecond)
	c.nodes[0].host.ApplyChange(reconfig.Change{Kind: reconfig.TransferLeadership, ShardID: firstShard, Epoch: 1, NodeID: c.nodes[1].id}, ignoreResult)
	c.RunFor(400 * time.Millisecond)
	require.NotZero(t, counts[raftpb.MsgTimeoutNow])
	require.Greater(t, c.nodes[1].getStatus(firstShard).Term, c.nodes[0].getStatus(firstShard).Term)
	require.Zero(t, counts[raftpb.MsgVote])
	c.waitUntil("the vote requests", func() bool { return counts[raftpb.MsgVote] > 0 })
}

func TestUncommittedLogIsBoundedWithoutQuorum(t *testing.T) {
	const maxUncommittedBytes = 20_000
	c := newCluster(t, clusterOptions{tune: func(config *Config) { config.MaxUncommittedBytes = maxUncommittedBytes }})
	getDropCount := watchPath("replica_proposal_dropped")
	c.partition(c.nodes[0])
	c.nodes[1].Pause()
	c.startLoad(time.Millisecond, 1000)
	c.RunFor(5 * time.Second)
	require.NotZero(t, getDropCount())
	require.Less(t, c.nodes[0].getLog().Size(), int64(2*maxUncommittedBytes))
	require.Empty(t, c.listLeaders(0))
	c.Heal()
	require.True(t, c.tryWrite(0, 1500*time.Millisecond))
}

func TestFullDiskGivesUpLeadershipAndLosesNothing(t *testing.T) {
	c := newCluster(t, clusterOptions{tune: func(config *Config) { config.CheckpointBytes = 2000 }})
	stopLoad := c.startLoad(2*time.Millisecond, 500)
	c.nodes[0].SetDiskFull(true)
	c.waitUntil("another leader", func() bool {
		return slices.ContainsFunc(c.listLeaders(0), func(m *listMachine) bool { return m.node != c.nodes[0] })
	})
	c.RunFor(3 * time.Second)
	require.ErrorContains(t, c.nodes[0].host.CheckReadiness(), "disk")
	c.write(0)
	c.nodes[0].SetDiskFull(false)
	stopLoad()
	c.waitForConvergence()
	require.EqualValues(t, 1, c.nodes[0].getStatus(firstShard).ReplicaID)
}

func TestTransferAllLeadership(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	require.NoError(t, c.tryChange(c.nodes[0], reconfig.Change{Kind: reconfig.Split, SplitPosition: 4, ChildID: 3}))
	c.writeMany(positionCount)
	c.waitForConvergence()
	isDone := false
	c.nodes[0].host.TransferAllLeadership(func() { isDone = true })
	c.waitUntil("the transfers", func() bool { return isDone })
	lower, upper := c.waitForLeader(0).node, c.waitForLeader(4).node
	require.ElementsMatch(t, c.nodes[1:], []*testNode{lower, upper})
	require.ErrorIs(t, c.tryChange(lower, reconfig.Change{Kind: reconfig.TransferLeadership, NodeID: c.nodes[0].id}), ErrNotCaughtUp)
}
