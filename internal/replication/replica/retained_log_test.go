package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/replication/grouplog"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// removeByUnreplicatedMembership damages the store of n, and waits until a forced membership has
// removed that replica. No Raft message or snapshot arrives, so one disk has that membership's entry.
func (c *cluster) removeByUnreplicatedMembership(n *testNode) {
	damaged := n.host.replicas[firstShard]
	c.Intercept(func(message simenv.Message) bool {
		return message.Channel != transport.ChannelRaft && getKind(message) != kindChunk
	})
	n.failMachine(firstShard, storage.ErrCorrupt)
	c.waitUntil("the removal of the damaged replica", func() bool { return n.host.registry.GetTombstone(firstShard).ID == damaged.id })
}

func (n *testNode) openFirstLog() *grouplog.Log {
	return &grouplog.Log{Group: n.host.log.OpenGroup(raftlog.GroupID{Shard: firstShard, Replica: 1})}
}

func TestDamagedReplicaKeepsItsLogUntilTheForcedMembershipHasASecondCopy(t *testing.T) {
	for name, voterCount := range map[string]int{"its server gets the spare": 2, "two intact voters remain": 3} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, clusterOptions{voterCount: voterCount})
			c.writeMany(positionCount)
			c.waitForConvergence()
			n := c.nodes[0]
			expected := n.getLog().GetLastEntry()
			c.removeByUnreplicatedMembership(n)
			c.RunFor(10 * time.Second)
			require.Equal(t, expected, n.openFirstLog().GetLastEntry())

			n.LosePower()
			n.start()
			c.RunFor(10 * time.Second)
			require.Equal(t, expected, n.openFirstLog().GetLastEntry())

			c.Intercept(nil)
			c.write(0)
			c.waitUntil("the deletion of the log", func() bool { return n.openFirstLog().Size() == 0 })
			c.RunFor(time.Second)
			n.Kill()
			n.start()
			require.Empty(t, n.host.registry.ListRetainedLogs())
			require.NotZero(t, n.host.registry.GetTombstone(firstShard).ID)
		})
	}
}

func TestLaterTombstoneDoesNotDeleteARetainedLog(t *testing.T) {
	c := newCluster(t, clusterOptions{voterCount: 2})
	n := c.nodes[0]
	expected := n.getLog().GetLastEntry()
	c.removeByUnreplicatedMembership(n)
	c.waitUntil("the spare", func() bool { return n.getStatus(firstShard).ReplicaID == 3 })
	n.host.postToReplica(firstShard, func(r *replica) { r.markLost(storage.ErrCorrupt) })
	c.waitUntil("the removal of the spare", func() bool { return n.host.registry.GetTombstone(firstShard).ID == 3 })
	c.RunFor(time.Second)
	n.LosePower()
	n.start()
	require.Equal(t, expected, n.openFirstLog().GetLastEntry())

	c.Intercept(nil)
	c.write(0)
	c.waitUntil("the deletion of the log", func() bool { return len(n.host.registry.ListRetainedLogs()) == 0 })
	require.NotContains(t, n.host.log.ListGroups(), raftlog.GroupID{Shard: firstShard, Replica: 1})
}

// Node 2 misses the writes, node 0 is damaged, and the survivor's disk is erased before it replicates the forced entry.
func (c *cluster) leaveCommitsOnlyInARetainedLog() (damaged, survivor, lagging *testNode) {
	damaged, survivor, lagging = c.nodes[0], c.nodes[1], c.nodes[2]
	c.blockRaft(lagging)
	for range 3 {
		damaged.machines[firstShard].write(0, maxMessageBytes, func() {})
	}
	c.writeMany(positionCount)
	c.removeByUnreplicatedMembership(damaged)
	survivor.eraseDisk()
	survivor.start()
	return damaged, survivor, lagging
}

// The lagging voter has kept running, so its process shows that the forced membership committed nothing.
func TestRunningVoterCopiesARetainedLog(t *testing.T) {
	for name, restarts := range map[string]bool{"from the same process": false, "after a power loss": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, clusterOptions{})
			damaged, _, _ := c.leaveCommitsOnlyInARetainedLog()
			if restarts {
				damaged.LosePower()
				damaged.start()
			}
			c.Intercept(nil)
			c.writeMany(positionCount)
			c.waitUntil("the deletion of the log", func() bool { return len(damaged.host.registry.ListRetainedLogs()) == 0 })
		})
	}
}

func TestAcceptedLossCopiesARetainedLog(t *testing.T) {
	for name, restarts := range map[string]bool{"from the same process": false, "after a power loss": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, clusterOptions{})
			damaged, survivor, lagging := c.leaveCommitsOnlyInARetainedLog()
			// Otherwise its process shows that nothing was lost.
			lagging.Kill()
			lagging.start()
			c.RunFor(time.Second)
			if restarts {
				damaged.LosePower()
				damaged.start()
			}
			c.Intercept(nil)
			require.False(t, c.tryWrite(0, 10*time.Second))
			require.ErrorIs(t, lagging.host.CheckReadiness(), recovery.ErrCommitsMissing)

			// The history is unchanged, so a write fails the test if an earlier one is lost.
			_, err := c.tryDeclareLost(true, survivor)
			require.NoError(t, err)
			c.writeMany(positionCount)
			c.waitUntil("the deletion of the log", func() bool { return len(damaged.host.registry.ListRetainedLogs()) == 0 })
		})
	}
}
