package server

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/cluster/bootstrap"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/testkit/dialingtest"
)

func TestLookupMayOutlastTheDialAndProbeTimeouts(t *testing.T) {
	dialingtest.SetNameserver(t, 4*time.Second, dialingtest.GetLoopback)
	config := newConfig(t, t.TempDir(), string(reserveAddresses(t)[0]))
	startServer(t, config)
	waitForReadiness(t, config, "jorvik init")
	_, port, err := net.SplitHostPort(config.Listener.Addr().String())
	require.NoError(t, err)

	network := transport.NewTCP(transport.Config{})
	defer network.Close()
	seeds := []keyspace.Address{keyspace.Address(net.JoinHostPort("server.test.", port))}
	command := meta.NewClient(meta.ClientConfig{Runtime: loop.NewSystem(), Network: network, Seeds: seeds, IsDirectoryLazy: true})
	defer command.Close()
	serverCounts := make(chan int, 1)
	bootstrap.CountServers(command, func(count int) { serverCounts <- count })
	require.Equal(t, 1, <-serverCounts)
}
