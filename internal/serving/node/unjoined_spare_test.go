package node

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
)

// The directory lacks the spare, which a recovery has made one of two voters.
func TestSpareThatCannotJoinStaysAVoterUntilItIsReplaced(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		c.servers[2].Kill()
		c.RunFor(10 * time.Second)
		c.servers[1].Kill()
		c.seeds = []keyspace.Address{"server-0", "never-registered"}
		c.addServers(1)
		spare := c.servers[3]
		c.dropHeartbeats(spare)
		c.seeds = []keyspace.Address{"server-0", "server-3"}
		c.RunFor(5 * time.Second)
		c.requireDeclarationWithLoss("server-1", "server-2", "never-registered")
		c.requireRows()

		// The spare reports no leadership, so placement can repair a shard only after a handover.
		c.RunFor(2 * time.Second)
		for _, status := range c.servers[0].node.Host().GetReplicas() {
			if status.Descriptor.ID == keyspace.MetaShardID {
				continue
			}
			member := status.Descriptor.Replicas[1]
			require.EqualValues(t, "server-3", member.Address)
			change := reconfig.Change{Kind: reconfig.TransferLeadership, ShardID: status.Descriptor.ID, Epoch: status.Descriptor.Epoch, NodeID: member.NodeID}
			c.servers[0].node.Host().ApplyChange(change, func(keyspace.Descriptor, error) {})
		}
		require.True(t, c.RunUntil(func() bool {
			return slices.ContainsFunc(spare.node.Host().GetReplicas(), func(status replica.Status) bool { return status.IsLeader })
		}, waitTimeout))

		c.seeds = c.seeds[:1]
		c.addServers(1)
		c.RunFor(2 * c.config.DeadNodeDelay)
		require.ErrorContains(t, spare.node.CheckReady(), "has not joined")
		requireVoters := func(expected ...keyspace.Address) {
			replicas := c.servers[0].node.Host().GetReplicas()
			require.Greater(t, len(replicas), 1)
			for _, status := range replicas {
				require.ElementsMatch(t, expected, keyspace.ListAddresses(status.Descriptor.ListVoters()), "shard %d", status.Descriptor.ID)
			}
		}
		requireVoters("server-0", "server-3", "server-4")

		c.addServers(1)
		c.RunFor(2 * c.config.DeadNodeDelay)
		requireVoters("server-0", "server-4", "server-5")

		spare.Kill()
		c.Intercept(nil)
		c.start(spare)
		require.True(t, c.RunUntil(func() bool { return spare.node.CheckReady() == nil }, waitTimeout))
		c.requireRows()
	})
}
