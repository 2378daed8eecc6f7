package node

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// The size outlasts the metadata leader that accepted the decommission, which fails with its zone.
func TestZoneOutageAfterADecommissionFromNineServersStopsNoShard(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrapInThreeZones(9)
		listVoters := func() []keyspace.Address { return keyspace.ListAddresses(c.getStatus().Meta.ListVoters()) }
		leaving := listVoters()[2] // The only voter of the third zone.
		require.NoError(t, c.awaitError(func(done func(error)) { c.metadata.Decommission(leaving, done) }))
		c.waitUntil(func() error {
			if voters := listVoters(); slices.Contains(voters, leaving) {
				return fmt.Errorf("the metadata voters %v include %s", voters, leaving)
			}
			return nil
		})
		require.Len(t, listVoters(), 5)

		zone := c.getMetaLeader().zone
		failed := slices.DeleteFunc(slices.Clone(c.servers), func(s *server) bool { return s.zone != zone })
		for _, s := range failed {
			s.LosePower()
		}
		c.RunFor(1500 * time.Millisecond)
		c.requireRows()
		for _, s := range failed {
			c.start(s)
		}
		c.RunFor(time.Minute)
		require.Len(t, listVoters(), 5)
	})
}
