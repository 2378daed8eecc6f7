package node

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
)

// Server 2 is decommissioned, and its replicas move to server 5 of the same zone. A zone fails while both are voters.
func TestZoneOutageDuringAMoveStopsNoShard(t *testing.T) {
	t.Parallel()
	for zone := range 3 {
		for _, isMetadataGroup := range []bool{false, true} {
			t.Run(fmt.Sprintf("zone %d, metadata group %t", zone, isMetadataGroup), func(t *testing.T) {
				runSeeds(t, func(t *testing.T, c *cluster) {
					c.bootstrapInThreeZones(6)
					c.startMoveUntilBothVote(c.servers[2], c.servers[5], isMetadataGroup)
					failed := []*server{c.servers[zone], c.servers[zone+3]}
					for _, s := range failed {
						s.LosePower()
					}
					c.RunFor(1500 * time.Millisecond)
					require.Empty(t, c.listShardsWithoutLeader(failed))
					c.requireRows()

					for _, s := range failed {
						c.start(s)
					}
					c.waitUntilHealthy()
					c.requireRows()
				})
			})
		}
	}
}

func (c *cluster) startMoveUntilBothVote(source, target *server, isMetadataGroup bool) {
	c.metadata.Decommission(source.Address(), func(err error) { require.NoError(c.t, err) })
	require.True(c.t, c.RunUntil(func() bool {
		return slices.ContainsFunc(target.node.Host().GetReplicas(), func(status replica.Status) bool {
			voters := keyspace.ListAddresses(status.Descriptor.ListVoters())
			return (status.Descriptor.ID == keyspace.MetaShardID) == isMetadataGroup &&
				slices.Contains(voters, source.Address()) && slices.Contains(voters, target.Address())
		})
	}, waitTimeout))
}

func (c *cluster) listShardsWithoutLeader(stopped []*server) (shards []keyspace.ShardID) {
	hasLeader := map[keyspace.ShardID]bool{}
	for _, s := range c.servers {
		if !slices.Contains(stopped, s) {
			for _, status := range s.node.Host().GetReplicas() {
				hasLeader[status.Descriptor.ID] = hasLeader[status.Descriptor.ID] || status.IsLeader
			}
		}
	}
	for shard, isLed := range hasLeader {
		if !isLed {
			shards = append(shards, shard)
		}
	}
	return shards
}
