package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/replication/codec"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// damageTwoParentsBeforeTheSplitApplies leaves one store and every log of the parent intact, but two of the child's voters without a log.
func (c *cluster) damageTwoParentsBeforeTheSplitApplies() {
	c.writeMany(positionCount)
	c.waitForConvergence()
	leader := c.nodes[0]
	splitIndex := leader.getLog().GetLastIndex() + 2
	leader.host.ApplyChange(reconfig.Change{Kind: reconfig.Split, ShardID: firstShard, Epoch: 1, SplitPosition: lostChildPosition, ChildID: lostChild}, ignoreResult)
	require.True(c.t, c.RunUntil(func() bool { return leader.host.replicas[firstShard].commitIndex == splitIndex }, waitTimeout))
	for _, n := range c.nodes[1:] {
		require.Nil(c.t, n.host.replicas[lostChild])
		n.failMachine(firstShard, storage.ErrCorrupt)
	}
}

func TestChildRecoversIfTwoParentsAreDamagedBeforeTheyApplyTheSplit(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.damageTwoParentsBeforeTheSplitApplies()
	c.writeMany(positionCount)
}

// After a restart, the two disks may be copies from before they acknowledged the child's commits.
func TestChildAwaitsACommandIfTwoDamagedParentsRestart(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.damageTwoParentsBeforeTheSplitApplies()
	c.RunFor(100 * time.Millisecond)
	for _, n := range c.nodes[1:] {
		n.Kill()
		for _, file := range n.Disk().ListFiles(n.getFirstStoreDirectory()) {
			n.Disk().Overwrite(file, []byte("bad block"), 0)
		}
		n.start()
	}
	c.recoverWithoutMajority(lostChildPosition, c.nodes[0])
	c.write(0)
}

// Node 2 is cut off while its parent is removed, and its process never has the child.
func TestVoterWhoseProcessSkippedTheSplitIsNoSecondLoss(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 4})
	faulty, skipping := c.nodes[0], c.nodes[2]
	c.partition(skipping)
	c.splitShard(lostChildPosition, lostChild)
	c.writeMany(positionCount)
	c.addVoter(c.nodes[3])
	c.changeMember(reconfig.Remove, skipping)
	c.blockShard(lostChild, skipping)
	c.Heal()
	c.waitUntil("the tombstone", func() bool { return skipping.host.registry.GetTombstone(firstShard).ID == 3 })
	require.Nil(t, skipping.host.replicas[lostChild])
	require.Len(t, c.nodes[1].getStatus(lostChild).Descriptor.ListVoters(), 3)
	faulty.eraseDisk()
	faulty.start()
	c.Intercept(nil)
	c.writeMany(positionCount)
}

// Node 2 is removed from the parent before it applies the split, and so never creates the child.
func TestChildThatAVoterNeverCreatedSurvivesOneDiskFault(t *testing.T) {
	const child, childPosition = keyspace.ShardID(3), keyspace.Position(4)
	for name, isErased := range map[string]bool{"empty disk": true, "disk from before the split": false} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, clusterOptions{nodeCount: 4})
			faulty, skipping := c.nodes[0], c.nodes[2]
			image := faulty.copyDisk()
			skipping.Kill()
			require.NoError(t, c.tryChange(faulty, reconfig.Change{Kind: reconfig.Split, SplitPosition: childPosition, ChildID: child}))
			c.write(childPosition)
			c.addVoter(c.nodes[3])
			c.changeMember(reconfig.Remove, skipping)
			if isErased {
				faulty.eraseDisk()
			} else {
				c.changeMember(reconfig.Remove, faulty)
				faulty.restoreDisk(image)
			}
			require.Len(t, c.nodes[1].getStatus(child).Descriptor.ListVoters(), 3)
			faulty.start()
			skipping.start()
			c.write(0)
			c.recoverWithoutMajority(childPosition, c.nodes[1])
		})
	}
}

// The child's forced membership is on one disk, so the parent's other replicas still hold the second copy of its rows.
func TestForcedEntryDoesNotConfirmAChild(t *testing.T) {
	const child, childPosition = keyspace.ShardID(3), keyspace.Position(4)
	c := newCluster(t, clusterOptions{})
	c.Intercept(func(message simenv.Message) bool {
		e, _ := codec.Decode(message.Data, readEnvelope)
		return message.Channel != transport.ChannelRaft || e.shard != child
	})
	require.NoError(t, c.tryChange(c.nodes[0], reconfig.Change{Kind: reconfig.Split, SplitPosition: childPosition, ChildID: child}))
	c.waitUntil("the child on node 2", func() bool { return c.nodes[2].machines[child] != nil })
	getForceCount := watchPath("recovery_membership_forced")
	c.nodes[2].failMachine(child, storage.ErrCorrupt)
	c.waitUntil("the forced entry", func() bool { return getForceCount() > 0 })
	for range 2 {
		c.RunFor(time.Second)
		require.Equal(t, c.nodes[0], c.waitForLeader(0).node)
		require.True(t, c.nodes[0].host.replicas[firstShard].hasUnconfirmedChild())
		c.nodes[0].Kill()
		c.nodes[0].start()
		c.changeMember(reconfig.TransferLeadership, c.nodes[0])
	}
	require.ErrorIs(t, c.tryChange(c.nodes[0], reconfig.Change{Kind: reconfig.Demote, NodeID: c.nodes[2].id}), ErrTimeout)

	c.Intercept(nil)
	c.write(childPosition)
	c.changeMember(reconfig.Demote, c.nodes[2])
}

// Node 2 hears nothing of the two ancestors, as when their snapshots wait for the grandchild's first commit.
func TestGrandchildReachesAVoterThatSkippedBothSplits(t *testing.T) {
	const child, grandchild, grandchildPosition = keyspace.ShardID(3), keyspace.ShardID(4), keyspace.Position(6)
	c := newCluster(t, clusterOptions{})
	isGrandchildCutOff := true
	c.Intercept(func(message simenv.Message) bool {
		e, _ := codec.Decode(message.Data, readEnvelope)
		if message.Channel != transport.ChannelRaft || e.shard == 0 {
			return true
		}
		if e.shard == grandchild {
			return !isGrandchildCutOff
		}
		return message.To != c.nodes[2].Address()
	})
	require.NoError(t, c.tryChange(c.nodes[0], reconfig.Change{Kind: reconfig.Split, SplitPosition: 4, ChildID: child}))
	c.write(grandchildPosition)
	c.waitForLeader(grandchildPosition).node.host.ApplyChange(reconfig.Change{Kind: reconfig.Split, ShardID: child, Epoch: 2, SplitPosition: grandchildPosition, ChildID: grandchild}, ignoreResult)
	c.waitUntil("the grandchild on node 1", func() bool { return c.nodes[1].machines[grandchild] != nil })
	c.nodes[1].failMachine(grandchild, storage.ErrCorrupt)
	isGrandchildCutOff = false
	c.write(grandchildPosition)
	require.Nil(t, c.nodes[2].host.replicas[child])
}
