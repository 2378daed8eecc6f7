package node

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// observedGateway is the metadata client of a gateway, with its log and the reason for its exit.
type observedGateway struct {
	*meta.Client
	log         strings.Builder
	rollbackErr error
}

func (c *cluster) addObservedGateway() *observedGateway {
	g, process := &observedGateway{}, c.AddHost("observed-gateway").Start()
	g.Client = meta.NewClient(meta.ClientConfig{
		Runtime: process, Network: process, ClusterID: c.clusterID, Seeds: c.seeds, Logger: slog.New(slog.NewTextHandler(&g.log, nil)),
		OnRollback: func(err error) { g.rollbackErr = err },
	})
	c.waitUntil(g.CheckReady)
	return g
}

func TestGatewayReportsARollbackOfAllDisks(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		gateway := c.addObservedGateway()
		var images []*simenv.Disk
		for _, s := range c.servers {
			images = append(images, s.Disk().Clone())
		}
		for range 5 {
			leader := c.getMetaLeader()
			leader.Kill()
			c.RunFor(2 * time.Second)
			c.start(leader)
			c.waitUntilHealthy()
		}
		require.NoError(t, gateway.rollbackErr)
		for i, s := range c.servers {
			s.Kill()
			s.ReplaceDisk(images[i])
			c.start(s)
		}
		c.RunFor(10 * time.Second)
		require.ErrorContains(t, gateway.rollbackErr, "leads the metadata group in term")
	})
}

func TestGatewayNamesTheClusterThatHasReplacedItsOwn(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		gateway, original := c.addObservedGateway(), c.getStatus().ClusterID
		for _, s := range c.servers {
			c.restartEmptyWithoutID(s, c.seeds...)
		}
		replacement, err := c.initializeWithID(0, c.seeds...)
		require.NoError(t, err)
		c.RunFor(30 * time.Second)
		expected := "belongs to cluster " + replacement.ClusterID.String() + ", not " + original.String()
		require.ErrorContains(t, gateway.GetClusterMismatch(), expected)
		require.Equal(t, 1, strings.Count(gateway.log.String(), expected))
	})
}
