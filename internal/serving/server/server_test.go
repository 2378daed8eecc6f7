package server

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/cluster/bootstrap"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/serving/node"
	"github.com/jorvik-market/jorvik/internal/testkit/freeporttest"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 20 * time.Millisecond
	anyPort      = "127.0.0.1:0"
	testTable    = 1
)

func openListener(t *testing.T, address string) net.Listener {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	return listener
}

// reserveAddresses returns three addresses that stay free while their servers restart.
func reserveAddresses(t *testing.T) (addresses []keyspace.Address) {
	for range 3 {
		addresses = append(addresses, keyspace.Address(freeporttest.ReserveAddress(t)))
	}
	return addresses
}

func newConfig(t *testing.T, directory, address string) Config {
	return Config{
		DataDirectory: directory, Listener: openListener(t, address), HTTPListener: openListener(t, anyPort),
		MemoryBudget: node.MinMemoryBudget, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}
}

// startServer returns a function that stops the server and requires a clean exit.
func startServer(t *testing.T, config Config) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		assert.NoError(t, Run(ctx, config))
	}()
	stop = func() {
		cancel()
		<-stopped
	}
	t.Cleanup(stop)
	return stop
}

func waitForReadiness(t *testing.T, config Config, expectedBody string) {
	t.Helper()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		response, err := http.Get("http://" + config.HTTPListener.Addr().String() + "/readyz")
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Contains(t, string(body), expectedBody)
	}, waitTimeout, pollInterval)
}

// testCluster is three initialized servers and a client of their metadata group.
type testCluster struct {
	configs  []Config
	seeds    []keyspace.Address
	stops    []func()
	network  *transport.TCP
	metadata *meta.Client
}

func startCluster(t *testing.T, addresses ...keyspace.Address) *testCluster {
	var configs []Config
	for _, address := range addresses {
		configs = append(configs, newConfig(t, t.TempDir(), string(address)))
	}
	return initializeCluster(t, configs, addresses)
}

func initializeCluster(t *testing.T, configs []Config, seeds []keyspace.Address) *testCluster {
	c := &testCluster{configs: configs, seeds: seeds, network: transport.NewTCP(transport.Config{Dial: configs[0].Dial, TLS: configs[0].Credentials.Member})}
	t.Cleanup(func() { _ = c.network.Close() })
	for _, config := range c.configs {
		config.Seeds = c.seeds
		c.stops = append(c.stops, startServer(t, config))
		waitForReadiness(t, config, "jorvik init")
	}
	c.metadata = meta.NewClient(meta.ClientConfig{Runtime: loop.NewSystem(), Network: c.network, Seeds: c.seeds})
	t.Cleanup(c.metadata.Close)
	require.Eventually(t, func() bool {
		counts := make(chan int, 1)
		bootstrap.CountServers(c.metadata, func(count int) { counts <- count })
		return <-counts == len(configs)
	}, waitTimeout, pollInterval)
	initErrors := make(chan error, 1)
	(&bootstrap.Initializer{Client: c.metadata, Tables: []meta.TableSpec{{Table: testTable, ShardsPerNode: 1}}}).Run(func(_ bootstrap.Result, err error) { initErrors <- err })
	require.NoError(t, <-initErrors)
	for _, config := range c.configs {
		waitForReadiness(t, config, "ok\n")
	}
	return c
}

func (c *testCluster) newCoordinator(t *testing.T, timeout time.Duration) *txn.Coordinator {
	coordinator := txn.NewCoordinator(txn.Config{Runtime: loop.NewSystem(), Network: c.network, Directory: c.metadata, Timeout: timeout})
	t.Cleanup(coordinator.Close)
	return coordinator
}

func writeFence(coordinator *txn.Coordinator, key []byte, fence string) txn.Result {
	results := make(chan txn.Result, 1)
	coordinator.Fence(key, []byte(fence), func(result txn.Result) { results <- result })
	return <-results
}

func TestServersInitializeRestartAndRejoin(t *testing.T) {
	emptyDirectory := t.TempDir()
	c := startCluster(t, reserveAddresses(t)...)
	require.ErrorContains(t, Run(t.Context(), newConfig(t, c.configs[0].DataDirectory, anyPort)), "in use")

	for i, directory := range []string{c.configs[0].DataDirectory, emptyDirectory} {
		c.stops[i]()
		restarted := newConfig(t, directory, string(c.seeds[i]))
		restarted.ClusterID, restarted.Seeds = c.metadata.GetClusterID(), c.seeds
		startServer(t, restarted)
		waitForReadiness(t, restarted, "ok\n")
	}
}

func TestCachedRoutesDoNotReachANewClusterAtTheSameAddresses(t *testing.T) {
	key := keyspace.AppendPrefix(nil, testTable, "order")
	former := startCluster(t, reserveAddresses(t)...)
	require.NoError(t, writeFence(former.newCoordinator(t, waitTimeout), key, "former").Err)
	for _, stop := range former.stops {
		stop()
	}

	current := startCluster(t, former.seeds...)
	// A new router has the cached routes, but no term that would reject the new leaders.
	require.ErrorIs(t, writeFence(former.newCoordinator(t, 2*time.Second), key, "stale").Err, txn.ErrUnavailable)
	result := writeFence(current.newCoordinator(t, waitTimeout), key, "current")
	require.NoError(t, result.Err)
	require.Equal(t, "current", string(result.Value))
}
