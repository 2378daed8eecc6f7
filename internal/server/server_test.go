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

	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/loop"
	"github.com/jorvik-market/jorvik/internal/meta"
	"github.com/jorvik-market/jorvik/internal/node"
	"github.com/jorvik-market/jorvik/internal/transport"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 20 * time.Millisecond
	anyPort      = "127.0.0.1:0"
)

func listen(t *testing.T, address string) net.Listener {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	return listener
}

func newConfig(t *testing.T, directory, address string) Config {
	return Config{
		DataDirectory: directory, Listener: listen(t, address), HTTPListener: listen(t, anyPort),
		MemoryBudget: node.MinMemoryBudget, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}
}

// start returns a function that stops the server and requires a clean exit.
func start(t *testing.T, config Config) (stop func()) {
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

func TestServersInitializeRestartAndRejoin(t *testing.T) {
	var configs []Config
	var seeds []keyspace.Address
	for range 3 {
		config := newConfig(t, t.TempDir(), anyPort)
		configs, seeds = append(configs, config), append(seeds, keyspace.Address(config.Listener.Addr().String()))
	}
	emptyDirectory := t.TempDir()
	var stops []func()
	for _, config := range configs {
		config.Seeds = seeds
		stops = append(stops, start(t, config))
		waitForReadiness(t, config, "jorvik init")
	}
	require.ErrorContains(t, Run(t.Context(), newConfig(t, configs[0].DataDirectory, anyPort)), "in use")

	network := transport.NewTCP(transport.Config{})
	defer network.Close()
	client := meta.NewClient(meta.ClientConfig{Runtime: loop.NewSystem(), Network: network, Seeds: seeds})
	defer client.Close()
	initErrors := make(chan error, 1)
	client.Initialize([]meta.TableSpec{{Table: 1, ShardsPerNode: 1}}, func(_ meta.InitResult, err error) { initErrors <- err })
	require.NoError(t, <-initErrors)
	for _, config := range configs {
		waitForReadiness(t, config, "ok\n")
	}

	for i, directory := range []string{configs[0].DataDirectory, emptyDirectory} {
		stops[i]()
		restarted := newConfig(t, directory, string(seeds[i]))
		restarted.Seeds = seeds
		start(t, restarted)
		waitForReadiness(t, restarted, "ok\n")
	}
}
