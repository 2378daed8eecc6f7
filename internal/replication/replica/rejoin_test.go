package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/replication/codec"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// blockRaft drops the Raft messages from and to the given nodes. They still answer rejoin requests.
func (c *cluster) blockRaft(nodes ...*testNode) {
	c.Intercept(func(message simenv.Message) bool {
		for _, n := range nodes {
			if message.Channel == transport.ChannelRaft && (message.From == n.Address() || message.To == n.Address()) {
				return false
			}
		}
		return true
	})
}

// writeWithoutNode2 leaves an acknowledged write on nodes 0 and 1 only, then gives node 1 an image from before it.
func (c *cluster) writeWithoutNode2(image diskImage) {
	c.partition(c.nodes[2])
	c.write(0)
	c.nodes[1].restoreDisk(image)
}

func TestOldDiskDoesNotElectStalePeer(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.writeWithoutNode2(c.nodes[1].copyDisk())
	c.nodes[0].Kill()
	c.Heal()
	c.nodes[1].start()
	require.False(t, c.tryWrite(0, 10*time.Second))
	require.ErrorContains(t, c.nodes[1].host.CheckReadiness(), "node-0")
	require.Equal(t, []keyspace.Address{"node-0"}, keyspace.ListAddresses(c.nodes[1].getStatus(firstShard).AwaitedVoters))

	c.nodes[0].start()
	c.write(0)
	c.waitForConvergence()
}

func TestOldDiskDropsVotesBelowFloor(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	getDropCount, getBumpCount := watchPath("rejoin_vote_dropped"), watchPath("rejoin_old_disk")
	c.writeWithoutNode2(c.nodes[1].copyDisk())
	c.blockRaft(c.nodes[0])
	c.Heal()
	c.nodes[1].start()
	require.False(t, c.tryWrite(0, 10*time.Second))
	require.NotZero(t, getDropCount())
	require.NotZero(t, getBumpCount())

	c.Intercept(nil)
	c.write(0)
	c.waitForConvergence()
}

func TestOldDiskWithLongerLogFromEarlierTerm(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.partition(c.nodes[0])
	for range 20 {
		c.nodes[0].machines[firstShard].write(0, 0, func() {})
	}
	c.RunFor(100 * time.Millisecond)
	image, staleLastIndex := c.nodes[0].copyDisk(), c.nodes[0].getLog().GetLastIndex()
	c.write(0)
	c.Heal()
	c.waitForConvergence()
	require.Less(t, c.nodes[0].getLog().GetLastIndex(), staleLastIndex)

	getBumpCount, getGuardCount := watchPath("rejoin_old_disk"), watchPath("rejoin_unverified_commit")
	c.nodes[0].restoreDisk(image)
	c.nodes[0].start()
	c.waitForConvergence()
	c.write(0)
	require.NotZero(t, getBumpCount())
	require.Zero(t, getGuardCount(), "rule 1 deposes the leader before its first heartbeat")
}

func TestFiveVotersWaitForLeadersAnswer(t *testing.T) {
	c := newCluster(t, clusterOptions{voterCount: 5})
	image := c.nodes[1].copyDisk()
	// The leader counts node 1's acknowledgement of an entry that no other follower has.
	c.partition(c.nodes[:2]...)
	c.nodes[0].machines[firstShard].write(0, 0, func() {})
	c.RunFor(20 * time.Millisecond)
	c.nodes[1].restoreDisk(image)
	c.Heal()
	c.partition(c.nodes[0])
	c.nodes[1].start()
	c.Intercept(func(message simenv.Message) bool {
		if message.From == c.nodes[1].Address() && message.Channel == transport.ChannelRaft {
			require.False(t, c.nodes[1].host.replicas[firstShard].membership.HasVoter(1), "node 1 takes part in Raft while node 0 is a voter")
		}
		return true
	})
	c.write(0)
	require.Equal(t, []keyspace.Address{"node-0"}, keyspace.ListAddresses(c.nodes[1].getStatus(firstShard).AwaitedVoters))
	c.waitUntil("node 1 to rejoin after the demotion of node 0", func() bool { return c.nodes[1].host.CheckReadiness() == nil })
	c.Intercept(nil)
	c.Heal()
	c.waitForConvergence()
}

func TestFloorFallsWhenLeaderLosesUnsyncedEntry(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	getLoweredCount := watchPath("rejoin_floor_lowered")
	c.blockRaft(c.nodes[0])
	c.nodes[0].StallDisk(500 * time.Millisecond)
	c.nodes[0].machines[firstShard].write(0, 0, func() {})
	for _, n := range c.nodes[1:] {
		n.Kill()
		n.start()
	}
	c.RunFor(300 * time.Millisecond)
	require.Error(t, c.nodes[1].host.CheckReadiness())
	c.nodes[0].LosePower()
	c.nodes[0].start()
	c.write(0)
	require.NotZero(t, getLoweredCount())
}

func TestPowerLossOfAllNodesWithOneDiskErased(t *testing.T) {
	for erased := range 3 {
		c := newCluster(t, clusterOptions{seed: uint64(erased)})
		stopLoad := c.startLoad(time.Millisecond, 0)
		c.RunFor(100 * time.Millisecond)
		for _, n := range c.nodes {
			n.LosePower()
		}
		stopLoad()
		c.nodes[erased].eraseDisk()
		for _, n := range c.nodes {
			n.start()
		}
		c.writeMany(positionCount)
		require.Empty(t, c.nodes[erased].host.GetReplicas())
		c.addVoter(c.nodes[erased])
		c.waitForConvergence()
	}
}

// rebuildLostMember replaces the lost member at n's address, as placement would.
func (c *cluster) rebuildLostMember(n *testNode) {
	c.waitUntil("a lost follower", func() bool { return c.findFollowerStatus(0, n).IsLost })
	lost := c.findFollowerStatus(0, n)
	c.waitUntil("the removal", func() bool {
		return c.tryChange(c.waitForLeader(0).node, reconfig.Change{Kind: reconfig.Remove, NodeID: lost.NodeID}) == nil
	})
	c.addVoter(n)
	c.waitForConvergence()
	require.EqualValues(c.t, 4, n.getStatus(firstShard).ReplicaID)
}

func TestBootstrapNeverRecreatesVoter(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 4})
	descriptor := c.nodes[0].getStatus(firstShard).Descriptor
	bootstrap := func(n *testNode) (err error) {
		isDone := false
		n.host.Bootstrap(descriptor, func(result error) { err, isDone = result, true })
		c.waitUntil("Bootstrap", func() bool { return isDone })
		return err
	}
	require.NoError(t, bootstrap(c.nodes[1]))
	c.waitForConvergence()

	c.addVoter(c.nodes[3])
	c.changeMember(reconfig.Remove, c.nodes[1])
	c.waitUntil("the deletion", func() bool { return len(c.nodes[1].host.listReplicas()) == 0 })
	c.nodes[1].LosePower()
	c.nodes[1].start()
	require.NoError(t, bootstrap(c.nodes[1]))
	require.Empty(t, c.nodes[1].host.GetReplicas())

	c.nodes[2].eraseDisk()
	c.nodes[2].start()
	require.ErrorIs(t, bootstrap(c.nodes[2]), ErrInvalidChange)
	require.Empty(t, c.nodes[2].host.GetReplicas())
}

func TestOldDiskSwitchesToNewerMembership(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 5})
	image := c.nodes[2].copyDisk()
	for i := range 2 {
		c.addVoter(c.nodes[3+i])
		c.changeMember(reconfig.Remove, c.nodes[i])
	}
	c.write(0)
	// Only a tombstone can tell the old disk of its current peers.
	c.nodes[0].Kill()
	c.nodes[2].restoreDisk(image)
	c.nodes[2].start()
	c.waitForConvergence()
}

// requireWaitForNode0 leaves an acknowledged write on voters 0 and 3 only, kills node 0 and restarts node 3 on image.
func (c *cluster) requireWaitForNode0(image diskImage) {
	c.t.Helper()
	c.changeMember(reconfig.Remove, c.nodes[1])
	c.waitForConvergence()
	c.partition(c.nodes[2])
	c.write(0)
	c.nodes[0].Kill()
	c.nodes[3].restoreDisk(image)
	c.nodes[3].start()
	c.Heal()
	require.False(c.t, c.tryWrite(0, 10*time.Second), "nodes 2 and 3 commit without an acknowledged write")
}

func TestOldDiskWithoutReplicaIsLost(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 4})
	image := c.nodes[3].copyDisk()
	c.addVoter(c.nodes[3])
	c.requireWaitForNode0(image)
	require.Empty(t, c.nodes[3].host.GetReplicas())
	require.Equal(t, []keyspace.Address{"node-0"}, keyspace.ListAddresses(c.nodes[2].getStatus(firstShard).AwaitedVoters))
	c.nodes[0].start()
	c.write(0)
	c.addVoter(c.nodes[3])
	c.waitForConvergence()
}

func TestNewLearnerAndSplitChildDoNotWaitForDeadVoter(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 4})
	c.nodes[2].Kill()
	c.addVoter(c.nodes[3])
	require.NoError(t, c.tryChange(c.nodes[0], reconfig.Change{Kind: reconfig.Split, SplitPosition: 4, ChildID: 3}))
	c.writeMany(positionCount)
	c.waitForConvergence()
}

func TestReplayedSplitChildAsks(t *testing.T) {
	const child = 3
	c := newCluster(t, clusterOptions{})
	image := c.nodes[1].copyDisk()
	require.NoError(t, c.tryChange(c.nodes[0], reconfig.Change{Kind: reconfig.Split, SplitPosition: 4, ChildID: child}))
	c.waitUntil("the child on node 2", func() bool { return c.nodes[2].machines[child] != nil })
	c.Intercept(func(message simenv.Message) bool {
		e, _ := codec.Decode(message.Data, readEnvelope)
		return e.shard != child || message.To != c.nodes[2].Address()
	})
	c.write(4)

	// Node 1 replays the split, and cannot learn of that write from node 0.
	c.Intercept(func(message simenv.Message) bool {
		e, _ := codec.Decode(message.Data, readEnvelope)
		return e.shard != child || message.From != c.nodes[0].Address()
	})
	getAskCount := watchPath("rejoin_split_child_asks")
	c.nodes[1].restoreDisk(image)
	c.nodes[1].start()
	c.waitUntil("the child on node 1", func() bool { return c.nodes[1].machines[child] != nil })
	require.EqualValues(t, 1, getAskCount())
	c.nodes[0].Kill()
	c.Intercept(nil)
	require.False(t, c.tryWrite(4, 5*time.Second))
	c.nodes[0].start()
	c.waitForConvergence()
}

func TestMessagesOfEarlierProcessAreDropped(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	image := c.nodes[1].copyDisk()
	c.nodes[2].Pause()
	var delayed []simenv.Message
	c.Intercept(func(message simenv.Message) bool {
		if message.From == c.nodes[1].Address() {
			delayed = append(delayed, message)
		}
		return decodeRaftMessage(message).GetType() != raftpb.MsgAppResp
	})
	c.nodes[0].machines[firstShard].write(0, 0, func() { t.Error("an acknowledgement that the disk has forgotten was counted") })
	c.RunFor(300 * time.Millisecond)
	c.Intercept(nil)
	c.nodes[1].restoreDisk(image)
	c.nodes[1].start()
	c.RunFor(300 * time.Millisecond)
	for _, message := range delayed {
		c.Deliver(message)
	}
	c.RunFor(100 * time.Millisecond)
	require.Equal(t, c.nodes[1].host.process, c.nodes[0].host.peers.GetStatus(keyspace.Replica{NodeID: c.nodes[1].id, Address: c.nodes[1].Address()}).Process)
}

// The leader sends the new process a heartbeat for the old one's log, and steps down before it responds.
func TestDelayedHeartbeatDoesNotCommitWhatAnOldDiskLacks(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	leader, restored := c.nodes[0], c.nodes[1]
	image := restored.copyDisk()
	c.writeMany(positionCount)
	c.waitForConvergence()
	restored.restoreDisk(image)
	var delayed []simenv.Message
	c.Intercept(func(message simenv.Message) bool {
		if message.From == leader.Address() && message.To == restored.Address() && getKind(message) == kindHeartbeat {
			delayed = append(delayed, message)
		}
		return message.Channel != transport.ChannelRaft && (getKind(message) != kindRejoinRequest || leader.getStatus(firstShard).Leader == "")
	})
	restored.start()
	c.RunFor(500 * time.Millisecond)
	r := leader.host.replicas[firstShard]
	r.loop.Post(func() { r.stepDown("test") })
	c.waitUntil("the rejoin", func() bool { return restored.host.replicas[firstShard].node != nil })
	getUnverifiedCount := watchPath("rejoin_unverified_commit")
	for _, message := range delayed {
		c.Deliver(message)
	}
	c.RunFor(10 * time.Millisecond)
	require.NotZero(t, getUnverifiedCount())
	c.Intercept(nil)
	c.write(0)
	c.waitForConvergence()
}

func TestCorruptReplicaIsRebuiltUnderNewID(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.writeMany(positionCount)
	c.nodes[0].failMachine(firstShard, storage.ErrCorrupt)
	c.RunFor(time.Millisecond)
	require.ErrorContains(t, c.nodes[0].host.CheckReadiness(), "unusable")
	c.write(0)
	c.rebuildLostMember(c.nodes[0])
}

func TestUnclassifiedFailureOfEveryReplicaOnlyRestartsThem(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.writeMany(positionCount)
	expected := c.waitForLeader(0).group.Descriptor()
	for range 2 * maxReadFailureCount {
		former := map[*testNode]*listMachine{}
		for _, n := range c.nodes {
			former[n] = n.machines[firstShard]
			n.failMachine(firstShard, errUnclassified)
		}
		c.RunFor(time.Millisecond)
		require.Empty(t, c.listLeaders(0))
		c.write(0)
		c.waitForConvergence()
		for _, n := range c.nodes {
			require.NotSame(t, former[n], n.machines[firstShard])
		}
	}
	require.Equal(t, expected, c.waitForLeader(0).group.Descriptor())
}

func TestCorruptionOfEveryReplicaDeletesNoData(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.writeMany(positionCount)
	for _, n := range c.nodes {
		n.failMachine(firstShard, storage.ErrCorrupt)
	}
	require.False(t, c.tryWrite(0, 5*time.Second))
	for _, n := range c.nodes {
		n.Kill()
	}
	for _, n := range c.nodes {
		n.start()
	}
	c.waitForConvergence()
}

// A learner cannot campaign, so its log must not become the floor.
func TestEntryOnlyAtPromotedLearnerDoesNotBlockElections(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 3, voterCount: 2})
	leader, learner := c.nodes[0], c.nodes[2]
	c.changeMember(reconfig.AddLearner, learner)
	c.waitForConvergence()
	c.waitUntil("the learner to catch up", func() bool { return c.findFollowerStatus(0, learner).IsCaughtUp })
	promotionIndex := leader.getLog().GetLastIndex() + 1
	c.Intercept(func(message simenv.Message) bool {
		m := decodeRaftMessage(message)
		return m.GetType() != raftpb.MsgAppResp && (message.To == learner.Address() || m.GetIndex() < promotionIndex)
	})
	leader.host.ApplyChange(reconfig.Change{Kind: reconfig.Promote, ShardID: firstShard, Epoch: 2, NodeID: learner.id}, ignoreResult)
	c.RunFor(10 * time.Millisecond)
	leader.StallDisk(20 * time.Millisecond)
	leader.machines[firstShard].write(0, 0, func() {})
	c.RunFor(10 * time.Millisecond)
	leader.LosePower()
	c.Intercept(nil)
	leader.start()
	require.Equal(t, promotionIndex, leader.getLog().GetLastIndex())
	c.write(0)
}

// The old disk knows the leader as a learner, and its only other voter has lost its disk.
func TestOldDiskAsksALearnerThatHasBecomeLeader(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 4})
	erased, restored, promoted := c.nodes[0], c.nodes[1], c.nodes[2]
	c.changeMember(reconfig.Demote, promoted)
	c.write(0)
	c.waitForConvergence()
	image := restored.copyDisk()
	c.changeMember(reconfig.Promote, promoted)
	c.changeMember(reconfig.TransferLeadership, promoted)
	c.write(0)
	c.waitForConvergence()
	c.changeMember(reconfig.Remove, erased)
	erased.eraseDisk()
	erased.start()
	c.addVoter(c.nodes[3])

	restored.restoreDisk(image)
	restored.start()
	c.write(0)
	c.waitUntil("the old disk to rejoin", func() bool { return restored.host.CheckReadiness() == nil })
}
