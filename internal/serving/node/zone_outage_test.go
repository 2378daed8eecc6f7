package node

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
)

// This test passes while the limit exists. A move promotes the new voter before it removes the former one.
func TestKnownBugZoneOutageDuringAMoveStopsItsShard(t *testing.T) {
	t.Parallel()
	for name, isDeclaredLost := range map[string]bool{"the zone returns": false, "the zone is declared lost": true} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, func(t *testing.T, c *cluster) {
				c.bootstrapInThreeZones(6)
				source, target := c.servers[2], c.servers[5]
				var moved keyspace.ShardID
				c.metadata.Decommission(source.Address(), func(err error) { require.NoError(t, err) })
				require.True(t, c.RunUntil(func() bool {
					for _, status := range target.node.Host().GetReplicas() {
						voters := keyspace.ListAddresses(status.Descriptor.ListVoters())
						if status.Descriptor.ID != keyspace.MetaShardID && slices.Contains(voters, source.Address()) && slices.Contains(voters, target.Address()) {
							moved = status.Descriptor.ID
						}
					}
					return moved != 0
				}, waitTimeout))
				source.LosePower()
				target.LosePower()
				c.RunFor(2 * c.config.DeadNodeDelay)
				for _, s := range []*server{c.servers[0], c.servers[1], c.servers[3], c.servers[4]} {
					isLeader := func(status replica.Status) bool { return status.Descriptor.ID == moved && status.IsLeader }
					require.False(t, slices.ContainsFunc(s.node.Host().GetReplicas(), isLeader), "the limit is gone; update the README")
				}
				if isDeclaredLost {
					c.requireDeclarationWithLoss(source.Address(), target.Address())
				} else {
					c.start(source)
					c.start(target)
					c.waitUntilHealthy()
				}
				c.RunFor(time.Second)
				c.requireRows()
			})
		})
	}
}
