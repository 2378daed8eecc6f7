package node

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// requireAcceptedLoss runs `declare-lost --accept-loss` for lost through the running servers, and requires its success.
func (c *cluster) requireAcceptedLoss(lost ...*server) {
	declaration := meta.Declaration{AcceptsLoss: true, Timeout: time.Minute}
	var seeds []keyspace.Address
	for _, s := range c.servers {
		if slices.Contains(lost, s) {
			declaration.Addresses = append(declaration.Addresses, s.Address())
		} else if s.Process() != nil {
			seeds = append(seeds, s.Address())
		}
	}
	c.RunFor(3 * time.Second)
	command, _ := c.newClient(seeds...)
	progress, err := awaitResult(c, func(done func(recovery.Progress, error)) { command.DeclareLost(declaration, done) })
	for _, result := range progress.Results {
		require.NoError(c.t, result.Err, "shard %d", result.Shard)
	}
	require.NoError(c.t, err)
}

// After two accepted losses, the last server has heard of a metadata leader whose term exceeds any that one loss from server-0 draws.
func TestAcceptedLossFromADiskBeforeEarlierLossesReachesTheDirectory(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		c.requireRows()
		c.RunFor(time.Second)
		for range 2 {
			lost := slices.Concat(c.servers[:2], c.servers[3:])
			for _, s := range lost {
				s.Kill()
			}
			c.addServers(2)
			c.requireAcceptedLoss(lost...)
			c.waitUntilHealthy()
		}
		earlier := c.servers
		c.addServers(1)
		c.waitUntil(c.servers[len(earlier)].node.CheckReady)
		for _, s := range earlier {
			s.Kill()
		}
		c.start(c.servers[0])
		c.requireAcceptedLoss(c.servers[1:3]...)
		c.addServers(1)
		c.replaceGateway()
		c.waitUntilHealthy()
		c.requireRows()
	})
}
