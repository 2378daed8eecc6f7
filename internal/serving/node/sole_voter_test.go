package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// bootstrapOneServer creates a cluster of one server, and leaves three in the --join of later starts.
func (c *cluster) bootstrapOneServer() *server {
	seeds := c.seeds
	c.seeds = seeds[:1]
	c.addServers(1)
	_, err := c.initializeThrough(c.seeds...)
	require.NoError(c.t, err)
	c.writeRows()
	c.seeds = seeds
	return c.servers[0]
}

func (c *cluster) requireNoLeadership(s *server, duration time.Duration) {
	c.t.Helper()
	for deadline := c.Now() + duration; c.Now() < deadline; c.RunFor(100 * time.Millisecond) {
		for _, status := range s.node.Host().GetReplicas() {
			require.False(c.t, status.IsLeader, "shard %d", status.Descriptor.ID)
		}
	}
}

// growAndRestoreFirstServer grows a cluster of one server to three, stops all, and starts the first on a copy from before the growth.
func (c *cluster) growAndRestoreFirstServer() *server {
	first := c.bootstrapOneServer()
	oldDisk := first.Disk().Clone()
	c.addServers(2)
	c.waitUntilHealthy()
	c.writeRows()
	c.gateway.Kill()
	c.restartOnDisks([]*simenv.Disk{oldDisk})
	c.restartGateway()
	return first
}

func TestCopyFromBeforeTheGrowthAwaitsItsSeeds(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		first := c.growAndRestoreFirstServer()
		c.requireNoLeadership(first, 30*time.Second)
		require.ErrorContains(t, first.node.CheckReady(), "[AWAITING_SEEDS] this server is the only voter of its shards, and waits for [server-1 server-2]")
		c.start(c.servers[1])
		c.start(c.servers[2])
		c.waitUntilHealthy()
		c.requireRows()
	})
}

// The seeds answer the survey, but no message of their replicas arrives.
func TestSeedWithALaterMembershipKeepsAnOldCopyFromLeading(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		first := c.growAndRestoreFirstServer()
		c.Intercept(isMetadataMessage)
		c.start(c.servers[1])
		c.start(c.servers[2])
		c.requireNoLeadership(first, 30*time.Second)
		require.ErrorIs(t, first.node.CheckReady(), recovery.ErrGroupHasGrown)
		c.Intercept(nil)
		c.waitUntilHealthy()
		c.requireRows()
	})
}

func TestSoleVoterLeadsOnceItsEmptySeedsAnswer(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		first := c.bootstrapOneServer()
		first.Kill()
		c.start(first)
		c.requireNoLeadership(first, 10*time.Second)
		c.addServers(2)
		c.restartEmptyWithoutID(c.servers[2], c.seeds...)
		c.requireRows()
	})
}

func TestSoleVoterRecognizesItsOwnAlias(t *testing.T) {
	runSeeds(t, func(_ *testing.T, c *cluster) {
		first := c.bootstrapOneServer()
		c.names, c.seeds = nameTable{"alias": {first.Address()}}, []keyspace.Address{"alias"}
		first.Kill()
		c.start(first)
		c.requireRows()
	})
}

func isMetadataMessage(message simenv.Message) bool {
	return message.Channel == transport.ChannelMetaRequest || message.Channel == transport.ChannelMetaReply
}
