package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/admin"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// Each test passes only while its bug exists. docs/known-issues.md lists them.

// The disks are those of a cluster whose server-0 runs on a copy, and whose server-1 is late, so no survey can tell the two apart.
func TestKnownBugStaleServerMakesADeclarationAwaitADecommissionedOne(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		stale, decommissioned := c.servers[2], c.servers[1]
		stale.Kill()
		c.addServers(1)
		c.waitUntilHealthy()
		c.addServers(1)
		c.waitUntilHealthy()
		c.decommissionAndStop(stale)
		c.decommissionAndStop(decommissioned)
		voters := []*server{c.servers[0], c.servers[3], c.servers[4]}
		for _, s := range voters {
			s.Kill()
		}
		for _, s := range voters {
			c.start(s)
		}
		c.waitUntilHealthy()
		voters[2].Kill()
		c.RunFor(10 * time.Second)
		voters[0].Kill()
		voters[1].Kill()
		c.start(voters[0])
		c.start(stale)
		c.addServers(1)
		c.RunFor(10 * time.Second)
		require.ErrorContains(t, voters[0].node.CheckReady(), string(decommissioned.Address()))

		progress, err := awaitResult(c, func(done func(recovery.Progress, error)) {
			admin.DeclareLost(c.metadata, admin.Declaration{Addresses: []keyspace.Address{"server-3", "server-4"}, Timeout: time.Minute}, done)
		})
		require.ErrorIs(t, err, recovery.ErrIncomplete)
		require.ErrorContains(t, progress.Results[0].Err, string(decommissioned.Address()))
		c.requireDeclarationWithLoss("server-3", "server-4", decommissioned.Address())
	})
}
