package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/replication/codec"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

const unconfirmedChild = keyspace.ShardID(3)

// keepChildUnconfirmed drops the Raft messages of unconfirmedChild, and those for which isDropped is true.
func (c *cluster) keepChildUnconfirmed(isDropped func(simenv.Message) bool) {
	c.Intercept(func(message simenv.Message) bool {
		e, _ := codec.Decode(message.Data, readEnvelope)
		return getKind(message) != kindRaft || e.shard != unconfirmedChild && !isDropped(message)
	})
}

// The export would wait for the split's operation, and then send a store without the child's rows.
func TestSnapshotThatIsDueDuringASplitWaitsForTheChild(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	leader, lagging := c.nodes[0].host.replicas[firstShard], c.nodes[2]
	c.keepChildUnconfirmed(func(message simenv.Message) bool { return message.To == lagging.Address() })
	c.nodes[0].host.ApplyChange(reconfig.Change{Kind: reconfig.Split, ShardID: firstShard, Epoch: 1, SplitPosition: 4, ChildID: unconfirmedChild}, ignoreResult)
	require.True(t, c.RunUntil(func() bool { return leader.isSplitting }, time.Second))
	leader.offerSnapshot(leader.findFollower(3))
	c.RunFor(time.Second)
	require.Equal(t, keyspace.Range{End: positionCount}, lagging.getStatus(firstShard).Descriptor.Range)
}

func TestChildOfRelease71cff9eHoldsBackItsParent(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.keepChildUnconfirmed(func(simenv.Message) bool { return false })
	require.NoError(t, c.tryChange(c.nodes[0], reconfig.Change{Kind: reconfig.Split, SplitPosition: 4, ChildID: unconfirmedChild}))
	c.RunFor(time.Second)
	for _, n := range c.nodes {
		child := n.host.replicas[unconfirmedChild]
		child.log.Append(raftlog.Write{Metadata: codec.AppendMembership([]byte{codec.FormatVersion, 0}, child.registration.Membership)}, nil)
		c.RunFor(100 * time.Millisecond)
		n.restartOn(n.copyDisk())
	}
	leader := c.waitForLeader(0).node
	follower := leader.getStatus(firstShard).Followers[0]
	require.ErrorIs(t, c.tryChange(leader, reconfig.Change{Kind: reconfig.Remove, NodeID: follower.NodeID}), ErrTimeout)
}

// Every announcement of the child to the follower is lost.
func TestFollowerThatIgnoresAnnouncedChildrenLosesNothing(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.writeMany(positionCount)
	lagging, isLagging := c.nodes[2], true
	c.Intercept(func(message simenv.Message) bool {
		return message.To != lagging.Address() || getKind(message) != kindSplitChild && (getKind(message) != kindRaft || !isLagging)
	})
	c.splitShard(4, unconfirmedChild)
	c.writeMany(positionCount)
	leader := c.nodes[0].host.replicas[firstShard]
	leader.log.Append(raftlog.Write{Truncate: leader.checkpoint.index}, nil)
	isLagging = false
	getSnapshotCount := watchPath("replica_snapshot_installed")
	c.waitUntil("the loss of the child's replica", func() bool { return c.findFollowerStatus(4, lagging).IsLost })
	require.NotZero(t, getSnapshotCount())
	for _, kind := range []reconfig.ChangeKind{reconfig.Remove, reconfig.AddLearner, reconfig.Promote} {
		c.changeMemberAt(4, kind, lagging)
	}
	c.waitForConvergence()
}

// An old copy of one of two voters awaits the learner. The parent may be unable to bring that one its split, since it waits for the child.
func TestChildAnnouncesItselfToAnAwaitedLearner(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.writeMany(positionCount)
	learner := c.nodes[2]
	learner.Kill()
	c.splitShard(4, unconfirmedChild)
	c.writeMany(positionCount)
	old := c.nodes[0].copyDisk()
	c.RunFor(5 * time.Second)
	c.nodes[1].Kill()
	c.nodes[0].restoreDisk(old)
	c.blockShard(firstShard, learner)
	for _, n := range c.nodes {
		n.start()
	}
	c.write(4)
}

// The leader may restart with the child's registration, but without its store or the split's commit index.
// The split then commits again only after the other voter has received a snapshot.
func TestInterruptedSplitCompletesBesideAnOldCopy(t *testing.T) {
	for operationCount, isInterrupted := 1, true; isInterrupted; operationCount++ {
		c := newCluster(t, clusterOptions{voterCount: 2})
		leader, restored := c.nodes[0], c.nodes[1]
		old := restored.copyDisk()
		c.writeMany(positionCount)
		leader.truncateLog()
		leader.CrashAtDiskOperation(operationCount, simenv.CrashMode{LosesPower: true}, func() {})
		leader.host.ApplyChange(reconfig.Change{Kind: reconfig.Split, ShardID: firstShard, Epoch: 1, SplitPosition: 4, ChildID: unconfirmedChild}, ignoreResult)
		isInterrupted = c.RunUntil(func() bool { return leader.Process() == nil }, time.Second)
		if isInterrupted {
			restored.restartOn(old)
			leader.start()
			c.writeMany(positionCount)
			c.waitForConvergence()
		}
	}
}

// The restarted child has no leader, but an earlier one has committed its last entry.
func TestChildWhoseLastCommitIsAMembershipChangeDoesNotBlockItsParent(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 4})
	c.splitShard(4, unconfirmedChild)
	c.changeMemberAt(4, reconfig.AddLearner, c.nodes[3])
	c.RunFor(15 * time.Second)
	c.keepChildUnconfirmed(func(simenv.Message) bool { return false })
	for _, n := range c.nodes {
		n.Kill()
		n.start()
	}
	c.addVoter(c.nodes[3])
	require.Empty(t, c.listLeaders(4))
}
