package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

func TestInitializeBalancesOnceAndRepeatChangesNothing(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(9)
		c.waitUntilBalanced(6, 2)
		expected := c.getStatus()
		require.Len(t, expected.Meta.Replicas, 5)
		client, _ := c.newClient("server-8")
		result, err := c.initialize(client)
		require.NoError(t, err)
		require.Equal(t, meta.InitResult{AlreadyInitialized: true, ClusterID: expected.ClusterID, NodeCount: 9, ShardCount: 18}, result)
		c.RunFor(time.Minute)
		for i, shard := range c.getStatus().Shards {
			require.Equal(t, expected.Shards[i].Route, shard.Route)
		}
	})
}

func TestEmptyServersNeverCreateACluster(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.addServers(2)
		_, err := c.initialize(c.metadata)
		require.ErrorIs(t, err, meta.ErrUnavailable)
		require.ErrorContains(t, err, "server-2")
		c.addServers(1)
		c.RunFor(time.Minute)
		for _, s := range c.servers {
			require.ErrorContains(t, s.node.CheckReady(), "jorvik init")
			require.Empty(t, s.node.Host().GetReplicas())
		}
	})
}

func TestConcurrentInitializationsCreateOneCluster(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.addServers(4)
		c.RunFor(2 * time.Second)
		var results []meta.InitResult
		for _, s := range c.servers {
			client, _ := c.newClient(s.Address())
			client.Initialize(testTables, func(result meta.InitResult, err error) {
				require.NoError(t, err)
				results = append(results, result)
			})
		}
		require.True(t, c.RunUntil(func() bool { return len(results) == 4 }, waitTimeout))
		creatorCount := 0
		for _, result := range results {
			require.Equal(t, results[0].ClusterID, result.ClusterID)
			if !result.AlreadyInitialized {
				creatorCount++
			}
		}
		require.Equal(t, 1, creatorCount)
		c.waitUntilHealthy()
		c.requireRows()
	})
}

func TestRepeatCompletesInterruptedInitialization(t *testing.T) {
	t.Parallel()
	for _, milliseconds := range []int{1, 2, 3, 5, 10, 30, 110, 150} {
		delay := time.Duration(milliseconds) * time.Millisecond
		t.Run(delay.String(), func(t *testing.T) {
			runSeeds(t, func(t *testing.T, c *cluster) {
				c.addServers(4)
				c.RunFor(2 * time.Second)
				client, host := c.newClient(c.seeds...)
				client.Initialize(testTables, func(meta.InitResult, error) {})
				c.RunFor(delay)
				host.Kill()
				for _, s := range c.servers {
					s.LosePower()
					c.start(s)
				}
				c.RunFor(2 * time.Second)
				_, err := c.initialize(c.metadata)
				require.NoError(t, err)
				c.waitUntilHealthy()
				c.requireRows()
			})
		})
	}
}

func TestInitializeThroughErasedServerFindsTheCluster(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		erased := c.servers[0]
		erased.Kill()
		erased.ReplaceDisk(simenv.NewDisk())
		c.start(erased)
		client, _ := c.newClient(erased.Address())
		result, err := c.initialize(client)
		require.NoError(t, err)
		require.True(t, result.AlreadyInitialized)
		c.waitUntilHealthy()
		c.requireRows()
	})
}

func TestDirectoryOfAnotherClusterIsRefused(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		clusterSeeds := c.seeds
		c.seeds = []keyspace.Address{"server-3"}
		c.addServers(1)
		foreign := c.servers[3]
		client, _ := c.newClient(foreign.Address())
		_, err := c.initialize(client)
		require.NoError(t, err)

		foreign.Kill()
		c.seeds = clusterSeeds
		c.start(foreign)
		require.True(t, c.RunUntil(func() bool { return foreign.fatalErr != nil }, waitTimeout))
		require.ErrorIs(t, foreign.fatalErr, meta.ErrWrongCluster)
		require.Len(t, c.getStatus().Nodes, 3)
		for _, s := range c.servers[:3] {
			require.NoError(t, s.fatalErr)
		}
	})
}
