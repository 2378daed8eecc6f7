package node

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/cluster/bootstrap"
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
		require.Equal(t, bootstrap.Result{AlreadyInitialized: true, ClusterID: expected.ClusterID, NodeCount: 9, ShardCount: 18}, result)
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
		var createdIDs []meta.ClusterID
		finishedCount := 0
		for _, s := range c.servers {
			client, _ := c.newClient(s.Address())
			(&bootstrap.Initializer{Client: client, Tables: testTables}).Run(func(result bootstrap.Result, err error) {
				if finishedCount++; err == nil {
					createdIDs = append(createdIDs, result.ClusterID)
				}
			})
		}
		require.True(t, c.RunUntil(func() bool { return finishedCount == len(c.servers) }, waitTimeout))
		require.Len(t, createdIDs, 1)
		c.clusterID = createdIDs[0]
		c.restartGateway()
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
				(&bootstrap.Initializer{Client: client, Tables: testTables}).Run(func(bootstrap.Result, error) {})
				c.RunFor(delay)
				host.Kill()
				for _, s := range c.servers {
					s.LosePower()
					c.start(s)
				}
				c.RunFor(2 * time.Second)
				c.repeatInitialization(client.GetClusterID())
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

// repeatInitialization does as the errors say, after a command that has printed printedID was interrupted.
func (c *cluster) repeatInitialization(printedID meta.ClusterID) {
	c.clusterID = 0
	c.RunFor(time.Second) // The last request may still be in flight.
	_, err := c.initializeWithID(printedID, c.seeds...)
	if errors.Is(err, meta.ErrRefused) {
		require.ErrorContains(c.t, err, "no server has cluster ID")
		_, err = c.initializeWithID(0, c.seeds...)
	}
	require.NoError(c.t, err)
}

// bootstrapGrownCluster creates a cluster of one server, and adds two.
func (c *cluster) bootstrapGrownCluster() {
	seeds := c.seeds
	c.seeds = seeds[:1]
	c.addServers(1)
	_, err := c.initializeThrough(c.seeds...)
	require.NoError(c.t, err)
	c.seeds = seeds
	c.addServers(2)
	c.waitUntilHealthy()
	c.writeRows()
}

func (c *cluster) restartWithoutStore(s *server) {
	s.Kill()
	require.NoError(c.t, s.Disk().FS().RemoveAll(path.Join(testDirectory, hostDirectory)))
	c.start(s)
}

func TestFirstServerWithoutItsStoreCreatesNoReplica(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrapGrownCluster()
		for _, s := range c.servers {
			s.Kill()
		}
		c.restartWithoutStore(c.servers[0])
		_, err := c.initializeThrough(c.seeds...)
		require.ErrorIs(t, err, meta.ErrUnavailable)
		require.Empty(t, c.servers[0].node.Host().GetReplicas())

		c.start(c.servers[1])
		c.start(c.servers[2])
		c.waitUntilHealthy()
		c.requireRows()
	})
}

func TestFirstServerWithoutItsStoreIsRebuilt(t *testing.T) {
	runSeeds(t, func(_ *testing.T, c *cluster) {
		c.bootstrapGrownCluster()
		c.restartWithoutStore(c.servers[0])
		c.waitUntilHealthy()
		c.requireRows()
	})
}

func TestInitializeProposesNoLayoutWhileASeedIsSilent(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		seeds := c.seeds
		c.seeds = seeds[:1]
		c.addServers(1)
		first := c.servers[0]
		client, host := c.newClient(c.seeds...)
		(&bootstrap.Initializer{Client: client, Tables: testTables}).Run(func(bootstrap.Result, error) {})
		require.True(t, c.RunUntil(func() bool { return len(first.node.Host().GetReplicas()) > 0 }, waitTimeout))
		host.Kill()

		// The disk now equals a copy from before the layout of a cluster that has grown since.
		first.Kill()
		c.seeds = seeds
		c.start(first)
		_, err := c.initializeWithID(client.GetClusterID(), seeds...)
		require.ErrorContains(t, err, "no answer from [server-1 server-2]")
	})
}

func TestRepeatCompletesInitializationOfOneServerAfterAPowerLossAtAnyTime(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.seeds = c.seeds[:1]
		c.addServers(1)
		s := c.servers[0]
		for delay := time.Duration(0); delay < 20*time.Millisecond; delay += 200 * time.Microsecond {
			c.clusterID = 0
			c.restartEmpty(s, c.seeds...)
			c.RunFor(5 * time.Second)
			client, host := c.newClient(c.seeds...)
			(&bootstrap.Initializer{Client: client, Tables: testTables}).Run(func(bootstrap.Result, error) {})
			c.RunFor(delay)
			host.Kill()
			s.LosePower()
			c.start(s)
			c.repeatInitialization(client.GetClusterID())
			c.waitUntil(s.node.CheckReady)
		}
	})
}

func TestInitializeThroughTheOnlySeedAfterItsErasureFindsTheCluster(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.seeds = c.seeds[:1]
		c.bootstrap(3)
		expected := c.getStatus().ClusterID
		c.servers[0].Kill()
		c.RunFor(15 * time.Second)
		c.restartEmpty(c.servers[0], c.seeds...)
		result, err := c.initializeThrough(c.seeds...)
		require.NoError(t, err)
		require.Equal(t, expected, result.ClusterID)
		require.True(t, result.AlreadyInitialized)
		c.waitUntilHealthy()
		c.requireRows()
	})
}

func TestInitializeThroughAServerOutsideTheMetadataGroup(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.addServers(4)
		c.RunFor(2 * time.Second)
		client, _ := c.newClient("server-3")
		_, err := c.initialize(client)
		require.NoError(t, err)
		c.waitUntilHealthy()
	})
}

func TestInitializationCompletesAfterACrashOfAllServersAtAnyStepOfAReplicasCreation(t *testing.T) {
	t.Parallel()
	for operationCount := 1; operationCount <= 25; operationCount += 3 {
		t.Run(fmt.Sprint(operationCount), func(t *testing.T) {
			runSeeds(t, func(t *testing.T, c *cluster) {
				c.addServers(3)
				c.RunFor(2 * time.Second)
				client, host := c.newClient(c.seeds...)
				(&bootstrap.Initializer{Client: client, Tables: testTables}).Run(func(bootstrap.Result, error) {})
				isArmed := map[*server]bool{}
				// A server outlasts this if the metadata leader crashes before it has asked that one for a replica.
				c.RunUntil(func() bool {
					for _, s := range c.servers {
						if !isArmed[s] && len(s.node.Host().GetReplicas()) > 1 {
							isArmed[s] = true
							s.CrashAtDiskOperation(operationCount, simenv.CrashMode{}, func() {})
						}
					}
					return !slices.ContainsFunc(c.servers, func(s *server) bool { return s.Process() != nil })
				}, 2*time.Second)
				require.NotEmpty(t, isArmed)
				host.Kill()
				killServers(c.servers...)
				for _, s := range c.servers {
					c.start(s)
				}
				c.repeatInitialization(client.GetClusterID())
				c.waitUntilHealthy()
				c.requireRows()
			})
		})
	}
}
