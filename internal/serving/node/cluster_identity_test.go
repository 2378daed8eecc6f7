package node

import (
	"errors"
	"path"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// restartEmpty restarts s on an empty disk, with seeds as its --join.
func (c *cluster) restartEmpty(s *server, seeds ...keyspace.Address) {
	s.Kill()
	s.ReplaceDisk(simenv.NewDisk())
	c.seeds, seeds = seeds, c.seeds
	c.start(s)
	c.seeds = seeds
}

// initializeThrough repeats the initialization after ErrUnavailable, as the command does, for 20 s.
func (c *cluster) initializeThrough(seeds ...keyspace.Address) (meta.InitResult, error) {
	client, host := c.newClient(seeds...)
	defer host.Kill()
	for deadline := c.Now() + 20*time.Second; ; c.RunFor(100 * time.Millisecond) {
		if result, err := c.initialize(client); !errors.Is(err, meta.ErrUnavailable) || c.Now() > deadline {
			return result, err
		}
	}
}

// addOtherCluster creates a cluster of one server, which c.servers omits.
func (c *cluster) addOtherCluster() keyspace.Address {
	other := &server{Host: c.AddHost("other-server")}
	c.restartEmpty(other, other.Address())
	_, err := c.initializeThrough(other.Address())
	require.NoError(c.t, err)
	return other.Address()
}

// dropForeignMessages leaves only the metadata channels between foreign and the other servers,
// as the production transport does between clusters.
func (c *cluster) dropForeignMessages(foreign *server) {
	c.Intercept(func(m simenv.Message) bool {
		isCrossing := (m.From == foreign.Address()) != (m.To == foreign.Address()) && m.From != "other-server" && m.To != "other-server"
		return !isCrossing || m.Channel == transport.ChannelMetaRequest || m.Channel == transport.ChannelMetaReply
	})
}

// moveToOtherCluster erases s, and makes it join a new cluster.
func (c *cluster) moveToOtherCluster(s *server) {
	seed := c.addOtherCluster()
	c.dropForeignMessages(s)
	c.restartEmpty(s, seed)
	c.waitUntil(s.node.CheckReady)
}

func (c *cluster) getStatusThrough(seeds ...keyspace.Address) (meta.Status, error) {
	client, host := c.newClient(seeds...)
	defer host.Kill()
	return awaitResult(c, client.GetStatus)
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

func TestInitializeThroughADecommissionedAndErasedSeedFindsTheCluster(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.seeds = c.seeds[:1]
		c.bootstrap(4)
		c.decommissionAndStop(c.servers[0])
		c.RunFor(15 * time.Second)
		c.restartEmpty(c.servers[0], c.seeds...)
		result, err := c.initializeThrough(c.seeds...)
		require.NoError(t, err)
		require.Equal(t, c.getStatus().ClusterID, result.ClusterID)
	})
}

func (c *cluster) decommissionAndStop(s *server) {
	c.decommission(s)
	_, err := awaitResult(c, func(done func(meta.DecommissionProgress, error)) {
		c.metadata.WaitForDecommission(s.Address(), func(meta.DecommissionProgress) {}, done)
	})
	require.NoError(c.t, err)
	s.Kill()
}

func TestInitializeWaitsForTheClusterThatHasClaimedItsEmptySeeds(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(5)
		seeds := []keyspace.Address{"server-3", "server-4"}
		for _, s := range c.servers[3:] {
			s.Kill()
			c.RunFor(2 * c.config.DeadNodeDelay)
		}
		for _, s := range c.servers[3:] {
			c.restartEmpty(s, seeds...)
		}
		expected := c.getStatus().ClusterID
		for _, s := range c.servers[:3] {
			c.PartitionOneWay([]*simenv.Host{c.servers[3].Host, c.servers[4].Host}, []*simenv.Host{s.Host})
		}
		_, err := c.initializeThrough(seeds...)
		require.ErrorContains(t, err, expected.String())
		c.Heal()
		result, err := c.initializeThrough(seeds...)
		require.NoError(t, err)
		require.Equal(t, expected, result.ClusterID)
	})
}

func TestOneServerClusterStopsServingOnceAnotherClaimsItsAddress(t *testing.T) {
	t.Parallel()
	for name, isPowerLoss := range map[string]bool{"partition": false, "power loss": true} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, func(t *testing.T, c *cluster) {
				c.seeds = c.seeds[:1]
				c.bootstrap(3)
				original, seed := c.getStatus().ClusterID.String(), c.servers[0]
				for _, s := range c.servers[1:] {
					c.Partition([]*simenv.Host{seed.Host}, []*simenv.Host{s.Host})
				}
				c.restartEmpty(seed, c.seeds...)
				_, err := c.initializeThrough(c.seeds...)
				require.NoError(t, err)

				c.dropForeignMessages(seed)
				c.Heal()
				if isPowerLoss {
					for _, s := range c.servers[1:] {
						s.LosePower()
						c.start(s)
					}
				}
				c.RunFor(3 * time.Second)
				require.ErrorContains(t, seed.node.CheckReady(), original)
				_, err = c.getStatusThrough(c.seeds...)
				require.ErrorContains(t, err, original)
			})
		})
	}
}

func TestServerOpensItsStoresAndClaimsAOneServerClusterBeforeItExits(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.seeds = c.seeds[:1]
		c.bootstrap(3)
		original, seed, restarted := c.getStatus().ClusterID.String(), c.servers[0], c.servers[1]
		restarted.Kill()
		c.servers[2].Kill()
		c.restartEmpty(seed, c.seeds...)
		_, err := c.initializeThrough(c.seeds...)
		require.NoError(t, err)
		c.dropForeignMessages(seed)
		c.RunFor(time.Second)

		restarted.StallDisk(2 * time.Second)
		c.start(restarted)
		c.RunFor(5 * time.Second)
		require.ErrorIs(t, restarted.fatalErr, meta.ErrWrongCluster)
		require.ErrorContains(t, seed.node.CheckReady(), original)
	})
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
		client.Initialize(testTables, func(meta.InitResult, error) {})
		require.True(t, c.RunUntil(func() bool { return len(first.node.Host().GetReplicas()) > 0 }, waitTimeout))
		host.Kill()

		// The disk now equals a copy from before the layout of a cluster that has grown since.
		first.Kill()
		c.seeds = seeds
		c.start(first)
		_, err := c.initializeThrough(seeds...)
		require.ErrorContains(t, err, "no answer from [server-1 server-2]")
	})
}

func TestRepeatCompletesInitializationOfOneServerAfterAPowerLossAtAnyTime(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.seeds = c.seeds[:1]
		c.addServers(1)
		s := c.servers[0]
		for delay := time.Duration(0); delay < 20*time.Millisecond; delay += 200 * time.Microsecond {
			c.restartEmpty(s, c.seeds...)
			c.RunFor(5 * time.Second)
			client, host := c.newClient(c.seeds...)
			client.Initialize(testTables, func(meta.InitResult, error) {})
			c.RunFor(delay)
			host.Kill()
			s.LosePower()
			c.start(s)
			_, err := c.initializeThrough(c.seeds...)
			require.NoError(t, err, "power loss after %v", delay)
			c.waitUntil(s.node.CheckReady)
		}
	})
}

// An upgrade from release 71cff9e gives a new ID to each server that has not joined, as an empty disk does.
func TestInterruptedInitializationNamesTheServersToEraseOnceTheOthersHaveNewIDs(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.addServers(3)
		c.RunFor(5 * time.Second)
		client, host := c.newClient(c.seeds...)
		client.Initialize(testTables, func(meta.InitResult, error) {})
		require.True(t, c.RunUntil(c.servers[0].node.metaServer.HasJoined, waitTimeout))
		host.Kill()
		for _, s := range c.servers[1:] {
			c.restartEmpty(s, c.seeds...)
		}
		_, err := c.initializeThrough(c.seeds...)
		require.Error(t, err)
		named := regexp.MustCompile(`the servers \[(.*)\] already belong to cluster .* erase their disks, and then erase the servers \[(.*)\]`).FindStringSubmatch(err.Error())
		require.NotNil(t, named, err)
		for address := range strings.FieldsSeq(named[1] + " " + named[2]) {
			c.restartEmpty(c.findServer(keyspace.Address(address)), c.seeds...)
		}
		_, err = c.initializeThrough(c.seeds...)
		require.NoError(t, err)
		c.waitUntilHealthy()
	})
}

func TestProcessesSelectTheClusterOfMostSeeds(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		expected := c.getStatus().ClusterID
		c.moveToOtherCluster(c.servers[0])
		for range 20 {
			status, err := c.getStatusThrough(c.seeds...)
			require.NoError(t, err)
			require.Equal(t, expected, status.ClusterID)
		}
		c.addServers(8)
		c.RunFor(5 * time.Second)
		require.Len(t, c.getStatus().Nodes, 11)
	})
}

func TestProcessesSelectNoClusterFromAmbiguousSeeds(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		expected := c.getStatus().ClusterID
		c.moveToOtherCluster(c.servers[0])
		c.RunFor(3 * time.Second)
		_, err := c.getStatusThrough(c.seeds[:2]...)
		require.ErrorContains(t, err, "cluster "+expected.String()+" at [server-1]")
		require.ErrorContains(t, err, "at [server-0]")

		c.servers[1].Kill()
		c.servers[2].Kill()
		c.seeds = []keyspace.Address{"other-server"}
		c.restartWithoutClaims(c.servers[0])
		c.waitUntil(c.servers[0].node.CheckReady)
		_, err = c.getStatusThrough("server-0", "server-1", "server-2")
		require.ErrorContains(t, err, "no answer from [server-1 server-2]")
	})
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
		serverCount, _ := awaitResult(c, func(done func(int, error)) { c.metadata.CountServers(func(count int) { done(count, nil) }) })
		require.Equal(t, 3, serverCount)
	})
}

func TestProcessesSelectTheClusterOfMostAddressesOfAName(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		c.moveToOtherCluster(c.servers[0])
		process := c.AddHost("second-gateway").Start()
		client := meta.NewClient(meta.ClientConfig{Runtime: process, Network: newNameNetwork(process, nameTable{"all": c.seeds}), Seeds: []keyspace.Address{"all"}})
		status, err := awaitResult(c, client.GetStatus)
		require.NoError(t, err)
		require.Equal(t, c.getStatus().ClusterID, status.ClusterID)
	})
}
