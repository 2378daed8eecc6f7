package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/replication/codec"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// blockShard drops the Raft messages of shard to n, so that its leader does not learn that n lacks the replica.
func (c *cluster) blockShard(shard keyspace.ShardID, n *testNode) {
	c.Intercept(func(message simenv.Message) bool {
		e, _ := codec.Decode(message.Data, readEnvelope)
		return message.Channel != transport.ChannelRaft || e.shard != shard || message.To != n.Address()
	})
}

// recoverWithoutMajority requires that the shard at position waits and says why, that a plain
// command is not enough, and that it has every commit once the operator has accepted a loss.
func (c *cluster) recoverWithoutMajority(position keyspace.Position, survivor *testNode) {
	c.t.Helper()
	require.False(c.t, c.tryWrite(position, 15*time.Second))
	require.ErrorIs(c.t, survivor.host.CheckReadiness(), recovery.ErrNeedsOperator)
	require.ErrorContains(c.t, survivor.host.CheckReadiness(), "--accept-loss")
	progress, err := c.tryDeclareLost(false)
	require.ErrorIs(c.t, err, recovery.ErrIncomplete)
	require.ErrorIs(c.t, progress.Results[len(progress.Results)-1].Err, recovery.ErrMajorityMissing)
	progress, err = c.tryDeclareLost(true)
	require.NoError(c.t, err, "%+v", progress.Results)
	c.write(position)
}

// The disk of node 2 has skipped the split, but a copy from before the split would look the same.
func TestSkippedSplitIsASecondLossAfterTheFirstVotersLeave(t *testing.T) {
	const child, childPosition = keyspace.ShardID(3), keyspace.Position(4)
	for name, test := range map[string]struct{ isRemoved, keepsRunning bool }{
		"corrupt parent": {}, "parent removed twice": {isRemoved: true}, "not if its process keeps running": {keepsRunning: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, clusterOptions{nodeCount: 5})
			skipping, faulty, survivor := c.nodes[2], c.nodes[3], c.nodes[4]
			c.blockShard(child, skipping)
			if test.isRemoved {
				skipping.Kill()
			} else {
				c.partition(skipping)
				skipping.failMachine(firstShard, storage.ErrCorrupt)
			}
			require.NoError(t, c.tryChange(c.nodes[0], reconfig.Change{Kind: reconfig.Split, SplitPosition: childPosition, ChildID: child}))
			c.write(childPosition)
			if test.isRemoved {
				c.changeMember(reconfig.Remove, skipping)
				skipping.start()
				c.addVoter(skipping)
				c.changeMember(reconfig.Remove, skipping)
				c.waitUntil("the second tombstone", func() bool { return skipping.host.registry.GetTombstone(firstShard).ID == 4 })
				skipping.Kill()
				skipping.start()
				c.partition(skipping)
			}
			for i, added := range []*testNode{faulty, survivor} {
				c.changeMemberAt(childPosition, reconfig.AddLearner, added)
				c.changeMemberAt(childPosition, reconfig.Promote, added)
				c.changeMemberAt(childPosition, reconfig.TransferLeadership, added)
				c.changeMemberAt(childPosition, reconfig.Remove, c.nodes[i])
			}
			c.write(childPosition)
			require.Nil(t, skipping.host.replicas[child])
			require.Len(t, survivor.getStatus(child).Descriptor.ListVoters(), 3)

			faulty.eraseDisk()
			if !test.isRemoved && !test.keepsRunning {
				// Only its process could show that it never had the child.
				skipping.Kill()
				for _, file := range skipping.Disk().ListFiles(skipping.getFirstStoreDirectory()) {
					skipping.Disk().Overwrite(file, []byte("bad block"), 0)
				}
				skipping.start()
			}
			c.Intercept(nil)
			c.Heal()
			faulty.start()
			if test.keepsRunning {
				c.write(childPosition)
			} else {
				c.recoverWithoutMajority(childPosition, survivor)
			}
		})
	}
}

// Node 2 skips the split under release 71cff9e, whose tombstone has no range, and is then upgraded.
func TestSkippedSplitWithVersion1TombstoneSurvivesOneDiskFault(t *testing.T) {
	const child, childPosition = keyspace.ShardID(3), keyspace.Position(4)
	c := newCluster(t, clusterOptions{nodeCount: 4})
	faulty, skipping := c.nodes[0], c.nodes[2]
	c.blockShard(child, skipping)
	skipping.Kill()
	require.NoError(t, c.tryChange(faulty, reconfig.Change{Kind: reconfig.Split, SplitPosition: childPosition, ChildID: child}))
	c.write(childPosition)
	c.addVoter(c.nodes[3])
	c.changeMember(reconfig.Remove, skipping)
	skipping.start()
	c.waitUntil("the tombstone", func() bool { return skipping.host.registry.GetTombstone(firstShard).ID == 3 })
	isDurable := false
	metadata := codec.AppendMembership([]byte{codec.FormatVersion, 1}, skipping.host.registry.GetTombstone(firstShard).Membership)
	skipping.host.log.OpenGroup(raftlog.GroupID{Shard: firstShard, Replica: 3}).Append(raftlog.Write{Metadata: metadata}, func() { isDurable = true })
	c.waitUntil("the version 1 tombstone", func() bool { return isDurable })
	require.Len(t, c.nodes[1].getStatus(child).Descriptor.ListVoters(), 3)

	skipping.Kill()
	faulty.eraseDisk()
	c.Intercept(nil)
	skipping.start()
	faulty.start()
	c.write(0)
	c.recoverWithoutMajority(childPosition, c.nodes[1])
}

// Node 3 is a learner at the split, and is promoted in the child. Its old copy and an empty disk are two faults.
func TestOldCopyOfPromotedLearnerBesideEmptyDiskWaits(t *testing.T) {
	const child, childPosition = keyspace.ShardID(3), keyspace.Position(4)
	c := newCluster(t, clusterOptions{nodeCount: 4})
	erased, lagging, restored := c.nodes[0], c.nodes[1], c.nodes[3]
	c.changeMember(reconfig.AddLearner, restored)
	c.waitForConvergence()
	image := restored.copyDisk()
	require.NoError(t, c.tryChange(erased, reconfig.Change{Kind: reconfig.Split, SplitPosition: childPosition, ChildID: child}))
	c.write(childPosition)
	c.changeMemberAt(childPosition, reconfig.Promote, restored)
	c.changeMemberAt(childPosition, reconfig.Remove, c.nodes[2])
	c.changeMember(reconfig.Remove, restored)
	c.write(childPosition)
	c.RunFor(100 * time.Millisecond)
	lagging.Kill()
	c.write(childPosition)
	erased.eraseDisk()
	restored.restoreDisk(image)
	for _, n := range []*testNode{erased, lagging, restored} {
		n.start()
	}
	require.False(t, c.tryWrite(childPosition, waitTimeout))
}

// Node 3 is a first voter of the child, and acknowledges its last commit. Its copy has no replica.
func TestOldCopyOfFirstVoterBesideEmptyDiskWaits(t *testing.T) {
	const child, childPosition = keyspace.ShardID(3), keyspace.Position(4)
	c := newCluster(t, clusterOptions{nodeCount: 4})
	erased, lagging, restored := c.nodes[0], c.nodes[1], c.nodes[3]
	c.write(0)
	oldImage := restored.copyDisk()
	c.addVoter(restored)
	c.changeMember(reconfig.Remove, c.nodes[2])
	require.NoError(t, c.tryChange(erased, reconfig.Change{Kind: reconfig.Split, SplitPosition: childPosition, ChildID: child}))
	c.write(childPosition)
	c.waitForConvergence()
	lagging.Kill()
	c.write(childPosition)
	currentImage := restored.copyDisk()
	erased.eraseDisk()
	restored.restoreDisk(oldImage)
	for _, n := range []*testNode{erased, lagging, restored} {
		n.start()
	}
	require.False(t, c.tryWrite(childPosition, waitTimeout))
	require.ErrorIs(t, lagging.getStatus(child).BlockingError, recovery.ErrNeedsOperator)
	restored.restoreDisk(currentImage)
	restored.start()
	c.write(childPosition)
}
