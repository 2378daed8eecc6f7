package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// Nodes 0 and 2 are damaged, and node 1 replaces them with a spare on node 0. Its disk is erased before it
// replicates that entry. One of the two has the tombstone. The other has no record of its removal, and its store is repaired.
func TestAcceptedLossContinuesFromARemovedReplica(t *testing.T) {
	for name, test := range map[string]struct{ lags, namesVoters, hasSpare bool }{
		"no address":                 {},
		"the voters' addresses":      {namesVoters: true},
		"the spare has an empty log": {hasSpare: true},
		"copy from the retained log": {lags: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, clusterOptions{})
			repaired, survivor, removed := c.nodes[0], c.nodes[1], c.nodes[2]
			if test.hasSpare {
				repaired, removed = removed, repaired
			}
			c.writeMany(positionCount)
			if test.lags {
				c.blockRaft(repaired)
			}
			c.writeMany(positionCount)
			c.RunFor(100 * time.Millisecond)
			repaired.recordDamage()
			repaired.Kill()
			image := repaired.copyDisk()
			repaired.start()
			c.removeByUnreplicatedMembership(removed)
			forced := removed.host.registry.GetTombstone(firstShard).Membership
			require.Len(t, forced.Replicas, 2)
			require.Equal(t, c.nodes[0].id, forced.Replicas[1].NodeID)

			c.RunFor(time.Second)
			survivor.eraseDisk()
			repaired.restoreDisk(image)
			removed.LosePower()
			c.Intercept(nil)
			for _, n := range c.nodes {
				n.start()
			}
			require.False(t, c.tryWrite(0, 20*time.Second))
			require.ErrorIs(t, repaired.host.CheckReadiness(), recovery.ErrCommitsMissing)
			_, err := c.tryDeclareLost(false)
			require.ErrorIs(t, err, recovery.ErrIncomplete)

			var named []*testNode
			if test.namesVoters {
				named = c.nodes[:2]
			}
			progress, err := c.tryDeclareLost(true, named...)
			require.NoError(t, err, "%+v", progress.Results)
			// A write fails the test if an earlier one is lost.
			c.writeMany(positionCount)
			c.waitForConvergence()
			for _, n := range c.nodes {
				n.LosePower()
				n.start()
			}
			c.writeMany(positionCount)
		})
	}
}

// Both damaged replicas have recorded their removal when the survivor's disk is erased.
func TestRemedyForRetiredStoresIsTheSurvivorsDisk(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	survivor := c.nodes[1]
	c.writeMany(positionCount)
	c.RunFor(time.Second)
	c.nodes[0].recordDamage()
	c.removeByUnreplicatedMembership(c.nodes[2])
	c.RunFor(time.Second)
	require.NotZero(t, c.nodes[0].host.registry.GetTombstone(firstShard).ID)
	image := survivor.copyDisk()
	survivor.eraseDisk()
	c.Intercept(nil)
	for _, n := range c.nodes {
		n.Kill()
		n.start()
	}
	c.RunFor(10 * time.Second)
	progress, err := c.tryDeclareLost(true)
	require.ErrorIs(t, err, recovery.ErrIncomplete)
	for _, err := range []error{progress.Results[0].Err, c.nodes[0].host.CheckReadiness()} {
		require.ErrorIs(t, err, recovery.ErrOnlyRetiredStores)
		require.ErrorContains(t, err, "missing at [node-1]")
		require.NotContains(t, recovery.GetRemedy(err), "repair")
	}

	survivor.restoreDisk(image)
	survivor.start()
	c.writeMany(positionCount)
}
