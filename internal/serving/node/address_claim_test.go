package node

import (
	"path"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/cluster/tso"
	"github.com/jorvik-market/jorvik/internal/disk/durable"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

func TestProcessesSelectNoClusterThroughAClaimedSeed(t *testing.T) {
	t.Parallel()
	for name, isDecommissioned := range map[string]bool{"node": false, "decommissioned seed": true} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, func(t *testing.T, c *cluster) {
				c.seeds = c.seeds[:1]
				c.bootstrap(4)
				expected := "claims [server-0] for cluster " + c.getStatus().ClusterID.String()
				if isDecommissioned {
					c.decommissionAndStop(c.servers[0])
				}
				c.moveToOtherCluster(c.servers[0])
				_, err := c.getStatusThrough(c.seeds...)
				require.ErrorContains(t, err, expected)
				_, err = c.initializeThrough(c.seeds...)
				require.ErrorContains(t, err, expected)
				_, err = c.getStatusThrough("server-0", "other-server")
				require.NoError(t, err)
			})
		})
	}
}

func TestCommandsRefuseTheClusterOfAMinorityOfSeeds(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		c.servers[1].Kill()
		c.servers[2].Kill()
		c.moveToOtherCluster(c.servers[0])
		const expected = "no answer from [server-1 server-2], which are not known as its nodes"
		_, err := c.initializeThrough(c.seeds...)
		require.ErrorContains(t, err, expected)
		client, _ := c.newClient(c.seeds...)
		_, err = awaitResult(c, func(done func(meta.StopReport, error)) { client.CheckStop(meta.StopTarget{Address: "server-0"}, done) })
		require.ErrorContains(t, err, expected)
	})
}

// createSecondCluster erases servers, and repeats the initialization through seeds while no other server reaches
// them. The cluster's gateway is replaced by one of the second cluster, which has written rows.
func (c *cluster) createSecondCluster(servers []*server, seeds ...keyspace.Address) {
	isListed := func(list []*server, address keyspace.Address) bool {
		return slices.ContainsFunc(list, func(s *server) bool { return s.Address() == address })
	}
	isPartitioned := true
	c.Intercept(func(m simenv.Message) bool {
		isCrossing := isListed(c.servers, m.From) && isListed(c.servers, m.To) && isListed(servers, m.From) != isListed(servers, m.To)
		return m.From != "gateway" && (!isCrossing || !isPartitioned && (m.Channel == transport.ChannelMetaRequest || m.Channel == transport.ChannelMetaReply))
	})
	for _, s := range servers {
		c.restartEmpty(s, seeds...)
	}
	result, err := c.initializeThrough(seeds...)
	require.NoError(c.t, err)
	require.Len(c.t, servers, result.NodeCount)
	gateway := c.AddHost("second-gateway").Start()
	c.metadata = meta.NewClient(meta.ClientConfig{Runtime: gateway, Network: gateway, Seeds: seeds})
	c.oracle = tso.NewClient(tso.ClientConfig{Runtime: gateway, Network: gateway, Locator: c.metadata.Locator()})
	c.coordinator = txn.NewCoordinator(txn.Config{Runtime: gateway, Network: gateway, Directory: c.metadata, Oracle: c.oracle})
	c.writtenKeys = nil
	c.requireRows()
	isPartitioned = false
}

func TestClusterStopsServingWhileAnotherClaimsMostOfItsNodes(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(5)
		original := c.getStatus().ClusterID.String()
		for _, s := range c.servers[3:] {
			s.Kill()
			c.waitUntilHealthy()
		}
		c.servers = append(c.servers, &server{Host: c.AddHost("server-5")})
		c.seeds = []keyspace.Address{"server-3", "server-4"}
		c.createSecondCluster(c.servers[3:], c.seeds...)
		snapshotTS := c.getTimestamp()
		c.RunFor(5 * time.Second)
		for _, s := range c.servers[3:] {
			require.ErrorContains(t, s.node.CheckReady(), original)
		}
		// This read needs neither a timestamp nor the directory.
		_, err := c.readRows(snapshotTS)
		require.Error(t, err)

		for _, s := range c.servers {
			s.Kill()
		}
		for _, s := range c.servers[3:] {
			c.start(s)
		}
		for range 150 {
			require.ErrorContains(t, c.servers[5].node.CheckReady(), original)
			c.RunFor(100 * time.Millisecond)
		}
		c.restartWithoutClaims(c.servers[3])
		c.restartWithoutClaims(c.servers[4])
		c.waitUntilHealthy()
		c.requireRows()
	})
}

func TestClusterStopsServingOnceAnotherClaimsMostOfItsSeeds(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.seeds = c.seeds[:1]
		c.bootstrap(3)
		c.servers = append(c.servers, &server{Host: c.AddHost("server-3")}, &server{Host: c.AddHost("server-4")})
		c.createSecondCluster([]*server{c.servers[0], c.servers[3], c.servers[4]}, c.seeds...)
		snapshotTS := c.getTimestamp()
		c.RunFor(10 * time.Second)
		_, err := c.getStatusThrough(c.seeds...)
		require.ErrorContains(t, err, "claims [server-0]")
		_, err = c.readRows(snapshotTS)
		require.Error(t, err)
		require.ErrorIs(t, c.servers[4].node.CheckReady(), meta.ErrWrongCluster)
	})
}

// The claiming cluster is down, so only the data directory has the claim.
func TestClaimOnAnAddressOutlastsARestart(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.seeds = c.seeds[:1]
		c.bootstrap(3)
		c.moveToOtherCluster(c.servers[0])
		c.RunFor(3 * time.Second)
		for _, s := range c.servers {
			s.LosePower()
		}
		c.seeds = []keyspace.Address{"other-server"}
		c.start(c.servers[0])
		_, err := c.getStatusThrough("server-0")
		require.ErrorContains(t, err, "claims [server-0]")

		c.restartWithoutClaims(c.servers[0])
		_, err = c.getStatusThrough("server-0")
		require.NoError(t, err)
	})
}

func (c *cluster) restartWithoutClaims(s *server) {
	s.Kill()
	require.NoError(c.t, s.Disk().FS().Remove(path.Join(testDirectory, meta.ClaimFile)))
	c.start(s)
}

func TestReplacedDiskKeepsNoClaimOfItsOwnCluster(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		c.restartEmpty(c.servers[0], "server-3")
		c.RunFor(5 * time.Second)
		claimPath := path.Join(testDirectory, meta.ClaimFile)
		require.NotEmpty(t, c.servers[0].Disk().ListFiles(claimPath))
		c.addServers(1)
		c.waitUntilHealthy()
		require.Empty(t, c.servers[0].Disk().ListFiles(claimPath))
	})
}

func TestCorruptClaimFileClaimsNothing(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		s := c.servers[0]
		for _, text := range []string{"", `{"claims":{"cluster_claim":{"ClusterID":1}},"checksum":1}`} {
			s.Kill()
			require.NoError(t, durable.ReplaceFile(s.Disk().FS(), path.Join(testDirectory, meta.ClaimFile), []byte(text)))
			c.start(s)
			require.NoError(t, s.node.metaServer.CheckClaim())
		}
	})
}

func TestForeignSeedBesideOneSilentSeedIsNotSelected(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		c.servers[1].Kill()
		c.servers[2].Kill()
		c.moveToOtherCluster(c.servers[0])
		_, err := c.getStatusThrough("server-0", "server-1")
		require.ErrorContains(t, err, "no answer from [server-1]")
	})
}

// This test passes while the limit exists. The seed's answer equals the one that the other cluster's own gateways get.
func TestKnownBugOnlySeedLeadsToAnotherClusterWhileItsOwnIsDown(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.seeds = c.seeds[:1]
		c.bootstrap(3)
		original := c.getStatus().ClusterID
		c.servers[1].Kill()
		c.servers[2].Kill()
		c.RunFor(time.Second)
		c.moveToOtherCluster(c.servers[0])
		status, err := c.getStatusThrough(c.seeds...)
		require.NoError(t, err, "the limit is gone; update the README")
		require.NotEqual(t, original, status.ClusterID)
	})
}
