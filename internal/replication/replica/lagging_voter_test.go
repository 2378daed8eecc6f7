package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
)

// startCopyBesideLaggingNode runs node 0 on a copy in which change was applied to node 1, and node 2 on its own disk, which has
// been down since the copy. Node 1 is down, and has committed with node 0 meanwhile. It returns the own disk of node 0.
func (c *cluster) startCopyBesideLaggingNode(change reconfig.ChangeKind) diskImage {
	copies := c.runCopy(c.copyDisks(), func() { c.changeMember(change, c.nodes[1]) })
	// Node 2 is needed for the restart only, and then returns to the disk from which the copy started.
	lagging := c.nodes[2].copyDisk()
	for _, n := range c.nodes {
		n.start()
	}
	c.changeMember(reconfig.Demote, c.nodes[2])
	c.nodes[2].restoreDisk(lagging)
	c.writeMany(positionCount)
	own := c.nodes[0].copyDisk()
	c.nodes[1].Kill()
	c.nodes[0].hasOtherHistory = true
	c.nodes[0].restartOn(copies[0])
	c.nodes[2].start()
	return own
}

func TestLaggingVoterFormsNoQuorumWithACopy(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	own := c.startCopyBesideLaggingNode(reconfig.Demote)
	c.requireNoNewValue(15 * time.Second)
	require.ErrorContains(t, c.nodes[2].host.CheckReadiness(), string(c.nodes[1].Address()))
	c.nodes[1].start()
	c.requireNoNewValue(15 * time.Second)

	c.nodes[0].hasOtherHistory = false
	c.nodes[0].restartOn(own)
	c.writeMany(positionCount)
	c.waitForConvergence()
}

// The two running disks equal those of TestLaggingVoterFormsNoQuorumWithACopy, but node 0 has the group's history.
func TestOldCopyOfOneOfTwoVotersWaitsForTheLearner(t *testing.T) {
	for name, endWait := range map[string]func(*cluster, *testNode){
		"restart": func(_ *cluster, n *testNode) { n.start() },
		"empty disk": func(_ *cluster, n *testNode) {
			n.eraseDisk()
			n.start()
		},
		"declaration": func(c *cluster, n *testNode) {
			_, err := c.tryDeclareLost(false, n)
			require.NoError(c.t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, clusterOptions{})
			c.writeMany(positionCount)
			old := c.nodes[2].copyDisk()
			c.changeMember(reconfig.Demote, c.nodes[1])
			c.nodes[1].Kill()
			c.writeMany(positionCount)
			c.nodes[2].restartOn(old)
			c.RunFor(15 * time.Second)
			require.ErrorContains(t, c.nodes[2].host.CheckReadiness(), "declare-lost")
			endWait(c, c.nodes[1])
			c.writeMany(positionCount)
		})
	}
}

// Node 2 has the group's only entry since the copy, but does not know that it has committed.
func TestRunningVoterFormsNoQuorumWithACopy(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.RunFor(time.Second)
	copied := c.forkIdleCluster(func() { c.changeMember(reconfig.Demote, c.nodes[1]) })
	c.write(0)
	c.nodes[0].Kill()
	c.partition(c.nodes[1])
	c.RunFor(2 * time.Second)
	c.nodes[0].hasOtherHistory = true
	c.nodes[0].restartOn(copied)
	c.requireNoNewValue(15 * time.Second)
}
