package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/admin"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// obsoleteGroup is the first three of five servers. stale has been down since before the other two were
// added, departed is decommissioned and holds no replica, and image is the disk of restored from before that.
type obsoleteGroup struct {
	*cluster
	stale, departed, restored *server
	image                     *simenv.Disk
	progress                  admin.DecommissionProgress
	isDecommissioned          bool
}

func newObsoleteGroup(c *cluster) *obsoleteGroup {
	c.bootstrap(3)
	g := &obsoleteGroup{cluster: c, stale: c.servers[0], departed: c.servers[1], restored: c.servers[2], image: c.servers[2].Disk().Clone()}
	g.stale.Kill()
	c.addServers(2)
	c.RunFor(c.config.DeadNodeDelay)
	c.decommission(g.departed)
	admin.WaitForDecommission(c.metadata, g.departed.Address(), func(progress admin.DecommissionProgress) { g.progress = progress },
		func(_ admin.DecommissionProgress, err error) { g.isDecommissioned = err == nil })
	c.waitUntil(func() error {
		if status := c.getStatus(); status.CountMemberships(g.departed.Address())+status.CountMemberships(g.stale.Address()) > 0 {
			return fmt.Errorf("the nodes are %+v", status.Nodes)
		}
		return nil
	})
	c.writeRows()
	c.RunFor(10 * time.Second)
	return g
}

func (c *cluster) decommission(s *server) {
	require.NoError(c.t, c.awaitError(func(done func(error)) { c.metadata.Decommission(s.Address(), done) }))
}

func (c *cluster) requireDeclaration(addresses ...keyspace.Address) {
	c.runDeclaration(admin.Declaration{Addresses: addresses, Timeout: time.Minute})
}

func (c *cluster) requireDeclarationWithLoss(addresses ...keyspace.Address) {
	c.runDeclaration(admin.Declaration{Addresses: addresses, AcceptsLoss: true, Timeout: time.Minute})
}

func (c *cluster) runDeclaration(declaration admin.Declaration) {
	progress, err := c.declareLost(declaration)
	require.NoError(c.t, err, "%+v", progress.Results)
}

func (g *obsoleteGroup) waitForDecommission() {
	require.True(g.t, g.RunUntil(func() bool { return g.isDecommissioned }, waitTimeout), "the progress is %+v", g.progress)
}

// requireNoRevival runs only the first three servers, with an empty and an old disk, and then all five.
func (g *obsoleteGroup) requireNoRevival(checkWait func()) {
	for _, s := range g.servers {
		if s.Process() != nil {
			s.Kill()
		}
	}
	g.departed.ReplaceDisk(simenv.NewDisk())
	g.restored.ReplaceDisk(g.image)
	for _, s := range g.servers[:3] {
		g.start(s)
	}
	g.RunFor(30 * time.Second)
	for _, s := range g.servers[:3] {
		for _, status := range s.node.Host().GetReplicas() {
			require.False(g.t, status.IsLeader, "%s leads %+v", s.Address(), status.Descriptor)
		}
	}
	checkWait()
	for _, s := range g.servers[3:] {
		g.start(s)
	}
	g.waitUntilHealthy()
	g.requireRows()
}

func TestDecommissionWaitsForAServerWithObsoleteReplicas(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		g := newObsoleteGroup(c)
		require.False(t, g.isDecommissioned)
		require.Equal(t, admin.DecommissionProgress{Silent: []keyspace.Address{g.stale.Address()}, IsLive: true}, g.progress)
		c.start(g.stale)
		g.waitForDecommission()
		g.stale.LosePower()
		g.requireNoRevival(func() {})
	})
}

func TestDecommissionDoesNotWaitForADecommissionedServer(t *testing.T) {
	runSeeds(t, func(_ *testing.T, c *cluster) {
		g := newObsoleteGroup(c)
		c.decommission(g.stale)
		g.waitForDecommission()
	})
}

// The operator erases the disk although the decommission has not finished.
func TestEmptyDiskAwaitsTheSeedsThatNoMembershipLists(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		g := newObsoleteGroup(c)
		c.seeds = append(c.seeds, c.servers[3].Address())
		g.requireNoRevival(func() {
			for _, status := range g.restored.node.Host().GetReplicas() {
				var silence *recovery.SilenceError
				require.ErrorAs(t, status.BlockingError, &silence)
				require.Equal(t, []keyspace.Address{c.servers[3].Address()}, silence.Addresses)
			}
		})
	})
}

func TestDeclareLostEndsTheWaitForAnUnknownSeed(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		const unknownSeed = "former-server"
		c.bootstrap(3)
		c.servers[2].Kill()
		c.RunFor(10 * time.Second)
		c.servers[1].Kill()
		c.servers[1].ReplaceDisk(simenv.NewDisk())
		c.seeds = append(c.seeds, unknownSeed)
		c.start(c.servers[1])
		c.RunFor(20 * time.Second)
		require.ErrorContains(t, c.servers[0].node.CheckReady(), unknownSeed)
		c.requireDeclaration(unknownSeed, c.servers[2].Address())
		c.requireRows()
	})
}
