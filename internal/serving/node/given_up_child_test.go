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

// acceptLoss runs `declare-lost --accept-loss` through server-0.
func (c *cluster) acceptLoss(lost ...*server) (recovery.Progress, error) {
	declaration := meta.Declaration{AcceptsLoss: true, Timeout: time.Minute}
	for _, s := range lost {
		declaration.Addresses = append(declaration.Addresses, s.Address())
	}
	command, _ := c.newClient(c.seeds[0])
	return awaitResult(c, func(done func(recovery.Progress, error)) { command.DeclareLost(declaration, done) })
}

// giveUpChildren grows a cluster of three servers to nine, which splits its shards, and continues from a
// copy of server-0 from before that, beside two new servers. It returns the children that the loss has given up.
func (c *cluster) giveUpChildren() (children []keyspace.Descriptor, formerMeta keyspace.Descriptor) {
	c.bootstrap(3)
	initialCount, beforeSplits := len(c.getStatus().Shards), c.servers[0].Disk().Clone()
	c.addServers(6)
	c.RunFor(2 * time.Minute)
	c.waitUntilHealthy()
	c.requireRows()
	status := c.getStatus()
	for _, shard := range status.Shards {
		if shard.ID > keyspace.MetaShardID+keyspace.ShardID(initialCount) {
			children = append(children, shard.Descriptor)
		}
	}
	require.NotEmpty(c.t, children)
	for _, s := range c.servers {
		s.Kill()
	}
	c.servers[0].ReplaceDisk(beforeSplits)
	c.start(c.servers[0])
	c.addServers(2)
	c.RunFor(3 * time.Second)
	_, err := c.acceptLoss(c.servers[1:3]...)
	require.NoError(c.t, err)
	c.waitUntilHealthy()
	return children, status.Meta.Descriptor
}

func (c *cluster) replaceGateway() {
	c.restartGateway()
	c.waitUntil(c.metadata.CheckReady)
}

// runListingNone fails once the directory lists one of children.
func (c *cluster) runListingNone(duration time.Duration, children []keyspace.Descriptor) {
	for deadline := c.Now() + duration; c.Now() < deadline; c.RunFor(time.Second) {
		for _, shard := range c.getStatus().Shards {
			require.False(c.t, slices.ContainsFunc(children, func(child keyspace.Descriptor) bool { return child.ID == shard.ID }),
				"the directory lists shard %d, which the accepted loss has given up", shard.ID)
		}
	}
}

// The gateway has run since before the loss, and has the children's routes.
func TestRunningGatewayDropsTheRoutesOfGivenUpChildren(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.giveUpChildren()
		c.RunFor(5 * time.Second)
		var expected []keyspace.Route
		for _, shard := range c.getStatus().Shards {
			expected = append(expected, shard.Route)
		}
		actual, _ := c.metadata.GetRoutes()
		require.Equal(t, expected, actual)
		c.writtenKeys = nil
		c.requireRows()
	})
}

// Every voter of a child returns, and the child elects a leader. The added servers make the parents split again.
func TestGivenUpChildThatReturnsByItselfGetsNoKeys(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		children, formerMeta := c.giveUpChildren()
		c.replaceGateway()
		c.writtenKeys = nil
		for range 5 {
			c.writeRows()
		}
		// A server that shares a group with server-0 would stop that group, because it has another history.
		index := slices.IndexFunc(children, func(child keyspace.Descriptor) bool {
			isReturning := func(member keyspace.Replica) bool {
				return slices.Contains(keyspace.ListAddresses(child.Replicas), member.Address)
			}
			isSeed := func(member keyspace.Replica) bool { return slices.Contains(c.seeds, member.Address) }
			return !slices.ContainsFunc(child.Replicas, isSeed) && !formerMeta.HasQuorum(isReturning)
		})
		require.GreaterOrEqual(t, index, 0, "no child has only added servers")
		for _, member := range children[index].Replicas {
			c.start(c.findServer(member.Address))
		}
		c.addServers(6)
		c.runListingNone(time.Minute, children)
		c.requireRows()
	})
}

// A server fetches only the routes that it uses, and never polls. Each split after an accepted loss changes the directory's ReclaimVersion too.
func TestServerDropsItsRoutesAfterAReclamation(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.giveUpChildren()
		c.RunFor(time.Minute)
		client := c.servers[0].node.metaClient
		client.Refresh(keyspace.Table(2).Range().Start)
		c.RunFor(5 * time.Second)
		routes, _ := client.GetRoutes()
		require.NotEmpty(t, routes)
		c.addServers(6)
		c.RunFor(time.Minute)
		routes, _ = client.GetRoutes()
		require.Empty(t, routes)
	})
}

// A given-up child with an accepted loss of its own would be listed in a range that has no shard.
func TestSplitAfterAnAcceptedLossLeavesNoRangeUnlisted(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.giveUpChildren()
		shardCount := len(c.getStatus().Shards)
		c.addServers(6)
		for deadline := c.Now() + 2*time.Minute; len(c.getStatus().Shards) < shardCount+3; {
			require.Less(t, c.Now(), deadline, "the added servers have caused fewer than 3 splits")
			require.Empty(t, c.listMissingRanges())
		}
		c.waitUntilHealthy()
		c.writtenKeys = nil
		c.requireRows()
	})
}

// loseUnlistedChildren returns the result of an accepted loss. The parents have moved to added servers
// and are intact. Some children have stayed on the first three, with the metadata group.
func (c *cluster) loseUnlistedChildren() error {
	c.bootstrap(3)
	beforeSplits := c.servers[0].Disk().Clone()
	c.addServers(5)
	c.RunFor(2 * time.Minute)
	c.waitUntilHealthy()
	_, err := c.acceptLoss()
	require.NoError(c.t, err)
	for _, s := range c.servers[:3] {
		s.Kill()
	}
	c.servers[0].ReplaceDisk(beforeSplits)
	c.start(c.servers[0])
	c.RunFor(3 * time.Second)
	_, err = c.acceptLoss(c.servers[1:3]...)
	c.RunFor(5 * time.Second)
	return err
}

func (c *cluster) listMissingRanges() (missing []keyspace.Range) {
	shards := c.getStatus().Shards
	for i, shard := range shards[1:] {
		if gap := (keyspace.Range{Start: shards[i].Range.End, End: shard.Range.Start}); gap.Start < gap.End {
			missing = append(missing, gap)
		}
	}
	return missing
}

func TestDeclarationFailsWhileARangeHasNoShard(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		err := c.loseUnlistedChildren()
		missing := c.listMissingRanges()
		require.NotEmpty(t, missing)
		for _, keys := range missing {
			require.ErrorContains(t, err, keys.String())
		}
		require.ErrorIs(t, err, recovery.ErrIncomplete)
	})
}
