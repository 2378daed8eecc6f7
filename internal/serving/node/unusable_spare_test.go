package node

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/admin"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

func (c *cluster) bootstrapInThreeZones(serverCount int) {
	for index := range serverCount {
		added := &server{zone: fmt.Sprint("zone-", index%3), Host: c.AddHost(keyspace.Address(fmt.Sprint("server-", index)))}
		c.servers = append(c.servers, added)
		c.start(added)
	}
	c.bootstrapRunningServers()
}

func TestDecommissionAvoidsAnUnusableSpare(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(c *cluster, spare *server){
		"full disk": func(_ *cluster, spare *server) { spare.SetDiskFull(true) },
		"broken link": func(c *cluster, spare *server) {
			c.Partition([]*simenv.Host{c.servers[1].Host}, []*simenv.Host{spare.Host})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, func(t *testing.T, c *cluster) {
				c.bootstrapInThreeZones(6)
				injectFault(c, c.servers[5])
				c.decommission(c.servers[2])
				c.RunFor(40 * time.Second)
				require.Zero(t, c.getStatus().CountMemberships(c.servers[2].Address()))
			})
		})
	}
}

func TestDecommissionSaysWhatItWaitsFor(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(4)
		source, spare := c.servers[2], c.servers[3]
		c.Intercept(func(message simenv.Message) bool {
			return message.To != spare.Address() || message.Channel != transport.ChannelSnapshot
		})
		c.decommission(source)
		var waits string
		isDone := false
		admin.WaitForDecommission(c.metadata, source.Address(),
			func(progress admin.DecommissionProgress) { waits = strings.Join(progress.Waits, "\n") },
			func(_ admin.DecommissionProgress, err error) { isDone = err == nil })
		c.RunFor(10 * time.Second)
		require.Contains(t, waits, "the replica at server-3 is catching up")
		spare.SetDiskFull(true)
		c.Intercept(nil)
		c.RunFor(30 * time.Second)
		require.Contains(t, waits, "server-3 has a full or faulty disk")
		spare.SetDiskFull(false)
		require.True(t, c.RunUntil(func() bool { return isDone }, time.Minute), waits)
	})
}

func TestCheckStopFindsABrokenLinkInAnIdleCluster(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		c.Partition([]*simenv.Host{c.servers[1].Host}, []*simenv.Host{c.servers[2].Host})
		c.RunFor(20 * time.Second)
		report, err := awaitResult(c, func(done func(admin.StopReport, error)) {
			admin.CheckStop(c.metadata, admin.StopTarget{Address: c.servers[0].Address()}, done)
		})
		require.NoError(t, err)
		require.NotEmpty(t, report.Blockers)
		require.Contains(t, report.Blockers[0].Reason, "server-1 has no working link to server-2")
	})
}
