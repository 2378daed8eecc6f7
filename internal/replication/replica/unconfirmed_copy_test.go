package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// confirmHistory requires that current waits for a confirming peer, and ends that wait by declaring the former disk of erased lost.
func (c *cluster) confirmHistory(current, erased *testNode) {
	c.t.Helper()
	c.RunFor(15 * time.Second)
	require.ErrorIs(c.t, current.host.CheckReadiness(), recovery.ErrNoConfirmingPeer)
	c.declareLost(erased)
}

// Node 2 lags, node 0 starts on a copy that has run, and node 1 has lost the cluster's commits.
func TestLostDiskConfirmsNoCopyThatHasRun(t *testing.T) {
	for name, startWithoutCommits := range map[string]func(*cluster, *testNode){
		"empty disk": func(_ *cluster, n *testNode) {
			n.eraseDisk()
			n.start()
		},
		"corrupt store": func(c *cluster, n *testNode) {
			n.start()
			c.RunFor(100 * time.Millisecond)
			n.failMachine(firstShard, storage.ErrCorrupt)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, clusterOptions{})
			c.writeMany(positionCount)
			c.RunFor(time.Second)
			c.nodes[0].restoreDisk(c.runCopy(c.copyDisks(), func() { c.writeMany(positionCount) })[0])
			c.nodes[0].hasOtherHistory = true
			startWithoutCommits(c, c.nodes[1])
			c.nodes[0].start()
			c.nodes[2].start()
			c.requireNoNewValue(15 * time.Second)
			require.ErrorIs(t, c.nodes[0].host.CheckReadiness(), recovery.ErrNoConfirmingPeer)
		})
	}
}

// The copy's last commit is a membership without node 2, so no other member has a log, as in a split's new child.
func TestEmptyDiskConfirmsNoCopyThatEndsWithARemoval(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.writeMany(positionCount)
	c.RunFor(time.Second)
	c.nodes[0].restoreDisk(c.runCopy(c.copyDisks(), func() {
		c.writeMany(positionCount)
		c.changeMember(reconfig.TransferLeadership, c.nodes[0])
		c.changeMember(reconfig.Remove, c.nodes[2])
		c.RunFor(15 * time.Second)
	})[0])
	c.nodes[0].hasOtherHistory = true
	c.nodes[1].eraseDisk()
	for _, n := range c.nodes {
		n.start()
	}
	c.requireNoNewValue(15 * time.Second)
	require.ErrorIs(t, c.nodes[0].host.CheckReadiness(), recovery.ErrNoConfirmingPeer)
}

// The copy and the original both restart alone. The copy's log is the shorter, so only its term can tell them apart.
func TestCopyThatHasRunAsASoleVoterHasDiverged(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 3, voterCount: 1})
	n := c.nodes[0]
	c.writeMany(positionCount)
	copied := c.runCopy(c.copyDisks(), func() { c.write(0) })[0]
	for _, each := range c.nodes {
		each.start()
	}
	c.writeMany(10 * positionCount)
	c.addVoter(c.nodes[1])
	c.addVoter(c.nodes[2])
	c.writeMany(positionCount)

	n.hasOtherHistory = true
	n.restartOn(copied)
	c.RunFor(5 * time.Second)
	require.ErrorIs(t, n.host.CheckReadiness(), recovery.ErrDiverged)
	c.writeMany(positionCount)
}
