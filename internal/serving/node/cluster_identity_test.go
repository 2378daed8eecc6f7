package node

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/admin"
	"github.com/jorvik-market/jorvik/internal/cluster/bootstrap"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

const otherServer keyspace.Address = "other-server"

// restartEmpty restarts s on an empty disk, with seeds as its --join.
func (c *cluster) restartEmpty(s *server, seeds ...keyspace.Address) {
	c.restartEmptyWithID(s, c.clusterID, seeds...)
}

func (c *cluster) restartEmptyWithoutID(s *server, seeds ...keyspace.Address) {
	c.restartEmptyWithID(s, 0, seeds...)
}

func (c *cluster) restartEmptyWithID(s *server, id meta.ClusterID, seeds ...keyspace.Address) {
	s.Kill()
	s.ReplaceDisk(simenv.NewDisk())
	require.NoError(c.t, c.startWithFlags(s, id, seeds...))
}

func (c *cluster) initializeThrough(seeds ...keyspace.Address) (bootstrap.Result, error) {
	return c.initializeWithID(c.clusterID, seeds...)
}

// initializeWithID repeats the initialization after ErrUnavailable, as the command does, for 20 s.
func (c *cluster) initializeWithID(id meta.ClusterID, seeds ...keyspace.Address) (bootstrap.Result, error) {
	client, host := c.newClientOf(id, seeds...)
	defer host.Kill()
	for deadline := c.Now() + 20*time.Second; ; c.RunFor(100 * time.Millisecond) {
		if result, err := c.initialize(client); !errors.Is(err, meta.ErrUnavailable) || c.Now() > deadline {
			return result, err
		}
	}
}

// createOtherCluster erases s, and makes it the only server of a new cluster.
func (c *cluster) createOtherCluster(s *server) meta.ClusterID {
	c.restartEmptyWithoutID(s, s.Address())
	result, err := c.initializeWithID(0, s.Address())
	require.NoError(c.t, err)
	require.NotEqual(c.t, c.clusterID, result.ClusterID)
	require.Equal(c.t, 1, result.NodeCount)
	return result.ClusterID
}

// addOtherCluster creates a cluster at otherServer, which c.servers omits.
func (c *cluster) addOtherCluster() meta.ClusterID {
	return c.createOtherCluster(&server{Host: c.AddHost(otherServer)})
}

// moveToOtherCluster erases s, and makes it join a new cluster.
func (c *cluster) moveToOtherCluster(s *server) meta.ClusterID {
	id := c.addOtherCluster()
	c.restartEmptyWithID(s, id, otherServer)
	c.waitUntil(s.node.CheckReady)
	return id
}

func (c *cluster) decommissionAndStop(s *server) {
	c.decommission(s)
	_, err := awaitResult(c, func(done func(admin.DecommissionProgress, error)) {
		admin.WaitForDecommission(c.metadata, s.Address(), func(admin.DecommissionProgress) {}, done)
	})
	require.NoError(c.t, err)
	s.Kill()
}

func TestOneRunningSeedIsEnough(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(12)
		expected := c.getStatus()
		var seeds []keyspace.Address
		for _, s := range c.servers {
			if _, isMember := expected.Meta.FindMemberOnNode(s.node.ID()); !isMember {
				seeds = append(seeds, s.Address())
			}
		}
		for _, seed := range seeds[1:] {
			c.findServer(seed).Kill()
		}
		for _, join := range [][]keyspace.Address{seeds, seeds[:2], {"mistyped", seeds[0], seeds[1]}} {
			status, err := c.getStatusThrough(join...)
			require.NoError(t, err)
			require.Equal(t, expected.ClusterID, status.ClusterID)
		}
	})
}

func TestCommandsIgnoreAnotherClusterAtAFormerNodesAddress(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(4)
		c.decommissionAndStop(c.servers[3])
		c.moveToOtherCluster(c.servers[3])
		result, err := c.initializeThrough(c.seeds...)
		require.NoError(t, err)
		require.True(t, result.AlreadyInitialized)
		serverCount, _ := awaitResult(c, func(done func(int, error)) { bootstrap.CountServers(c.metadata, func(count int) { done(count, nil) }) })
		require.Equal(t, 3, serverCount)
	})
}

func (c *cluster) getStatusThrough(seeds ...keyspace.Address) (meta.Status, error) {
	client, host := c.newClient(seeds...)
	defer host.Kill()
	return awaitResult(c, client.GetStatus)
}

func TestOneRunningSeedIsEnoughBesideSilentAliasesAndAnotherCluster(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		c.moveToOtherCluster(c.servers[0])
		status, err := c.getStatusThrough("forwarded-0", "forwarded-2", "server-0", otherServer, "server-1")
		require.NoError(t, err)
		require.Equal(t, c.clusterID, status.ClusterID)
	})
}

func TestOnlySeedInAnotherClusterCountsAsSilent(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.seeds = c.seeds[:1]
		c.bootstrap(3)
		c.servers[1].Kill()
		c.servers[2].Kill()
		otherID := c.moveToOtherCluster(c.servers[0])
		expected := fmt.Sprintf("server-0 belongs to cluster %s, not %s", otherID, c.clusterID)
		_, err := c.getStatusThrough(c.seeds...)
		require.ErrorContains(t, err, expected)
		_, err = c.initializeThrough(c.seeds...)
		require.ErrorIs(t, err, meta.ErrWrongCluster)
		client, _ := c.newClient(c.seeds...)
		_, err = awaitResult(c, func(done func(admin.StopReport, error)) {
			admin.CheckStop(client, admin.StopTarget{Address: "server-0"}, done)
		})
		require.ErrorIs(t, err, meta.ErrWrongCluster)
		c.addServers(1)
		c.RunFor(10 * time.Second)
		require.ErrorContains(t, c.servers[3].node.CheckReady(), expected)

		c.start(c.servers[1])
		c.start(c.servers[2])
		c.seeds = []keyspace.Address{"server-0", "server-1"}
		c.restartEmpty(c.servers[0], c.seeds...)
		c.waitUntilHealthy()
		c.requireRows()
	})
}

func TestEmptyServerWithoutAnIDJoinsNoClusterThatHasNotListedIt(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		erased := c.servers[0]
		c.restartEmptyWithoutID(erased, c.seeds...)
		c.RunFor(2 * c.config.DeadNodeDelay)
		require.ErrorContains(t, erased.node.CheckReady(), "set --cluster-id")
		require.Zero(t, erased.node.GetClusterID())
		require.Empty(t, erased.node.Host().GetReplicas())
		c.requireRows()

		// A mistyped ID binds no directory that has no replica.
		for _, id := range []meta.ClusterID{c.clusterID + 2, c.clusterID} {
			erased.Kill()
			require.NoError(t, c.startWithFlags(erased, id, c.seeds...))
			c.RunFor(5 * time.Second)
			require.Equal(t, id == c.clusterID, erased.node.metaServer.HasJoined())
		}
		c.waitUntilHealthy()
	})
}

func TestServerRefusesAnIDThatItsDirectoryHasNeverHad(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		s := c.servers[0]
		s.Kill()
		require.ErrorContains(t, c.startWithFlags(s, c.clusterID+2, c.seeds...), "it belongs to cluster "+c.clusterID.String())
		s.Kill()
		require.NoError(t, c.startWithFlags(s, 0, c.seeds...))
		c.waitUntilHealthy()
	})
}

func TestServerOfAnotherClusterWithTheseSeedsStaysOut(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		foreign := &server{Host: c.AddHost(otherServer)}
		otherID := c.createOtherCluster(foreign)
		foreign.Kill()
		require.NoError(t, c.startWithFlags(foreign, 0, c.seeds...))
		c.RunFor(10 * time.Second)
		require.Equal(t, otherID, foreign.node.GetClusterID())
		require.Len(t, c.getStatus().Nodes, 3)
		c.requireRows()
	})
}

func TestInitializeWithoutAnIDRefusesServersThatHaveOne(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		_, err := c.initializeWithID(0, c.seeds...)
		require.ErrorIs(t, err, meta.ErrRefused)
		require.ErrorContains(t, err, "the servers [server-0 server-1 server-2] have cluster ID")
		c.requireRows()
	})
}

// In each case, the cluster cannot reach an erased server before `init` is repeated through it.
func TestInitializeThroughAnErasedSeedNeverServesTheClustersGateways(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(c *cluster){
		"stopped cluster": func(c *cluster) {
			for _, s := range c.servers {
				s.Kill()
			}
		},
		"decommissioned seed": func(c *cluster) { c.decommissionAndStop(c.servers[0]) },
		"partition":           func(c *cluster) { c.Isolate(c.servers[0].Host) },
		"silent node":         func(*cluster) {},
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, func(t *testing.T, c *cluster) {
				c.bootstrap(4)
				erased := c.servers[0]
				injectFault(c)
				c.restartEmpty(erased, erased.Address())
				_, err := c.initializeWithID(0, erased.Address())
				require.ErrorIs(t, err, meta.ErrRefused, "the seed has the flag")
				if result, err := c.initializeThrough(erased.Address()); err == nil {
					require.True(t, result.AlreadyInitialized, "the command has the flag")
				}

				c.Heal()
				erased.Kill()
				c.RunFor(15 * time.Second)
				otherID := c.createOtherCluster(erased)
				for _, s := range c.servers[1:] {
					if s.Process() == nil {
						c.start(s)
					}
				}
				c.RunFor(10 * time.Second)
				_, err = c.getStatusThrough(erased.Address())
				require.ErrorIs(t, err, meta.ErrWrongCluster)
				require.Equal(t, otherID, erased.node.GetClusterID())
				require.NoError(t, erased.node.CheckReady())

				c.restartEmpty(erased, c.seeds...)
				c.waitUntilHealthy()
				c.restartGateway()
				c.requireRows()
			})
		})
	}
}

func TestDecommissionedSeedLeadsToTheCluster(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.seeds = c.seeds[:1]
		c.bootstrap(4)
		c.decommissionAndStop(c.servers[0])
		c.RunFor(15 * time.Second)
		c.restartEmpty(c.servers[0], c.seeds...)
		_, err := c.getStatusThrough(c.seeds...)
		require.NoError(t, err)
	})
}
