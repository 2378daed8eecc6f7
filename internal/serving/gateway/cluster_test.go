package gateway

import (
	"context"
	"log/slog"
	"net"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/cluster/bootstrap"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
	"github.com/jorvik-market/jorvik/internal/serving/node"
	"github.com/jorvik-market/jorvik/internal/serving/server"
	"github.com/jorvik-market/jorvik/internal/testkit/freeporttest"
)

var testLogger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError}))

// testCluster is what a gateway needs to reach a cluster.
type testCluster struct {
	id    meta.ClusterID
	seeds []keyspace.Address
}

// startCluster runs servers in the test's process, with two shards per table and node.
func startCluster(t *testing.T, nodeCount int) testCluster {
	started, _ := startStoppableCluster(t, nodeCount)
	return started
}

func startStoppableCluster(t *testing.T, nodeCount int) (_ testCluster, stop func()) {
	var seeds []keyspace.Address
	directory := t.TempDir()
	listeners := make([]net.Listener, nodeCount)
	for index := range listeners {
		listeners[index] = freeporttest.Listen(t)
		seeds = append(seeds, keyspace.Address(listeners[index].Addr().String()))
	}
	// The servers outlive t.Context, so that gateways can drain.
	ctx, cancel := context.WithCancel(context.Background())
	var servers errgroup.Group
	for _, listener := range listeners {
		dataDirectory, err := os.MkdirTemp(directory, "node")
		require.NoError(t, err)
		config := server.Config{
			DataDirectory: dataDirectory, Listener: listener, HTTPListener: freeporttest.Listen(t),
			Seeds: seeds, MemoryBudget: node.MinMemoryBudget, Logger: testLogger,
		}
		servers.Go(func() error { return server.Run(ctx, config) })
	}
	t.Cleanup(func() {
		cancel()
		require.NoError(t, servers.Wait())
	})

	network := transport.NewTCP(transport.Config{Logger: testLogger})
	defer network.Close()
	metadata := meta.NewClient(meta.ClientConfig{Runtime: loop.NewSystem(), Network: network, Seeds: seeds})
	defer metadata.Close()
	var tables []meta.TableSpec
	for _, table := range schema.Tables {
		tables = append(tables, meta.TableSpec{Table: table.ID, ShardsPerNode: 2})
	}
	waitUntil(t, func() bool {
		errs := make(chan error, 1)
		(&bootstrap.Initializer{Client: metadata, Tables: tables}).Run(func(_ bootstrap.Result, err error) { errs <- err })
		return <-errs == nil
	})
	return testCluster{metadata.GetClusterID(), seeds}, cancel
}

func (f *fixture) getCluster() testCluster {
	return testCluster{f.gateway.config.ClusterID, f.gateway.config.Seeds}
}
