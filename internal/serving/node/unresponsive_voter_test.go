package node

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

func TestServerThatCanOnlySendIsDemoted(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		unreachable, restarted := c.servers[1], c.servers[2]
		c.Intercept(func(message simenv.Message) bool { return message.To != unreachable.Address() })
		c.RunFor(10 * time.Second)
		for _, shard := range c.getStatus().Shards {
			require.Len(t, shard.ListVoters(), 2)
		}
		restarted.Kill()
		c.start(restarted)
		c.requireRows()

		c.Intercept(nil)
		c.waitUntilHealthy()
	})
}

func TestReplicasLeaveAFullDiskForAddedServers(t *testing.T) {
	runSeeds(t, func(_ *testing.T, c *cluster) {
		c.bootstrap(3)
		full := c.servers[2]
		full.SetDiskFull(true)
		c.writeRows()
		c.addServers(3)
		c.waitUntil(func() error {
			status := c.getStatus()
			isEmpty := func(s *server) bool { return status.CountMemberships(s.Address()) == 0 }
			if !isEmpty(full) || slices.ContainsFunc(c.servers[3:], isEmpty) {
				return fmt.Errorf("the nodes are %+v", status.Nodes)
			}
			return nil
		})
		c.requireRows()
	})
}
