package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
)

// A follower that passes a split entry by a snapshot or by its removal discards its copy
// of the child's range. That range must still survive the loss of one disk (R1).
func TestSplitChildSurvivesLossOfOneDisk(t *testing.T) {
	t.Run("first follower catches up by log", func(t *testing.T) { loseLeaderDiskAfterSplit(t, 0) })
	t.Run("first follower catches up by snapshot", func(t *testing.T) { loseLeaderDiskAfterSplit(t, 2*time.Second) })
}

// loseLeaderDiskAfterSplit splits a shard after one follower has missed lagDuration of
// writes. A long lagDuration truncates the log that the follower needs.
func loseLeaderDiskAfterSplit(t *testing.T, lagDuration time.Duration) {
	const child, childPosition = keyspace.ShardID(3), keyspace.Position(4)
	c := newCluster(t, clusterOptions{nodeCount: 4, tune: useSmallLimits})
	leader, crashing, lagging, spare := c.nodes[0], c.nodes[1], c.nodes[2], c.nodes[3]
	c.writeMany(10 * positionCount)
	c.waitForConvergence()
	acknowledgedCount := len(c.history[childPosition])

	c.partition(lagging)
	stopLoad := c.startLoad(4*time.Millisecond, 2000)
	c.RunFor(lagDuration)
	stopLoad()
	c.write(0)

	// The split entry follows its checkpoint command. One follower acknowledges it and dies before it applies it.
	splitIndex := leader.getLog().GetLastIndex() + 2
	leader.host.ApplyChange(reconfig.Change{Kind: reconfig.Split, ShardID: firstShard, Epoch: 1, SplitPosition: childPosition, ChildID: child}, ignoreResult)
	require.True(t, c.RunUntil(func() bool { return leader.host.replicas[firstShard].commitIndex == splitIndex }, waitTimeout))
	crashing.Kill()
	c.waitUntil("the child on the leader", func() bool { return leader.machines[child] != nil })

	// The parent regains its quorum, and replaces the dead follower as placement would.
	c.Heal()
	c.addVoter(spare)
	c.changeMember(reconfig.Remove, crashing)
	crashing.start()
	c.waitUntil("the deletion of the removed replica", func() bool { return crashing.host.replicas[firstShard] == nil })

	leader.eraseDisk()
	leader.start()
	c.RunFor(waitTimeout)
	hasValues := func(n *testNode) bool {
		return n.machines[child] != nil && n.machines[child].lengths[childPosition] >= acknowledgedCount
	}
	require.True(t, slices.ContainsFunc(c.nodes, hasValues),
		"no node has the %d values at position %d that all three voters had applied\n%s", acknowledgedCount, childPosition, c.describeState())
}
