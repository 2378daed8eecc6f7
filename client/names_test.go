package client_test

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/testkit/dialingtest"
)

func requireCommitByName(t *testing.T) {
	_, port, err := net.SplitHostPort(startGateway(t, &mockGateway{}).address)
	require.NoError(t, err)
	store, err := client.New(client.Config{Addresses: []string{net.JoinHostPort("gateway.test.", port)}, Timeout: 30 * time.Second})
	require.NoError(t, err)
	defer store.Close()
	requireAllCommitted(t, startOrders(store, 1)())
}

func TestLookupMayOutlastTheConnectTimeout(t *testing.T) {
	dialingtest.SetNameserver(t, 5500*time.Millisecond, dialingtest.GetLoopback)
	requireCommitByName(t)
}

func TestNameIsResolvedAgainAfterAFailedLookupOrConnection(t *testing.T) {
	var queryCount atomic.Int64
	dialingtest.SetNameserver(t, 0, func() [][4]byte {
		// Each lookup has one query for each address family.
		return [][][4]byte{nil, {{127, 0, 0, 2}}, dialingtest.GetLoopback()}[min((queryCount.Add(1)-1)/2, 2)]
	})
	requireCommitByName(t)
}

func TestFailedLookupsBackOff(t *testing.T) {
	t.Parallel()
	var mutex sync.Mutex
	var queryTimes []time.Time
	host := dialingtest.RegisterName(t, func() [][4]byte {
		mutex.Lock()
		defer mutex.Unlock()
		queryTimes = append(queryTimes, time.Now())
		return nil
	})
	store := newClient(t, client.Config{Addresses: []string{host + ":7400"}, Timeout: 5 * time.Second})
	require.ErrorContains(t, store.Ping(t.Context()), "no such host")
	mutex.Lock()
	defer mutex.Unlock()
	// The lookups at 0, 0.25, 0.75, 1.75 and 3.75 s have one query for each address family.
	lateIndex := slices.IndexFunc(queryTimes, func(queryTime time.Time) bool { return queryTime.Sub(queryTimes[0]) > 7*time.Second })
	require.True(t, len(queryTimes) <= 10 || 0 < lateIndex && lateIndex <= 10, "queries at %v", queryTimes)
}

func TestAddressMayHaveAnIPv6Zone(t *testing.T) {
	var dialedAddress atomic.Value
	config := client.Config{Addresses: []string{"[fe80::1%eth0]:7400"}}
	config.AddDialOption(grpc.WithContextDialer(func(_ context.Context, address string) (net.Conn, error) {
		dialedAddress.Store(address)
		return nil, net.ErrClosed
	}))
	newClient(t, config)
	waitUntil(t, func() bool { return dialedAddress.Load() == "[fe80::1%eth0]:7400" })
}
