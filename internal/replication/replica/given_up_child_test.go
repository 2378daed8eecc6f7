package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

var unsplitShards = [positionCount]keyspace.ShardID{2, 2, 2, 2, 2, 2, 2, 2}

// giveUpChild continues firstShard on nodes 0 and 4 from before its split. Node 3, which is down, has
// the child and no replica of the parent. prepareChild runs before the failure.
func giveUpChild(t *testing.T, prepareChild func(*cluster)) *cluster {
	c := newCluster(t, clusterOptions{nodeCount: 6})
	c.writeMany(positionCount)
	c.RunFor(time.Second)
	beforeSplit, retained := c.nodes[0].copyDisk(), c.history
	c.splitShard(idlePosition, idleShard)
	c.changeMemberAt(idlePosition, AddLearner, c.nodes[3])
	c.changeMemberAt(idlePosition, Promote, c.nodes[3])
	c.changeMemberAt(idlePosition, TransferLeadership, c.nodes[3])
	c.changeMemberAt(idlePosition, Remove, c.nodes[0])
	c.write(idlePosition)
	c.RunFor(time.Second)
	prepareChild(c)
	for _, n := range c.nodes {
		n.Kill()
	}
	c.history, c.nodes[3].hasOtherHistory = retained, true
	c.nodes[0].restoreDisk(beforeSplit)
	c.nodes[0].start()
	c.nodes[4].eraseDisk()
	c.nodes[4].start()
	c.nodes[5].eraseDisk()
	c.nodes[5].start()
	_, err := c.tryDeclareLost(true, c.nodes[1:4]...)
	require.NoError(t, err)
	c.requireShards(unsplitShards)
	return c
}

func TestSecondAcceptedLossRecoversNoChildThatTheFirstGaveUp(t *testing.T) {
	for name, prepareChild := range map[string]func(*cluster){
		"ordinary child": func(*cluster) {},
		// Its term is then higher than the one that the parent gets.
		"child after an accepted loss": func(c *cluster) {
			for _, n := range c.nodes[:3] {
				n.Kill()
			}
			_, err := c.tryDeclareLost(true, c.nodes[:3]...)
			require.NoError(c.t, err)
			c.write(idlePosition)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := giveUpChild(t, prepareChild)
			c.nodes[3].start()
			getForceCount := watchPath("recovery_membership_forced")
			progress, err := c.tryDeclareLost(true, c.nodes[1:3]...)
			require.NoError(t, err)
			require.Equal(t, []keyspace.ShardID{idleShard}, progress.GivenUp)
			require.Zero(t, getForceCount())
			require.Len(t, c.listLeaders(idlePosition), 1)
			c.requireShards(unsplitShards)
		})
	}
}

// Node 0's disk and the directory are from the history that the first accepted loss has abandoned. The child is from the later one.
func TestChildKeepsItsKeysBesideAParentFromAnAbandonedHistory(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 6})
	c.writeMany(positionCount)
	c.listInDirectory(0)
	c.RunFor(time.Second)
	lagging, retained := c.nodes[2].copyDisk(), c.history
	c.writeMany(positionCount)
	c.RunFor(time.Second)
	for _, n := range c.nodes[:3] {
		n.Kill()
	}
	c.history = retained
	c.nodes[2].restoreDisk(lagging)
	c.nodes[2].start()
	_, err := c.tryDeclareLost(true, c.nodes[:2]...)
	require.NoError(t, err)
	c.splitShard(idlePosition, idleShard)
	c.changeMemberAt(idlePosition, AddLearner, c.nodes[5])
	c.changeMemberAt(idlePosition, Promote, c.nodes[5])
	c.write(idlePosition)
	c.RunFor(time.Second)

	for _, n := range c.nodes[2:5] {
		n.Kill()
	}
	c.nodes[0].hasOtherHistory = true
	c.nodes[0].start()
	progress, err := c.tryDeclareLost(true, c.nodes[1:5]...)
	require.NoError(t, err)
	require.Empty(t, progress.GivenUp)
	require.Equal(t, idleShard, c.waitForLeader(idlePosition).group.Descriptor().ID)
}

func TestLeaderNamesOnlyAnUnsplitChildOfItsOwnHistory(t *testing.T) {
	c := giveUpChild(t, func(*cluster) {})
	c.splitShard(4, 9)
	c.write(4)
	c.write(0)
	leader := c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool { return n.isRunning() && n.getStatus(firstShard).IsLeader })]
	child, parent := leader.getStatus(firstShard).Child, leader.host.replicas[firstShard].getPublishedState()
	require.NotNil(t, child)
	require.EqualValues(t, 9, child.ID)

	// Below cluster version 3, a restart leaves only the checkpoint's entry.
	truncated := parent
	truncated.checkpointHistory = recovery.History{Log: recovery.Log{Start: entryID{Index: child.Entry.Index + 1, Term: child.Entry.Term}}}
	require.Nil(t, leader.host.findAdjacentChild(truncated))

	require.NoError(t, c.tryChange(c.waitForLeader(4).node, Change{Kind: Split, ShardID: 9, SplitPosition: 6, ChildID: 10}))
	c.waitUntil("the second split", func() bool { return leader.getStatus(9).Descriptor.Range.End == 6 })
	require.Nil(t, leader.host.findAdjacentChild(parent))
}

// The returned child is no sign that the parent's log lacks a split, and gets no keys back from it.
func TestParentRecoversBesideItsGivenUpChild(t *testing.T) {
	for _, acceptsLoss := range []bool{false, true} {
		c := giveUpChild(t, func(*cluster) {})
		c.addVoter(c.nodes[5])
		c.nodes[3].start()
		c.RunFor(5 * time.Second)
		c.nodes[4].Kill()
		lost := []*testNode{c.nodes[1], c.nodes[2], c.nodes[4]}
		if c.nodes[0].Kill(); acceptsLoss {
			lost = append(lost, c.nodes[0])
		} else {
			c.nodes[0].start()
		}
		_, err := c.tryDeclareLost(acceptsLoss, lost...)
		require.NoError(t, err, "acceptsLoss=%t", acceptsLoss)
		for position := range keyspace.Position(positionCount) {
			c.write(position)
			require.Equal(t, firstShard, c.waitForLeader(position).group.Descriptor().ID, "position %d", position)
		}
	}
}

// Only the metadata group is current. The old copies elect a leader, and no server has the child.
func TestAcceptedLossCreatesTheChildOfALeadingOldParentAgain(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.writeMany(positionCount)
	c.RunFor(time.Second)
	beforeSplit, retained := c.copyDisks(), c.history
	c.splitShard(4, 4)
	c.write(4)
	c.listInDirectory(0)
	c.listInDirectory(4)
	for i, n := range c.nodes {
		n.restoreDisk(beforeSplit[i])
	}
	c.history = retained
	for _, n := range c.nodes {
		n.start()
	}
	c.write(0)

	progress, err := c.tryDeclareLost(false)
	require.ErrorIs(t, err, recovery.ErrIncomplete)
	require.ErrorIs(t, progress.Results[0].Err, recovery.ErrCommitsMissing)
	c.write(0)

	stopLoad := c.repeat(200*time.Microsecond, func() {
		for _, leader := range c.listLeaders(0) {
			leader.write(0, 0, func() {})
		}
	})
	_, err = c.tryDeclareLost(true)
	stopLoad()
	require.NoError(t, err)
	c.requireShards([...]keyspace.ShardID{2, 2, 2, 2, 4, 4, 4, 4})
}

// It passes only while the bug exists. Node 3's own surveys reach only the child's members, and so no replica of the parent.
func TestKnownBugServerWithAGivenUpChildAdvisesADeclaration(t *testing.T) {
	c := giveUpChild(t, func(*cluster) {})
	c.nodes[3].start()
	_, err := c.tryDeclareLost(true, c.nodes[1:3]...)
	require.NoError(t, err)
	c.RunFor(10 * time.Second)
	require.ErrorContains(t, c.nodes[3].host.CheckReadiness(), "run `jorvik node declare-lost`")
}
