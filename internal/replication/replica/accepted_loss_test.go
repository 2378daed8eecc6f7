package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// splitShard gives the keys of firstShard from position on to child, and waits until that commits.
func (c *cluster) splitShard(position keyspace.Position, child keyspace.ShardID) {
	c.t.Helper()
	c.waitUntil("the split", func() bool {
		return c.tryChange(c.waitForLeader(0).node, reconfig.Change{Kind: reconfig.Split, SplitPosition: position, ChildID: child}) == nil
	})
	c.waitForLeader(position)
}

// listInDirectory plays the report of the leader of position.
func (c *cluster) listInDirectory(position keyspace.Position) {
	descriptor := c.waitForLeader(position).group.Descriptor()
	c.directory[descriptor.ID] = descriptor
}

// requireShards requires that each position commits in the expected shard, and has kept its values.
func (c *cluster) requireShards(expected [positionCount]keyspace.ShardID) {
	c.t.Helper()
	for position, shard := range expected {
		c.write(keyspace.Position(position))
		require.Equal(c.t, shard, c.waitForLeader(keyspace.Position(position)).group.Descriptor().ID, "position %d", position)
	}
	c.waitForConvergence()
}

func TestAcceptedLossOfASplitLeavesEveryKeyWithAShard(t *testing.T) {
	for name, test := range map[string]struct {
		// listed holds a position of each child that the directory lists.
		listed   []keyspace.Position
		expected [positionCount]keyspace.ShardID
	}{
		"no child is known":  {nil, [...]keyspace.ShardID{2, 2, 2, 2, 2, 2, 2, 2}},
		"the lower is known": {[]keyspace.Position{4}, [...]keyspace.ShardID{2, 2, 2, 2, 4, 4, 4, 4}},
		"the upper is known": {[]keyspace.Position{6}, [...]keyspace.ShardID{2, 2, 2, 2, 2, 2, 3, 3}},
		"both are known":     {[]keyspace.Position{4, 6}, [...]keyspace.ShardID{2, 2, 2, 2, 4, 4, 3, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, clusterOptions{nodeCount: 4})
			c.writeMany(positionCount)
			c.waitForConvergence()
			c.loseQuorumAndCommit(func() {
				c.splitShard(6, 3)
				c.splitShard(4, 4)
				for _, position := range test.listed {
					c.listInDirectory(position)
				}
			})
			_, err := c.tryDeclareLost(true, c.nodes[:2]...)
			require.NoError(t, err)
			c.requireShards(test.expected)
		})
	}
}

// The lower child has moved to nodes that survive. The upper one is lost with the parent's newer logs.
func TestAcceptedLossOfASplitLeavesASurvivingChildItsKeys(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 4})
	c.writeMany(positionCount)
	c.waitForConvergence()
	c.loseQuorumAndCommit(func() {
		c.splitShard(6, 3)
		c.listInDirectory(6)
		c.splitShard(4, 4)
		c.waitUntil("a learner", func() bool {
			return c.tryChange(c.waitForLeader(4).node, reconfig.Change{Kind: reconfig.AddLearner, ShardID: 4, NodeID: c.nodes[3].id, Address: c.nodes[3].Address()}) == nil
		})
		c.write(4)
		c.RunFor(time.Second)
	})
	_, err := c.tryDeclareLost(true, c.nodes[:2]...)
	require.NoError(t, err)
	c.requireShards([...]keyspace.ShardID{2, 2, 2, 2, 4, 4, 3, 3})
}

// Node 0's disk is an old copy and node 1 is gone, so only the learner has the last write.
func TestAcceptedLossKeepsTheCommitsOfALearner(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.changeMember(reconfig.Demote, c.nodes[2])
	c.waitForConvergence()
	image := c.nodes[0].copyDisk()
	c.writeMany(positionCount)
	c.waitForConvergence()
	c.nodes[1].Kill()
	c.nodes[0].restoreDisk(image)
	c.nodes[0].start()
	progress, _ := c.tryDeclareLost(false, c.nodes[1])
	require.ErrorIs(t, progress.Results[0].Err, recovery.ErrCommitsMissing)
	_, err := c.tryDeclareLost(true, c.nodes[1])
	require.NoError(t, err)
	c.writeMany(positionCount)
	c.waitForConvergence()
}

// Only node 3 has a store of the child. The directory lists it as a learner, or does not know that it has been added, or does not know the child.
func TestAcceptedLossCreatesNoChildAgainWhileAServerIsSilent(t *testing.T) {
	for name, test := range map[string]struct{ listsChild, listsLearner bool }{
		"a listed learner": {true, true}, "an unlisted member": {listsChild: true}, "an unlisted child": {},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, clusterOptions{nodeCount: 5})
			silent := c.nodes[3]
			c.writeMany(positionCount)
			c.waitForConvergence()
			c.loseQuorumAndCommit(func() {
				c.splitShard(4, 4)
				if test.listsChild {
					c.listInDirectory(4)
				}
				c.changeMemberAt(4, reconfig.AddLearner, silent)
				if test.listsLearner {
					c.listInDirectory(4)
				}
				c.write(4)
				c.RunFor(time.Second)
				silent.Kill()
				if !test.listsChild {
					// Node 2 must not hear of the split.
					c.nodes[0].Kill()
					c.nodes[1].Kill()
				}
			})
			getForceCount := watchPath("recovery_membership_forced")
			progress, err := c.tryDeclareLost(true, c.nodes[:2]...)
			require.Zero(t, getForceCount())
			require.ErrorIs(t, err, recovery.ErrIncomplete)
			require.ErrorContains(t, progress.Results[0].Err, string(silent.Address()))

			silent.start()
			_, err = c.tryDeclareLost(true, c.nodes[:2]...)
			require.NoError(t, err)
			c.requireShards([...]keyspace.ShardID{2, 2, 2, 2, 4, 4, 4, 4})
		})
	}
}
