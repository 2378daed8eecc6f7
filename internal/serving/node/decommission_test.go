package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/cluster/admin"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
)

func TestWaitFailsOnceTheDecommissionIsUndone(t *testing.T) {
	t.Parallel()
	for name, undoDecommission := range map[string]func(*cluster, *server){
		"empty disk": func(c *cluster, target *server) { c.restartEmpty(target, c.seeds...) },
		"cancel":     func(c *cluster, target *server) { c.metadata.CancelDecommission(target.Address(), func(error) {}) },
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, func(t *testing.T, c *cluster) {
				c.bootstrap(5)
				target, silent := c.servers[3], c.servers[4]
				silent.Kill()
				c.decommission(target)
				var waitErr error
				admin.WaitForDecommission(c.metadata, target.Address(), func(admin.DecommissionProgress) {}, func(_ admin.DecommissionProgress, err error) { waitErr = err })
				c.RunFor(3 * c.config.DeadNodeDelay)
				undoDecommission(c, target)
				c.RunFor(time.Second)
				c.start(silent)
				c.RunFor(10 * time.Second)
				require.ErrorIs(t, waitErr, meta.ErrRefused)
				require.ErrorContains(t, waitErr, "server-3 takes replicas again")
			})
		})
	}
}

func TestConcurrentDecommissionsLeaveThreeNodes(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(5)
		var refusals []error
		for _, s := range c.servers {
			c.metadata.Decommission(s.Address(), func(err error) {
				if err != nil {
					refusals = append(refusals, err)
				}
			})
		}
		c.RunFor(10 * time.Second)
		require.Len(t, refusals, 3)
		for _, err := range refusals {
			require.ErrorContains(t, err, "2 nodes would remain")
		}
	})
}

func TestDecommissionedSeedsLeadToTheClusterAfterTheirRestart(t *testing.T) {
	t.Parallel()
	for name, restartSeed := range map[string]func(*cluster, *server){
		"same disk":  (*cluster).start,
		"empty disk": func(c *cluster, seed *server) { c.restartEmpty(seed, c.seeds...) },
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, func(t *testing.T, c *cluster) {
				c.bootstrap(6)
				for _, seed := range c.servers[:3] {
					c.decommissionAndStop(seed)
				}
				for _, seed := range c.servers[:3] {
					restartSeed(c, seed)
				}
				status, err := c.getStatusThrough(c.seeds...)
				require.NoError(t, err)
				require.Equal(t, c.getStatus().ClusterID, status.ClusterID)
				c.waitUntilHealthy()
			})
		})
	}
}

func TestDecommissioningServerVotesAgainWhileThereIsNoSpare(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(4)
		leaving, dead := c.servers[2], c.servers[3]
		dead.Kill()
		c.RunFor(2 * c.config.DeadNodeDelay)
		c.waitUntilHealthy()
		c.decommission(leaving)
		leaving.Kill()
		c.RunFor(6 * time.Second)
		c.start(leaving)
		c.RunFor(10 * time.Second)
		require.NoError(t, c.checkHealth())

		c.start(dead)
		c.waitUntil(func() error {
			if count := c.getStatus().CountMemberships(leaving.Address()); count > 0 {
				return fmt.Errorf("%s is a member of %d groups", leaving.Address(), count)
			}
			return c.checkHealth()
		})
		c.requireRows()
	})
}
