package node

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/network/transport"
)

// nameTable holds the addresses of each name.
type nameTable map[keyspace.Address][]keyspace.Address

// nameNetwork reaches the first address of a name. Like the production transport, it knows only the names that it has dialed.
type nameNetwork struct {
	transport.Network
	names, lookups nameTable
}

func newNameNetwork(network transport.Network, names nameTable) nameNetwork {
	return nameNetwork{network, names, nameTable{}}
}

func (c *cluster) addNames(network transport.Network) transport.Network {
	if c.names == nil {
		return network
	}
	return newNameNetwork(network, c.names)
}

func (n nameNetwork) ExpandSeed(seed keyspace.Address) []keyspace.Address {
	if len(n.lookups[seed]) < 2 {
		return []keyspace.Address{seed}
	}
	return slices.Clone(n.lookups[seed])
}

func (n nameNetwork) SendToSeed(seed keyspace.Address, channel transport.Channel, message []byte) {
	if addresses, isName := n.names[seed]; isName && len(addresses) == 0 {
		// The lookup has not returned.
		return
	}
	if n.lookups[seed] = n.names[seed]; n.names[seed] == nil {
		n.lookups[seed] = []keyspace.Address{seed}
	}
	n.Send(n.lookups[seed][0], channel, message)
}

func TestInitializeWaitsForEveryAddressOfAName(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		// The servers do not listen on the name's IPv6 addresses.
		c.names = nameTable{"all": append(slices.Clone(c.seeds), "[::1]:7402", "[::2]:7402", "[::3]:7402")}
		c.seeds = []keyspace.Address{"all"}
		c.addServers(1)
		_, err := c.initializeThrough("all")
		require.ErrorContains(t, err, "no answer from [server-1 server-2]")
		c.addServers(2)
		result, err := c.initializeThrough("all")
		require.NoError(t, err)
		require.Equal(t, 3, result.NodeCount)
	})
}

func TestServerJoinsThroughANameWithASilentIPFamily(t *testing.T) {
	runSeeds(t, func(_ *testing.T, c *cluster) {
		c.bootstrap(3)
		c.names = nameTable{"all": append(slices.Clone(c.seeds), "server-3", "[::1]:7402", "[::2]:7402", "[::3]:7402", "[::4]:7402")}
		c.seeds = []keyspace.Address{"all"}
		c.addServers(1)
		c.waitUntil(c.servers[3].node.CheckReady)
	})
}

func TestNameLeadsToTheClusterPastAnAddressOfAnother(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		c.moveToOtherCluster(c.servers[0])
		c.names = nameTable{"all": c.seeds}
		status, err := c.getStatusThrough("all")
		require.NoError(t, err)
		require.Equal(t, c.clusterID, status.ClusterID)
	})
}

func TestEmptyServerAtAFormerAddressOfANameStaysOut(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.names, c.seeds = nameTable{"all": c.seeds}, []keyspace.Address{"all"}
		c.addServers(3)
		_, err := c.initializeThrough("all")
		require.NoError(t, err)
		c.names["all"] = []keyspace.Address{otherServer}
		other := &server{Host: c.AddHost(otherServer)}
		c.restartEmptyWithoutID(other, other.Address())
		c.RunFor(10 * time.Second)
		require.Zero(t, other.node.GetClusterID())
		c.createOtherCluster(other)
	})
}

func TestAliasOfADecommissionedAndErasedSeedLeadsToTheCluster(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.names, c.seeds = nameTable{"alias": {"server-0"}}, []keyspace.Address{"alias"}
		c.addServers(4)
		c.RunFor(2 * time.Second)
		_, err := c.initializeThrough("alias")
		require.NoError(t, err)
		c.waitUntilHealthy()
		c.decommissionAndStop(c.servers[0])
		c.restartEmpty(c.servers[0], "server-0")
		result, err := c.initializeThrough("alias")
		require.NoError(t, err)
		require.True(t, result.AlreadyInitialized)
	})
}
