package server

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/admin"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/testkit/transporttest"
)

var serverNames = []keyspace.Address{"db1:7402", "db2:7402", "db3:7402"}

// startNamedCluster starts servers that advertise serverNames. "all:7402" leads to the first.
func startNamedCluster(t *testing.T, resolver *transporttest.Resolver, seeds ...keyspace.Address) *testCluster {
	var configs []Config
	for i, address := range reserveAddresses(t) {
		config := newConfig(t, t.TempDir(), string(address))
		config.Advertise, config.Dial = serverNames[i], resolver.Dial
		resolver.SetTarget(config.Advertise, config.Listener.Addr())
		configs = append(configs, config)
	}
	resolver.SetTarget("all:7402", configs[0].Listener.Addr())
	return initializeCluster(t, configs, seeds)
}

func (c *testCluster) requireCommit(t *testing.T, identifier string) {
	require.NoError(t, writeFence(c.newCoordinator(t, waitTimeout), keyspace.AppendPrefix(nil, testTable, identifier), identifier).Err)
}

func TestServersRestartAtEachOthersIPAddresses(t *testing.T) {
	for _, seeds := range [][]keyspace.Address{serverNames, {"all:7402"}} {
		t.Run(fmt.Sprint(seeds), func(t *testing.T) {
			var resolver transporttest.Resolver
			c := startNamedCluster(t, &resolver, seeds...)
			c.requireCommit(t, "before")
			for _, stop := range c.stops {
				stop()
			}
			var restarted []Config
			for i, former := range c.configs {
				config := newConfig(t, former.DataDirectory, c.configs[(i+1)%len(c.configs)].Listener.Addr().String())
				config.Advertise, config.Seeds, config.Dial = former.Advertise, seeds, resolver.Dial
				restarted = append(restarted, config)
			}
			for _, config := range restarted {
				startServer(t, config)
			}
			for i, name := range serverNames {
				resolver.SetTarget(name, c.configs[i].Listener.Addr())
				require.Eventually(t, func() bool { return resolver.GetDialCount(name) >= 10 }, waitTimeout, pollInterval, "%s is not resolved again", name)
			}

			for _, config := range restarted {
				resolver.SetTarget(config.Advertise, config.Listener.Addr())
			}
			for _, config := range restarted {
				waitForReadiness(t, config, "ok\n")
			}
			c.requireCommit(t, "after")
		})
	}
}

func TestStoppedServerIsSilentAlthoughItsNameLeadsToAnother(t *testing.T) {
	var resolver transporttest.Resolver
	c := startNamedCluster(t, &resolver, serverNames...)
	c.stops[2]()
	resolver.SetTarget(serverNames[2], c.configs[0].Listener.Addr())
	errs := make(chan error, 1)
	admin.DeclareLost(c.metadata, admin.Declaration{Addresses: serverNames[2:], Timeout: time.Minute}, func(_ recovery.Progress, err error) { errs <- err })
	require.NoError(t, <-errs)
}
