package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// propagationTimeout covers the leader's tick, and the next heartbeat or directory request.
const propagationTimeout = 2500 * time.Millisecond

func (c *cluster) bootstrapVersion1(serverCount int) {
	c.addServersOfVersion(serverCount, keyspace.ClusterVersion1)
	c.bootstrapRunningServers()
}

func (c *cluster) upgradeServers(servers ...*server) {
	for _, s := range servers {
		s.Kill()
		s.version = keyspace.LatestClusterVersion
		c.start(s)
		c.waitUntilHealthy()
	}
}

// requireClusterVersion checks the gateway and every running server after propagationTimeout.
func (c *cluster) requireClusterVersion(expected keyspace.ClusterVersion) {
	c.t.Helper()
	c.RunFor(propagationTimeout)
	require.Equal(c.t, expected, c.metadata.GetClusterVersion())
	for _, s := range c.servers {
		if s.Process() != nil {
			require.Equal(c.t, expected, s.node.GetClusterVersion(), s.Address())
		}
	}
}

func (c *cluster) startGatewayOfVersion(version keyspace.ClusterVersion) *simenv.Host {
	host := c.AddHost(keyspace.Address(fmt.Sprint("gateway-", c.Random().Uint64())))
	process := host.Start()
	meta.NewClient(meta.ClientConfig{Runtime: process, Network: process, Seeds: c.seeds, Version: version})
	return host
}

func TestNewClusterHasTheLatestVersionWithItsFirstRoutes(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.addServers(3)
		c.RunFor(2 * time.Second)
		require.Equal(t, keyspace.ClusterVersion1, c.metadata.GetClusterVersion())
		command, _ := c.newClient(c.seeds...)
		command.Initialize(testTables, func(_ meta.InitResult, err error) { require.NoError(t, err) })
		require.True(t, c.RunUntil(func() bool { return c.metadata.CheckReady() == nil }, waitTimeout))
		require.Equal(t, keyspace.LatestClusterVersion, c.metadata.GetClusterVersion())
		require.Equal(t, keyspace.LatestClusterVersion, c.metadata.GetGatewayVersion())
		c.requireClusterVersion(keyspace.LatestClusterVersion)
	})
}

func TestClusterVersionRisesWithTheLastServer(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrapVersion1(4)
		last := c.servers[c.Random().IntN(len(c.servers))]
		for _, s := range c.servers {
			if s != last {
				c.upgradeServers(s)
				c.requireClusterVersion(keyspace.ClusterVersion1)
			}
		}
		c.upgradeServers(last)
		c.requireClusterVersion(keyspace.LatestClusterVersion)
		require.Empty(t, c.getStatus().Upgrade.OldServers)
		c.requireRows()

		for _, s := range c.servers {
			s.LosePower()
		}
		for _, s := range c.servers {
			c.start(s)
			require.Equal(t, keyspace.LatestClusterVersion, s.node.GetClusterVersion(), "the directory has the version")
		}
		c.waitUntilHealthy()
		require.Equal(t, keyspace.LatestClusterVersion, c.getStatus().Upgrade.Versions.Cluster)
	})
}

func TestDeadOldServerHoldsTheUpgradeUntilItIsDecommissioned(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrapVersion1(4)
		dead := c.servers[3]
		c.upgradeServers(c.servers[:3]...)
		dead.Kill()
		c.waitUntilHealthy()
		c.requireClusterVersion(keyspace.ClusterVersion1)
		require.Equal(t, []keyspace.Address{dead.Address()}, c.getStatus().Upgrade.OldServers)

		require.NoError(t, c.awaitError(func(done func(error)) { c.metadata.Decommission(dead.Address(), done) }))
		c.requireClusterVersion(keyspace.LatestClusterVersion)
		c.start(dead)
		c.RunFor(propagationTimeout)
		require.ErrorContains(t, dead.fatalErr, "the cluster has version 3, but this server supports only version 1")
	})
}

func TestReplacementOfTheLastOldServerCompletesTheUpgrade(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrapVersion1(3)
		c.upgradeServers(c.servers[:2]...)
		replaced := c.servers[2]
		replaced.Kill()
		replaced.ReplaceDisk(simenv.NewDisk())
		replaced.version = keyspace.LatestClusterVersion
		c.start(replaced)
		c.waitUntilHealthy()
		c.requireClusterVersion(keyspace.LatestClusterVersion)
	})
}

func TestOldServerOnAnEmptyDiskIsNotRegistered(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		c.addServersOfVersion(1, keyspace.ClusterVersion1)
		c.RunFor(propagationTimeout)
		require.ErrorIs(t, c.servers[3].fatalErr, meta.ErrRefused)
		require.ErrorContains(t, c.servers[3].node.CheckReady(), "has not joined")
		require.Len(t, c.getStatus().Nodes, 3)
	})
}

func TestGatewayVersionWaitsForOldGatewaysAndForEveryServer(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrapVersion1(4)
		oldGateway := c.startGatewayOfVersion(keyspace.ClusterVersion1)
		c.upgradeServers(c.servers...)
		c.RunFor(2 * c.config.DeadNodeDelay)
		require.Equal(t, meta.UpgradeStatus{Versions: meta.Versions{Cluster: 3, MinGateway: 1, Gateway: 1}, OldGatewayCount: 1}, c.getStatus().Upgrade)

		oldGateway.Kill()
		c.RunFor(c.config.DeadNodeDelay / 2)
		require.Equal(t, keyspace.ClusterVersion1, c.getStatus().Upgrade.Versions.MinGateway, "the gateway may only be restarting")
		down := c.servers[3]
		down.Kill()
		c.RunFor(2 * c.config.DeadNodeDelay)
		expected := meta.UpgradeStatus{Versions: meta.Versions{Cluster: 3, MinGateway: 3, Gateway: 1}, UnconfirmedServers: []keyspace.Address{down.Address()}}
		require.Equal(t, expected, c.getStatus().Upgrade)
		require.Equal(t, keyspace.ClusterVersion1, c.metadata.GetGatewayVersion())

		c.start(down)
		c.waitUntilHealthy()
		c.RunFor(2 * propagationTimeout)
		require.Equal(t, keyspace.LatestClusterVersion, c.metadata.GetGatewayVersion())
	})
}
