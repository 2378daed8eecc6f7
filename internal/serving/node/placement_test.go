package node

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/admin"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

func TestRollingRestartRestoresLeaders(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		for _, s := range c.servers {
			require.NoError(t, c.awaitError(func(done func(error)) { s.node.Drain(func() { done(nil) }) }))
			require.Error(t, s.node.CheckReady())
			for _, status := range s.node.Host().GetReplicas() {
				require.False(t, status.IsLeader, "shard %d", status.Descriptor.ID)
			}
			require.NoError(t, c.awaitError(func(done func(error)) { s.node.Close(func() { done(nil) }) }))
			s.Kill()
			c.writeRows()
			c.start(s)
			c.waitUntilBalanced(6, 2)
		}
		c.requireRows()
	})
}

// A ready node must hold its data: the next disk is erased at that moment.
func TestEveryDiskIsErasedInTurn(t *testing.T) {
	runSeeds(t, func(_ *testing.T, c *cluster) {
		c.bootstrap(3)
		for _, s := range c.servers {
			s.Kill()
			s.ReplaceDisk(simenv.NewDisk())
			c.start(s)
			c.waitUntil(s.node.CheckReady)
		}
		c.requireRows()
		c.waitUntilBalanced(6, 2)
	})
}

// A power loss closes no connection, so the survivor still acts as the leader when the empty server asks to join.
func TestQuickDiskReplacementBesideDeadServerAwaitsADeclaration(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		c.servers[2].LosePower()
		c.RunFor(10 * time.Second)
		erased := c.servers[0]
		if erased == c.getMetaLeader() {
			erased = c.servers[1]
		}
		erased.LosePower()
		erased.ReplaceDisk(simenv.NewDisk())
		c.start(erased)
		c.RunFor(20 * time.Second)
		for _, s := range c.servers[:2] {
			if err := s.node.CheckReady(); s == erased {
				require.Error(t, err)
			} else {
				require.ErrorContains(t, err, "the servers at [server-2] do not answer")
				require.ErrorContains(t, err, "declare-lost")
			}
		}
		c.requireDeclaration(c.servers[2].Address())
		c.waitUntil(erased.node.CheckReady)
		c.requireRows()
	})
}

func TestErasedServerWithoutOtherSeedsRejoins(t *testing.T) {
	runSeeds(t, func(_ *testing.T, c *cluster) {
		c.seeds = c.seeds[:1]
		c.bootstrap(3)
		c.servers[0].Kill()
		c.servers[0].ReplaceDisk(simenv.NewDisk())
		c.start(c.servers[0])
		c.waitUntilHealthy()
		c.requireRows()
	})
}

func TestOldDisksRejoin(t *testing.T) {
	runSeeds(t, func(_ *testing.T, c *cluster) {
		c.addServers(3)
		s := c.servers[0]
		beforeInitialization := s.Disk().Clone()
		_, err := c.initialize(c.metadata)
		require.NoError(c.t, err)
		c.waitUntilHealthy()
		beforeRows := s.Disk().Clone()
		// The last disk brings back an identity that the empty one has replaced.
		for _, disk := range []*simenv.Disk{beforeRows.Clone(), beforeInitialization, simenv.NewDisk(), beforeRows} {
			c.writeRows()
			s.Kill()
			s.ReplaceDisk(disk)
			c.start(s)
			c.waitUntilBalanced(6, 2)
			c.requireRows()
		}
	})
}

func TestPowerLossOfAllWithOneDiskErased(t *testing.T) {
	runSeeds(t, func(_ *testing.T, c *cluster) {
		c.bootstrap(6)
		leader := c.getMetaLeader()
		for _, s := range c.servers {
			s.LosePower()
		}
		leader.ReplaceDisk(simenv.NewDisk())
		// No seed is a member of the metadata group.
		c.seeds = []keyspace.Address{"server-4", "server-5"}
		for _, s := range c.servers {
			c.start(s)
		}
		c.waitUntilHealthy()
		c.requireRows()
	})
}

func TestDeadNodeIsRebuiltElsewhereAndCleansUpOnReturn(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(4)
		dead := c.getMetaLeader()
		membershipCount := c.getStatus().CountMemberships(dead.Address())
		dead.LosePower()
		c.RunFor(c.config.DeadNodeDelay / 2)
		require.Equal(t, membershipCount, c.getStatus().CountMemberships(dead.Address()))
		c.waitUntilHealthy()
		c.requireRows()
		c.start(dead)
		c.waitUntilBalanced(6, 2)
		require.Len(t, dead.node.Host().GetReplicas(), 6)
	})
}

func TestDeadNodeWithoutSpareDoesNotBlockRestarts(t *testing.T) {
	runSeeds(t, func(_ *testing.T, c *cluster) {
		c.bootstrap(3)
		c.servers[2].Kill()
		c.RunFor(2 * c.config.DeadNodeDelay)
		c.servers[0].Kill()
		c.start(c.servers[0])
		c.waitUntil(c.servers[0].node.CheckReady)
		c.requireRows()
		c.start(c.servers[2])
		c.waitUntilBalanced(6, 2)
	})
}

func TestDeclareLostNeedsNoQuorum(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		c.servers[1].Kill()
		c.servers[2].Kill()
		c.start(c.servers[1])
		c.RunFor(30 * time.Second)
		require.ErrorContains(t, c.servers[1].node.CheckReady(), "server-2")

		client, _ := c.newClient("server-0")
		declareLost := func(address keyspace.Address) (recovery.Progress, error) {
			declaration := admin.Declaration{Addresses: []keyspace.Address{address}, Timeout: time.Minute}
			return awaitResult(c, func(done func(recovery.Progress, error)) { admin.DeclareLost(client, declaration, done) })
		}
		_, err := declareLost("unknown")
		require.ErrorIs(t, err, recovery.ErrInvalidDeclaration)
		_, err = declareLost("server-1")
		require.ErrorIs(t, err, recovery.ErrIncomplete)
		require.ErrorContains(t, c.servers[1].node.CheckReady(), "server-2")
		progress, err := declareLost("server-2")
		require.NoError(t, err)
		require.Equal(t, []recovery.Identity{{Address: "server-2", NodeID: c.servers[2].node.ID()}}, progress.Named)
		c.waitUntil(c.servers[1].node.CheckReady)
		c.requireRows()
		c.start(c.servers[2])
		c.waitUntilHealthy()
	})
}

func TestClusterGrowsAndMovesToNewNodes(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		decommission := func(address keyspace.Address) error {
			return c.awaitError(func(done func(error)) { c.metadata.Decommission(address, done) })
		}
		require.ErrorIs(t, decommission("server-0"), meta.ErrRefused)
		require.ErrorIs(t, decommission("unknown"), meta.ErrRefused)
		c.addServers(3)
		c.waitUntil(func() error {
			c.requireRows()
			if nodes := c.getStatus().Nodes; len(nodes) < 6 || nodes[5].ReplicaCount == 0 {
				return errors.New("the last node has no replica")
			}
			return nil
		})
		c.waitUntilBalanced(6, 2)

		// These are all the seeds, so the gateway must remember the new metadata group.
		for _, s := range c.servers[:3] {
			require.NoError(t, decommission(s.Address()))
			c.waitUntil(func() error {
				if count := len(s.node.Host().GetReplicas()); count > 0 {
					return fmt.Errorf("%s has %d replicas", s.Address(), count)
				}
				return nil
			})
			s.Kill()
		}
		c.waitUntilBalanced(12, 4)
		require.Len(t, c.getStatus().Nodes, 3)
		c.getMetaLeader().Kill()
		c.requireRows()
	})
}

func TestIdleControlPlaneSendsOnlyShortMessages(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(12)
		c.RunFor(30 * time.Second)
		var sizes []int
		c.Intercept(func(message simenv.Message) bool {
			if message.Channel == transport.ChannelMetaRequest || message.Channel == transport.ChannelMetaReply {
				sizes = append(sizes, len(message.Data))
			}
			return true
		})
		c.RunFor(10 * time.Second)
		// Each of 13 processes makes one call a second, and the leader's report may change.
		require.InDelta(t, 2*13*10, len(sizes), 30)
		slices.Sort(sizes)
		require.Less(t, sizes[len(sizes)*95/100], 300)
	})
}
