package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/recovery"
)

func TestStoppedClusterTakesNoCommitsOfItsCopy(t *testing.T) {
	for name, exercise := range copyExercises {
		if name == "tombstone" {
			continue
		}
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, clusterOptions{nodeCount: 5})
			c.writeMany(positionCount)
			stray, own := c.nodes[0], c.copyDisks()
			stray.restoreDisk(c.runCopy(own, func() { exercise(c) })[0])
			stray.isStray = true
			for _, n := range c.nodes {
				n.start()
			}
			c.requireNoNewValue(15 * time.Second)
			c.requireFirstStores(c.nodes[:3]...)
			require.Error(t, stray.host.CheckReadiness())

			var restarted []*testNode
			stray.isStray = false
			stray.restartOn(own[0])
			for _, n := range c.nodes[1:3] {
				if c.RunFor(time.Second); n.host.replicas[firstShard].phase == phaseExcluded {
					require.ErrorContains(t, n.host.CheckReadiness(), "restart this one")
					restarted = c.nodes[:3]
				}
			}
			for _, n := range restarted {
				n.Kill()
			}
			for _, n := range restarted {
				n.start()
			}
			c.writeMany(positionCount)
			c.waitForConvergence()
		})
	}
}

func TestLaggingVoterJoinsNoCopyThatHasRemovedTheThird(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	own := c.startCopyBesideLaggingNode(Remove)
	c.requireNoNewValue(15 * time.Second)
	require.ErrorIs(t, c.nodes[0].host.CheckReadiness(), recovery.ErrNoWitness)

	c.nodes[0].isStray = false
	c.nodes[0].restartOn(own)
	c.nodes[1].start()
	c.writeMany(positionCount)
	c.waitForConvergence()
}

// restartBesideOldCopy commits on nodes 0 and 1 after a restart of those in restarted, while node 2 is a learner that is
// down. All three then start, node 1 on a copy from before that restart.
func (c *cluster) restartBesideOldCopy(restarted ...*testNode) {
	c.changeMember(Demote, c.nodes[2])
	c.nodes[2].Kill()
	c.writeMany(positionCount)
	old := c.nodes[1].copyDisk()
	for _, n := range restarted {
		n.Kill()
	}
	for _, n := range restarted {
		n.start()
	}
	c.writeMany(positionCount)
	c.RunFor(time.Second)
	c.nodes[0].Kill()
	c.nodes[1].restoreDisk(old)
	for _, n := range c.nodes {
		n.start()
	}
}

// The three disks are those of a cluster whose node 0 runs on a copy. The machines require every commit.
func TestOnlyDiskWithAColdStartWaitsUntilTheOldCopyIsGone(t *testing.T) {
	for name, endWait := range map[string]func(*cluster, *testNode){
		"empty disk": func(_ *cluster, n *testNode) {
			n.eraseDisk()
			n.start()
		},
		"declaration": func(c *cluster, n *testNode) {
			n.Kill()
			c.declareLost(n)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, clusterOptions{})
			c.restartBesideOldCopy(c.nodes[:2]...)
			require.False(t, c.tryWrite(0, 15*time.Second))
			require.ErrorIs(t, c.nodes[0].host.CheckReadiness(), recovery.ErrNoWitness)
			endWait(c, c.nodes[1])
			c.writeMany(positionCount)
		})
	}
}

func TestRestartOfOneVoterNeedsNoWitness(t *testing.T) {
	for seed := range uint64(20) {
		c := newCluster(t, clusterOptions{seed: seed})
		c.restartBesideOldCopy(c.nodes[seed%2])
		c.writeMany(positionCount)
	}
}

func TestLearnerIsAWitness(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	c.changeMember(Demote, c.nodes[2])
	old := c.nodes[1].copyDisk()
	for _, restoresCopy := range []bool{false, true} {
		for _, n := range c.nodes {
			n.Kill()
		}
		if restoresCopy {
			c.nodes[1].restoreDisk(old)
		}
		for _, n := range c.nodes {
			n.start()
		}
		c.writeMany(positionCount)
		c.waitForConvergence()
	}
}

// This test passes while the limit exists. The disks are those of a cluster whose node 2 is an old copy, or was down.
func TestKnownBugTwoServersOnACopyOverruleTheStoppedThird(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	copies := c.runCopy(c.copyDisks(), func() {})
	for i, n := range c.nodes[:2] {
		n.isStray = true
		n.restoreDisk(copies[i])
	}
	own := c.history
	for _, n := range c.nodes {
		n.start()
	}
	c.RunFor(5 * time.Second)
	require.NotEqual(t, own, c.history, "the limit is gone; update docs/histories.md")
}
