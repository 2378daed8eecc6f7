package node

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/admin"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// findShardOutsideMetadataGroup returns a shard of testTable, and its servers, of which none is in the metadata group.
func (c *cluster) findShardOutsideMetadataGroup() (shard keyspace.ShardID, servers []*server) {
	status := c.getStatus()
	isInMetadataGroup := func(member keyspace.Replica) bool {
		return slices.Contains(keyspace.ListAddresses(status.Meta.Replicas), member.Address)
	}
	index := slices.IndexFunc(status.Shards, func(shard meta.ShardStatus) bool {
		return shard.Range.Start.Table() == testTable && !slices.ContainsFunc(shard.Replicas, isInMetadataGroup)
	})
	require.GreaterOrEqual(c.t, index, 0)
	for _, member := range status.Shards[index].Replicas {
		servers = append(servers, c.findServer(member.Address))
	}
	return status.Shards[index].ID, servers
}

// One of a shard's servers lags, and one is an old copy. The third is an old copy too, or is declared lost.
// No server of the shard and no gateway knows of the last commits (S37).
func TestMetadataGroupKeepsOldCopiesFromContinuingAShard(t *testing.T) {
	t.Parallel()
	for name, isDeclared := range map[string]bool{"two old copies": false, "an old copy and a declaration": true} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, func(t *testing.T, c *cluster) {
				c.bootstrap(9)
				shard, servers := c.findShardOutsideMetadataGroup()
				lagging, old, third := servers[0], servers[1], servers[2]
				oldDisk, thirdOldDisk := old.Disk().Clone(), third.Disk().Clone()
				lagging.Kill()
				for range 3 {
					c.writeRows()
				}
				c.RunFor(1500 * time.Millisecond)
				old.Kill()
				third.Kill()
				c.Intercept(func(message simenv.Message) bool { return message.From != "gateway" })
				operator, _ := c.newClient(c.seeds...)
				currentDisk := third.Disk().Clone()
				old.ReplaceDisk(oldDisk)
				c.start(old)
				c.start(lagging)
				if isDeclared {
					_, err := awaitResult(c, func(done func(recovery.Progress, error)) {
						admin.DeclareLost(operator, admin.Declaration{Addresses: []keyspace.Address{third.Address()}, Timeout: time.Minute}, done)
					})
					require.ErrorIs(t, err, recovery.ErrIncomplete)
				} else {
					third.ReplaceDisk(thirdOldDisk)
					c.start(third)
				}
				c.RunFor(10 * time.Second)
				status, err := awaitResult(c, operator.GetStatus)
				require.NoError(t, err)
				index := slices.IndexFunc(status.Shards, func(listed meta.ShardStatus) bool { return listed.ID == shard })
				require.NotEmpty(t, status.Shards[index].BlockingError)
				if !isDeclared {
					require.ErrorContains(t, old.node.CheckReady(), "the metadata group has recorded a commit")
				}

				third.Kill()
				third.ReplaceDisk(currentDisk)
				c.start(third)
				c.Intercept(nil)
				c.waitUntilHealthy()
				c.requireRows()
			})
		})
	}
}
