package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// Node 2 misses its demotion and a cold start. Node 1 is an old copy.
func TestWaitBesideALaggingVoterEndsWithTheOldCopy(t *testing.T) {
	for _, hasMissedPromotion := range []bool{false, true} {
		for _, isErased := range []bool{true, false} {
			t.Run(fmt.Sprintf("hasMissedPromotion=%t/isErased=%t", hasMissedPromotion, isErased), func(t *testing.T) {
				c := newCluster(t, clusterOptions{})
				current, restored, lagging := c.nodes[0], c.nodes[1], c.nodes[2]
				c.writeMany(positionCount)
				if hasMissedPromotion {
					c.changeMember(reconfig.Demote, restored)
					c.writeMany(positionCount)
					c.RunFor(time.Second)
				}
				old := restored.copyDisk()
				if hasMissedPromotion {
					c.changeMember(reconfig.Promote, restored)
				}
				lagging.LosePower()
				c.RunFor(5 * time.Second)
				c.writeMany(positionCount)
				current.Kill()
				restored.Kill()
				current.start()
				restored.start()
				c.writeMany(positionCount)
				c.RunFor(time.Second)

				current.Kill()
				restored.restoreDisk(old)
				for _, n := range c.nodes {
					n.start()
				}
				require.False(t, c.tryWrite(0, 15*time.Second))
				require.ErrorIs(t, current.host.CheckReadiness(), recovery.ErrNoConfirmingPeer)

				if restored.Kill(); isErased {
					restored.eraseDisk()
					restored.start()
					c.confirmHistory(current, restored)
				} else {
					c.RunFor(5 * time.Second)
					c.declareLost(restored)
				}
				c.writeMany(positionCount)
			})
		}
	}
}

// Nodes 0 and 1 agree with each other that no cold start has happened, but node 2 has told them of their removal (R4).
func TestRemovedReplicasThatMissedAColdStartDoNotLead(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 4})
	c.writeMany(positionCount)
	c.RunFor(time.Second)
	removed, survivor := c.nodes[:2], c.nodes[2]
	for _, n := range removed {
		n.Kill()
	}
	_, err := c.tryDeclareLost(true, removed...)
	require.NoError(t, err)
	c.writeMany(positionCount)
	survivor.Kill()
	c.nodes[3].Kill()
	for _, n := range c.nodes[:3] {
		n.start()
	}
	c.RunFor(10 * time.Second)
	require.NotErrorIs(t, survivor.host.CheckReadiness(), recovery.ErrDiverged)
	survivor.eraseDisk()
	survivor.start()
	require.False(t, c.tryWrite(0, 15*time.Second))
}
