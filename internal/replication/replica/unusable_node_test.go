package replica

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/network/health"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// waitForDiskFault returns once the node's peers know of it too.
func (n *testNode) waitForDiskFault() {
	n.cluster.waitUntil("the disk fault", n.host.HasDiskFault)
	n.cluster.RunFor(time.Second)
}

func TestSilentVoterIsNotDemotedBesideAFullDisk(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.nodes[2].SetDiskFull(true)
	c.nodes[2].waitForDiskFault()
	c.nodes[1].Kill()
	c.RunFor(6 * time.Second)
	c.nodes[1].start()
	require.True(t, c.tryWrite(0, 5*time.Second), c.describeState())
	c.requireVoters(c.nodes...)
}

func TestChangesDoNotRelyOnAnUnusableNode(t *testing.T) {
	for name, makeUnusable := range map[string]func(*testNode){
		"stalled disk": func(n *testNode) {
			n.StallDisk(waitTimeout)
			n.waitForDiskFault()
		},
		"draining": func(n *testNode) {
			n.host.TransferAllLeadership(func() {})
			n.cluster.RunFor(time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, clusterOptions{nodeCount: 5})
			leader, healthy, learner, spare := c.nodes[0], c.nodes[1], c.nodes[3], c.nodes[4]
			c.changeMember(reconfig.AddLearner, learner)
			c.waitForConvergence()
			for _, n := range c.nodes[2:] {
				makeUnusable(n)
			}
			require.ErrorIs(t, c.tryChange(leader, reconfig.Change{Kind: reconfig.Promote, NodeID: learner.id}), ErrNotCaughtUp)
			require.ErrorIs(t, c.tryChange(leader, reconfig.Change{Kind: reconfig.Remove, NodeID: healthy.id}), ErrNotCaughtUp)
			require.ErrorIs(t, c.tryChange(leader, reconfig.Change{Kind: reconfig.AddLearner, NodeID: spare.id, Address: spare.Address()}), ErrNotCaughtUp)
		})
		t.Run(name+" among four voters", func(t *testing.T) {
			c := newCluster(t, clusterOptions{voterCount: 4})
			c.waitForConvergence()
			makeUnusable(c.nodes[3])
			require.ErrorIs(t, c.tryChange(c.nodes[0], reconfig.Change{Kind: reconfig.Remove, NodeID: c.nodes[1].id}), ErrNotCaughtUp)
			require.NoError(t, c.tryChange(c.nodes[0], reconfig.Change{Kind: reconfig.Remove, NodeID: c.nodes[3].id}))
		})
	}
}

func TestDrainOfHalfTheVotersAwaitsTheEndOfTheMove(t *testing.T) {
	c := newCluster(t, clusterOptions{voterCount: 4})
	drainedCount := 0
	for _, n := range c.nodes[2:] {
		n.host.TransferAllLeadership(func() { drainedCount++ })
	}
	c.RunFor(2 * time.Second)
	require.Zero(t, drainedCount)
	c.changeMember(reconfig.Remove, c.nodes[2])
	require.True(t, c.RunUntil(func() bool { return drainedCount == 2 }, time.Second))
	c.nodes[2].Kill()
	c.nodes[3].Kill()
	c.write(0)
}

// importRefusingEngine has room for checkpoints, but not for a snapshot while isFull.
type importRefusingEngine struct {
	storage.Engine
	isFull      *bool
	importCount *int
}

func (e importRefusingEngine) Import(directory string, owner storage.Owner) (storage.Importer, error) {
	if *e.importCount++; *e.isFull {
		return nil, syscall.ENOSPC
	}
	return e.Engine.Import(directory, owner)
}

func TestSnapshotWithoutSpaceIsADiskFault(t *testing.T) {
	for _, isRemoved := range []bool{false, true} {
		isFull, importCount := false, 0
		c := newCluster(t, clusterOptions{nodeCount: 4, tune: func(config *Config) {
			config.Engine = importRefusingEngine{config.Engine, &isFull, &importCount}
		}})
		learner := c.nodes[3]
		isFull = true
		c.changeMember(reconfig.AddLearner, learner)
		for range 20 {
			c.RunFor(time.Second)
			require.True(t, learner.host.HasDiskFault())
		}
		require.LessOrEqual(t, importCount, 12)
		if isFull = isRemoved; isRemoved {
			c.changeMember(reconfig.Remove, learner)
		}
		c.waitUntil("the end of the disk fault", func() bool { return !learner.host.HasDiskFault() })
		c.waitForConvergence()
	}
}

func TestFailedSnapshotLeavesTheNodeUsableInOtherGroups(t *testing.T) {
	isFull, importCount := false, 0
	c := newCluster(t, clusterOptions{tune: func(config *Config) {
		config.Engine = importRefusingEngine{config.Engine, &isFull, &importCount}
	}})
	const childPosition = positionCount / 2
	full := c.nodes[2]
	c.splitShard(childPosition, firstShard+1)
	c.writeMany(positionCount)
	c.waitForConvergence()
	c.changeMemberAt(childPosition, reconfig.Remove, full)
	isFull = true
	c.changeMemberAt(childPosition, reconfig.AddLearner, full)
	full.waitForDiskFault()

	c.changeMember(reconfig.Demote, full)
	require.True(t, c.findFollowerStatus(0, full).IsLive)
	c.changeMember(reconfig.Promote, full)
	c.RunFor(time.Second)
	c.nodes[0].Kill()
	c.RunFor(6 * time.Second)
	c.write(0)
	c.requireVoters(c.nodes[1], full)
	require.True(t, full.host.HasDiskFault())
	require.ErrorContains(t, full.host.CheckReadiness(), "disk")
}

// The first voter to evict the leader lacks an entry, and so loses its election.
func TestEvictedLeaderDoesNotWinAfterAFailedEviction(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	degraded, lagging, current := c.nodes[0], c.nodes[1], c.nodes[2]
	c.Intercept(func(message simenv.Message) bool {
		return message.From != degraded.Address() || message.To != lagging.Address() || len(decodeRaftMessage(message).GetEntries()) == 0
	})
	c.write(0)
	formerTerm := degraded.getStatus(firstShard).Term
	for _, n := range []*testNode{lagging, current} {
		n.host.SetHealthView(health.View{Degraded: []health.Degradation{{Address: degraded.Address(), Since: n.Process().Now()}}})
	}
	c.waitUntil("a new term", func() bool { return degraded.getStatus(firstShard).Term > formerTerm })
	require.Equal(t, current.Address(), c.waitForLeader(0).node.Address())
}

func TestBothEndsOfABrokenLinkListEachOtherAsSilent(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.Partition([]*simenv.Host{c.nodes[1].Host}, []*simenv.Host{c.nodes[2].Host})
	c.RunFor(2 * time.Second)
	require.Empty(t, c.nodes[0].host.ListSilentPeers())
	require.Equal(t, []keyspace.Address{c.nodes[2].Address()}, c.nodes[1].host.ListSilentPeers())
	require.Equal(t, []keyspace.Address{c.nodes[1].Address()}, c.nodes[2].host.ListSilentPeers())
}
