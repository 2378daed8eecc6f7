package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/keyspace"
)

// This test passes while the limit exists. Placement takes the unregistered voter for a lost one, and cannot remove it.
func TestKnownBugSpareThatCannotJoinKeepsShardsAtTwoVoters(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		c.servers[2].Kill()
		c.RunFor(10 * time.Second)
		c.servers[1].Kill()
		c.seeds = []keyspace.Address{"server-0", "never-registered"}
		c.addServers(1)
		spare := c.servers[3]
		c.seeds = []keyspace.Address{"server-0", "server-3"}
		c.metadata, _ = c.newClient(c.seeds...)
		c.RunFor(5 * time.Second)
		c.requireDeclaration("server-1", "server-2")
		c.requireRows()

		c.seeds = c.seeds[:1]
		c.addServers(1)
		c.RunFor(2 * c.config.DeadNodeDelay)
		require.ErrorContains(t, spare.node.CheckReady(), "no answer from [never-registered]")
		require.Len(t, c.getStatus().Meta.ListVoters(), 2, "the limit is gone; update the README")

		spare.Kill()
		c.start(spare)
		require.True(t, c.RunUntil(func() bool { return len(c.servers[0].node.Host().GetReplicas()[0].Descriptor.ListVoters()) == 3 }, waitTimeout))
		c.requireRows()
	})
}
