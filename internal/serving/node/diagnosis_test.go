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

func TestGatewayWarnsOnceNoSeedAnswers(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		var log strings.Builder
		host := c.AddHost("second-gateway")
		process := host.Start()
		meta.NewClient(meta.ClientConfig{Runtime: process, Network: process, ClusterID: c.clusterID, Seeds: c.seeds[1:], Logger: slog.New(slog.NewTextHandler(&log, nil))})
		for expectedCount, seed := range c.servers[1:] {
			c.Partition([]*simenv.Host{host}, []*simenv.Host{seed.Host})
			c.RunFor(30 * time.Second)
			require.Equal(t, expectedCount, strings.Count(log.String(), "no server in --join answers"))
		}
	})
}

func TestInitializeNamesAServerOfAFormerCluster(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(4)
		for _, s := range c.servers[:3] {
			c.restartEmptyWithoutID(s, c.seeds...)
		}
		c.RunFor(5 * time.Second)
		client, _ := c.newClientOf(0, c.seeds...)
		_, err := c.initialize(client)
		require.ErrorContains(t, err, "the servers [server-3] have cluster ID "+c.clusterID.String())
	})
}
