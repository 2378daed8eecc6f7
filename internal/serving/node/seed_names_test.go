package node

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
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

func (n nameNetwork) SharesIPAddress(a, b keyspace.Address) bool {
	return slices.ContainsFunc(n.lookups[a], func(address keyspace.Address) bool { return slices.Contains(n.lookups[b], address) })
}

func (n nameNetwork) GetAliasTarget(seed keyspace.Address) keyspace.Address {
	if len(n.lookups[seed]) == 0 {
		return seed
	}
	return n.lookups[seed][0]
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

func TestJoinListShowsNoMoreNodesThanTheClusterHas(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.names, c.seeds = nameTable{"all": c.seeds}, c.seeds[:1]
		c.addServers(1)
		_, err := c.initializeThrough(c.seeds...)
		require.NoError(t, err)
		c.servers[0].Kill()
		c.seeds = []keyspace.Address{"all"}
		c.start(c.servers[0])
		c.waitUntil(c.servers[0].node.CheckReady)
		_, err = c.getStatusThrough("all")
		require.ErrorContains(t, err, "no answer from [server-1 server-2]")
	})
}

func TestOneRunningSeedIsEnoughUnderOtherNames(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(5)
		for _, s := range c.servers[:2] {
			s.Kill()
			c.waitUntilHealthy()
		}
		c.names = nameTable{"name-0": {"server-0"}, "name-1": {"server-1"}, "name-2": {"server-2"}}
		_, err := c.getStatusThrough("name-0", "name-1", "name-2")
		require.NoError(t, err)
		_, err = c.getStatusThrough("unknown-0", "unknown-1", "name-2")
		require.ErrorContains(t, err, "no answer from [unknown-0 unknown-1]")
	})
}

func TestServerComparesItsClusterWithEveryAddressOfAName(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		c.moveToOtherCluster(c.servers[0])
		c.names, c.seeds = nameTable{"all": c.seeds}, []keyspace.Address{"all"}
		for _, s := range []*server{c.servers[1], c.servers[0]} {
			s.Kill()
			c.start(s)
			c.RunFor(5 * time.Second)
		}
		require.NoError(t, c.servers[1].fatalErr)
		require.ErrorIs(t, c.servers[0].fatalErr, meta.ErrWrongCluster)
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

// The server at the former address has no other seed, so it would join any cluster that contacts it.
func TestLeaderContactsNoFormerAddressOfAName(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		addresses := c.seeds
		c.names, c.seeds = nameTable{"all": addresses}, []keyspace.Address{"all"}
		c.addServers(3)
		_, err := c.initializeThrough("all")
		require.NoError(t, err)
		c.names["all"] = append(slices.Clone(addresses), "other-server")
		for _, s := range c.servers {
			s.Kill()
			c.start(s)
		}
		c.waitUntilHealthy()
		c.RunFor(10 * time.Second)
		c.names["all"] = addresses
		c.RunFor(5 * time.Second)
		other := &server{Host: c.AddHost("other-server")}
		c.restartEmpty(other, other.Address())
		c.RunFor(10 * time.Second)
		require.Len(t, c.getStatus().Nodes, 3)
		require.ErrorContains(t, other.node.CheckReady(), "has not joined a cluster")
	})
}

// The nodes' --join has a live node, but not under its advertised address.
func TestLeaderClaimsNoFormerAddressBesideALiveSeed(t *testing.T) {
	for name, formerNames := range map[string]nameTable{
		"stale name of several servers": {"name-0": {"other-server", "server-0"}},
		"stale name of one server":      {"name-2": {"other-server"}},
		"slow lookups of the others":    {"name-0": {}, "name-1": {}, "name-2": {"other-server"}},
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, func(t *testing.T, c *cluster) {
				c.names = nameTable{"name-0": {"server-0"}, "name-1": {"server-1"}, "name-2": {"server-2"}}
				c.seeds = []keyspace.Address{"name-0", "name-1", "name-2"}
				c.addServers(3)
				_, err := c.initializeThrough(c.seeds...)
				require.NoError(t, err)
				c.waitUntilHealthy()
				maps.Copy(c.names, formerNames)
				other := c.addOtherCluster()
				for range 2 {
					require.Len(t, c.getStatus().Nodes, 3)
					status, err := c.getStatusThrough(other)
					require.NoError(t, err)
					require.NotEqual(t, c.getStatus().ClusterID, status.ClusterID)
					c.transferMetaLeadership(c.servers[(slices.Index(c.servers, c.getMetaLeader())+1)%3])
					c.RunFor(5 * time.Second)
				}
			})
		})
	}
}

// A resumed leader has processed neither the heartbeats nor the answers of the live seeds, whose lookups are slow.
func TestPausedLeaderClaimsNoFormerAddressBesideALiveSeed(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.names = nameTable{"name-0": {"server-0"}, "name-1": {"server-1"}, "name-2": {"server-2"}}
		c.seeds = []keyspace.Address{"name-0", "name-1", "name-2"}
		c.addServers(3)
		_, err := c.initializeThrough(c.seeds...)
		require.NoError(t, err)
		c.waitUntilHealthy()
		maps.Copy(c.names, nameTable{"name-0": {}, "name-1": {}, "name-2": {"other-server"}})
		other := &server{Host: c.AddHost("other-server")}
		c.restartEmpty(other, other.Address())
		for range 5 {
			c.RunFor(5*time.Second + c.DrawDuration(0, time.Second))
			leader := c.getMetaLeader()
			leader.Pause()
			c.RunFor(c.DrawDuration(time.Second, 3*time.Second))
			leader.Resume()
		}
		c.RunFor(5 * time.Second)
		require.ErrorContains(t, other.node.CheckReady(), "has not joined a cluster")
	})
}

func TestInitializeThroughAnAliasOfADecommissionedAndErasedSeedFindsTheCluster(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.names, c.seeds = nameTable{"alias": {"server-0"}}, []keyspace.Address{"alias"}
		c.addServers(4)
		c.RunFor(2 * time.Second)
		created, err := c.initializeThrough("alias")
		require.NoError(t, err)
		c.waitUntilHealthy()
		c.decommissionAndStop(c.servers[0])
		c.restartEmpty(c.servers[0], "server-0")
		result, err := c.initializeThrough("alias")
		require.NoError(t, err)
		require.Equal(t, created.ClusterID, result.ClusterID)
	})
}

// The erased seed's own --join omits the silent one, so the initialization does not wait for that.
func TestClaimOfAnErasedSeedBesideASilentAliasPrecedesInitialize(t *testing.T) {
	for name, injectFault := range map[string]func(c *cluster){
		"stopped earlier": func(c *cluster) {
			c.servers[1].Kill()
			c.RunFor(5 * time.Second)
		},
		"power loss": func(c *cluster) { c.servers[1].LosePower() },
		"new leader": func(c *cluster) {
			c.servers[1].Kill()
			c.transferMetaLeadership(c.servers[2+(slices.Index(c.servers, c.getMetaLeader())+2)%3])
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, func(t *testing.T, c *cluster) {
				c.names, c.seeds = nameTable{"alias-0": {"server-0"}, "alias-1": {"server-1"}}, []keyspace.Address{"alias-0", "alias-1"}
				c.addServers(5)
				c.RunFor(2 * time.Second)
				created, err := c.initializeThrough(c.seeds...)
				require.NoError(t, err)
				c.waitUntilHealthy()
				for _, s := range c.servers[:2] {
					c.decommissionAndStop(s)
					c.start(s)
					c.RunFor(5*time.Second + c.DrawDuration(0, time.Second))
				}
				injectFault(c)
				c.restartEmpty(c.servers[0], "server-0")
				result, err := c.initializeThrough("server-0")
				require.NoError(t, err)
				require.Equal(t, created.ClusterID, result.ClusterID)
			})
		})
	}
}

// The address of a decommissioned node may be reused, so the leader does not claim it beside a live seed.
func TestKnownBugInitializeThroughAnErasedDecommissionedSeedBesideALiveOneCreatesAnother(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(4)
		original, erased := c.getStatus().ClusterID, c.servers[0]
		c.decommissionAndStop(erased)
		c.RunFor(5 * time.Second)
		c.restartEmpty(erased, erased.Address())
		result, err := c.initializeThrough(erased.Address())
		require.NoError(t, err)
		require.NotEqual(t, original, result.ClusterID, "the limit is gone; update the README")
	})
}

func TestKnownBugSlowLookupDelaysAClaimUntilInitializeHasCreatedAnother(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.names, c.seeds = nameTable{"alias": {"server-0"}}, []keyspace.Address{"alias"}
		c.addServers(4)
		c.RunFor(2 * time.Second)
		created, err := c.initializeThrough("alias")
		require.NoError(t, err)
		c.waitUntilHealthy()
		c.decommissionAndStop(c.servers[0])
		c.names["alias"] = []keyspace.Address{} // Its lookup does not return.
		c.restartEmpty(c.servers[0], "server-0")
		result, err := c.initializeThrough("server-0")
		require.NoError(t, err)
		require.NotEqual(t, created.ClusterID, result.ClusterID, "the limit is gone; update the README")
	})
}

// The operator gives the address to a server that names only itself, and initializes it as a new cluster.
func TestKnownBugNewClusterAtTheAddressOfASilentNodeJoinsItsCluster(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(4)
		original, reused := c.getStatus().ClusterID, c.servers[3]
		c.restartEmpty(reused, reused.Address())
		result, err := c.initializeThrough(reused.Address())
		require.NoError(t, err)
		require.Equal(t, original, result.ClusterID, "the limit is gone; update the README")
		c.waitUntil(reused.node.CheckReady)
	})
}
