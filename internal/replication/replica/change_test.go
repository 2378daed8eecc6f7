package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

func TestRefusedChanges(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 4})
	leader, follower, spare := c.nodes[0], c.nodes[1], c.nodes[3]
	require.ErrorIs(t, c.tryChange(follower, reconfig.Change{Kind: reconfig.Remove, NodeID: leader.id}), ErrNotLeader)
	require.ErrorIs(t, c.tryChange(spare, reconfig.Change{Kind: reconfig.Remove, NodeID: leader.id}), ErrNotLeader)
	c.nodes[2].Kill()
	for name, test := range map[string]struct {
		change   reconfig.Change
		expected error
	}{
		"stale epoch":          {reconfig.Change{Kind: reconfig.Remove, Epoch: 9, NodeID: follower.id}, ErrStaleEpoch},
		"unknown kind":         {reconfig.Change{NodeID: follower.id}, ErrInvalidChange},
		"not a member":         {reconfig.Change{Kind: reconfig.Promote, NodeID: spare.id}, ErrInvalidChange},
		"address in use":       {reconfig.Change{Kind: reconfig.AddLearner, NodeID: spare.id, Address: follower.Address()}, ErrInvalidChange},
		"wrong identity":       {reconfig.Change{Kind: reconfig.AddLearner, NodeID: spare.id + 1, Address: spare.Address()}, ErrNotCaughtUp},
		"split at the start":   {reconfig.Change{Kind: reconfig.Split, SplitPosition: 0, ChildID: 3}, ErrInvalidChange},
		"no live quorum after": {reconfig.Change{Kind: reconfig.Remove, NodeID: follower.id}, ErrNotCaughtUp},
		"transfer to the dead": {reconfig.Change{Kind: reconfig.TransferLeadership, NodeID: c.nodes[2].id}, ErrNotCaughtUp},
	} {
		c.RunFor(time.Millisecond)
		require.ErrorIs(t, c.tryChange(leader, test.change), test.expected, name)
	}
	require.EqualValues(t, 1, leader.getStatus(firstShard).Descriptor.Epoch)
}

func TestIsolatedLeaderCannotRemoveMembers(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.partition(c.nodes[0])
	c.nodes[0].machines[firstShard].write(0, 0, func() { t.Error("the isolated leader acknowledged a write") })
	for _, n := range c.nodes[1:] {
		require.ErrorIs(t, c.tryChange(c.nodes[0], reconfig.Change{Kind: reconfig.Remove, NodeID: n.id}), ErrNotLeader)
	}
	c.write(0)
	c.Heal()
	c.waitForConvergence()
	require.Len(t, c.nodes[0].getStatus(firstShard).Descriptor.Replicas, 3)
}

func TestDemotingDeadVoterReleasesRestartedReplica(t *testing.T) {
	c := newCluster(t, clusterOptions{voterCount: 5})
	c.nodes[4].Kill()
	c.nodes[1].Kill()
	c.nodes[1].start()
	c.RunFor(3 * time.Second)
	require.Error(t, c.nodes[1].host.CheckReadiness())
	c.changeMember(reconfig.Demote, c.nodes[4])
	c.waitForConvergence()
}

func TestReplicaRemovedWhileAbsentDeletesItself(t *testing.T) {
	for name, test := range map[string]struct{ leave, rejoin func(*cluster, *testNode) }{
		"down":        {func(_ *cluster, n *testNode) { n.Kill() }, func(_ *cluster, n *testNode) { n.start() }},
		"partitioned": {func(c *cluster, n *testNode) { c.partition(n) }, func(c *cluster, _ *testNode) { c.Heal() }},
		"no peer left": {func(c *cluster, n *testNode) { c.partition(n) }, func(c *cluster, n *testNode) {
			c.moveReplica(c.nodes[0], c.nodes[3])
			c.moveReplica(c.nodes[1], c.nodes[4])
			c.nodes[0].Kill()
			c.nodes[1].Kill()
			c.Heal()
			c.RunFor(5 * time.Second)
			require.Len(c.t, n.host.listReplicas(), 1)
			descriptor := c.waitForLeader(0).group.Descriptor()
			c.repeat(time.Second, func() { n.host.ObserveDescriptor(descriptor) })
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, clusterOptions{nodeCount: 5})
			n := c.nodes[2]
			test.leave(c, n)
			c.changeMember(reconfig.Remove, n)
			c.RunFor(time.Second)
			test.rejoin(c, n)
			c.waitUntil("the deletion", func() bool { return len(n.host.listReplicas()) == 0 })
		})
	}
}

// The survivors need the removed voter until they learn that its removal has committed.
func TestRemovedVoterReportsCommitOfItsRemoval(t *testing.T) {
	c := newCluster(t, clusterOptions{voterCount: 4})
	removalIndex := c.nodes[0].getLog().GetLastIndex() + 1
	c.Intercept(func(message simenv.Message) bool {
		return getKind(message) != kindHeartbeat && decodeRaftMessage(message).GetCommit() < removalIndex
	})
	c.changeMember(reconfig.Remove, c.nodes[3])
	c.nodes[0].Kill()
	c.RunFor(time.Millisecond)
	c.Intercept(nil)
	getCommitCount := watchPath("replica_commit_from_membership")
	c.write(0)
	require.NotZero(t, getCommitCount())
}

func TestSplitStopsServingBeforeRangeChanges(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	parent := c.waitForLeader(0)
	c.Intercept(func(message simenv.Message) bool {
		return decodeRaftMessage(message).GetType() != raftpb.MsgHeartbeatResp
	})
	parent.read(func() { t.Error("a read of the whole range completed after the split") })
	c.RunFor(time.Millisecond)
	require.NoError(t, c.tryChange(c.nodes[0], reconfig.Change{Kind: reconfig.Split, SplitPosition: 4, ChildID: 3}))
	require.True(t, parent.isClosed)
	require.True(t, c.tryWrite(4, 50*time.Millisecond), "the child elects a leader at once")
	c.Intercept(nil)
	c.writeMany(positionCount)

	lower, upper := c.waitForLeader(0), c.waitForLeader(4)
	require.Equal(t, keyspace.Range{Start: 0, End: 4}, lower.keys)
	require.Equal(t, keyspace.Range{Start: 4, End: positionCount}, upper.keys)
	require.Same(t, lower.node, upper.node)
	require.Equal(t, lower.group.Descriptor().Epoch, upper.group.Descriptor().Epoch)
}

func TestChildWaitsForLaggingParent(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	getInstallCount := watchPath("replica_snapshot_installed")
	c.nodes[2].StallDisk(800 * time.Millisecond)
	require.NoError(t, c.tryChange(c.nodes[0], reconfig.Change{Kind: reconfig.Split, SplitPosition: 4, ChildID: 3}))
	c.writeMany(positionCount)
	c.RunFor(500 * time.Millisecond)
	require.Len(t, c.nodes[2].host.GetReplicas(), 1)
	c.waitForConvergence()
	require.Zero(t, getInstallCount())
}

func TestParentSnapshotThatSkipsSplit(t *testing.T) {
	for name, isAnnounced := range map[string]bool{"creates the child": true, "loses the child if it is not announced": false} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, clusterOptions{tune: useSmallLimits})
			n := c.nodes[2]
			c.partition(n)
			require.NoError(t, c.tryChange(c.nodes[0], reconfig.Change{Kind: reconfig.Split, SplitPosition: 4, ChildID: 3}))
			stopLoad := c.startLoad(4*time.Millisecond, 2000)
			c.RunFor(4 * time.Second)
			stopLoad()
			getInstallCount := watchPath("replica_snapshot_installed")
			c.Intercept(func(message simenv.Message) bool { return isAnnounced || getKind(message) != kindSplitChild })
			c.Heal()
			if !isAnnounced {
				c.waitUntil("the loss of the child", func() bool { return c.findFollowerStatus(4, n).IsLost })
				for _, kind := range []reconfig.ChangeKind{reconfig.Remove, reconfig.AddLearner} {
					require.NoError(t, c.tryChange(c.waitForLeader(4).node, reconfig.Change{Kind: kind, ShardID: 3, NodeID: n.id, Address: n.Address()}))
				}
			}
			c.waitForConvergence()
			require.EqualValues(t, 2, getInstallCount())
		})
	}
}

func TestSingleVoterGrowsAndRestarts(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 3, voterCount: 1})
	c.nodes[0].LosePower()
	c.nodes[0].start()
	c.writeMany(positionCount)
	c.addVoter(c.nodes[1])
	require.ErrorIs(t, c.tryChange(c.nodes[0], reconfig.Change{Kind: reconfig.Remove, NodeID: c.nodes[1].id}), recovery.ErrTooFewVoters)
	c.addVoter(c.nodes[2])
	c.changeMember(reconfig.Remove, c.nodes[0])
	c.writeMany(positionCount)
	require.NotSame(t, c.nodes[0], c.waitForLeader(0).node)
}

func TestLeaderCommitsItsOwnRemoval(t *testing.T) {
	c := newCluster(t, clusterOptions{voterCount: 4})
	// The entry reaches the member that is being removed but does not commit, and that member wins the next election.
	c.Intercept(func(message simenv.Message) bool {
		m := decodeRaftMessage(message)
		return m.GetType() != raftpb.MsgAppResp || m.GetReject() || message.From == c.nodes[2].Address()
	})
	c.nodes[0].host.ApplyChange(reconfig.Change{Kind: reconfig.Remove, ShardID: firstShard, Epoch: 1, NodeID: c.nodes[1].id}, ignoreResult)
	c.waitUntil("the entry", func() bool { return c.nodes[1].getLog().GetLastIndex() > c.nodes[1].getStatus(firstShard).CommitIndex })
	c.nodes[0].Kill()
	c.Intercept(func(message simenv.Message) bool {
		return decodeRaftMessage(message).GetType() != raftpb.MsgPreVote || message.From == c.nodes[1].Address() || len(c.nodes[1].machines) == 0
	})
	c.waitUntil("the deletion", func() bool { return len(c.nodes[1].host.listReplicas()) == 0 })
	require.True(t, c.tryWrite(0, 300*time.Millisecond))
}

// The learner waits for the dead voter (S15). As a fourth voter it would block that one's demotion.
func TestRestartedLearnerIsNotPromotedBeforeItRejoins(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 4})
	leader, dead, learner := c.nodes[0], c.nodes[1], c.nodes[3]
	c.changeMember(reconfig.AddLearner, learner)
	c.waitUntil("the learner to catch up", func() bool { return c.findFollowerStatus(0, learner).IsCaughtUp })
	dead.Kill()
	learner.Kill()
	learner.start()
	c.RunFor(50 * time.Millisecond)
	promotion := reconfig.Change{Kind: reconfig.Promote, ShardID: firstShard, Epoch: leader.getStatus(firstShard).Descriptor.Epoch, NodeID: learner.id}
	require.ErrorIs(t, c.tryChange(leader, promotion), ErrNotCaughtUp)
	c.write(0)
}
