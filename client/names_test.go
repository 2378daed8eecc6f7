package client_test

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
