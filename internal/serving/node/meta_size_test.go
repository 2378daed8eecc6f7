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

func TestMetadataGroupShrinksOnceTheLiveServersCannotHoldFiveVoters(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrapInThreeZones(9)
		checkZones := func(expected ...int) error {
			var zones []int
			for _, member := range c.getStatus().Meta.Replicas {
				zones = append(zones, slices.Index(c.servers, c.findServer(member.Address))%3)
			}
			if slices.Sort(zones); !slices.Equal(zones, expected) {
				return fmt.Errorf("the metadata members are in the zones %v, expected %v", zones, expected)
			}
			return nil
		}
		for _, s := range c.servers[5:] {
			require.NoError(t, c.awaitError(func(done func(error)) { c.metadata.Decommission(s.Address(), done) }))
		}
		c.RunFor(10 * time.Second)
		require.NoError(t, checkZones(0, 0, 1, 1, 2))

		dead := c.servers[4]
		dead.LosePower()
		c.waitUntil(func() error { return checkZones(0, 1, 2) })

		c.start(dead)
		c.RunFor(30 * time.Second)
		require.NoError(t, checkZones(0, 1, 2), "another growth would pass through four voters")
		c.requireRows()
	})
}
