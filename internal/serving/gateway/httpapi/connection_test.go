package httpapi

import (
	"crypto/tls"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/network/security"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/budget"
	"github.com/jorvik-market/jorvik/internal/serving/process"
)

func TestEvictedHTTP2ConnectionDeliversNoMoreOfItsTLSRecord(t *testing.T) {
	options := security.Options{CertDirectory: t.TempDir()}
	require.NoError(t, security.CreateCertificate(security.CertificateRequest{CADirectory: t.TempDir(), Directory: options.CertDirectory, Lifetime: time.Hour}))
	credentials, err := options.Load()
	require.NoError(t, err)
	client, server := net.Pipe()
	defer client.Close()
	connection := &connection{Connection: budget.New(0, nil).HTTPConnections.AdmitConnection(server)}
	go func() { _, _ = tls.Client(client, credentials.Member).Write([]byte{1, 2}) }()

	input := new(Server).newHTTP2Input(tls.Server(connection, credentials.Member))
	_, err = input.Read(make([]byte, 1))
	require.NoError(t, err)
	connection.Budget.Evict()
	_, err = input.Read(make([]byte, 1))
	require.ErrorIs(t, err, net.ErrClosed)
}

func TestHTTPHeaderLeavesTheMarginAndIsChargedUntilItsServerClosesTheConnection(t *testing.T) {
	client, server := net.Pipe()
	resources := budget.New(2*process.GiB, nil)
	pool, connection := resources.Memory, &connection{Connection: resources.HTTPConnections.AdmitConnection(server)}
	go func() { _, _ = client.Write(make([]byte, 2*firstHTTPReadSize)) }()
	buffer := make([]byte, firstHTTPReadSize/2)
	_, err := connection.Read(buffer)
	require.NoError(t, err)
	chargedBytes := pool.GetUsage().UsedBytes
	require.EqualValues(t, budget.HTTPConnectionCost+HTTPHeaderByteCost*len(buffer), chargedBytes)

	filler := &budget.Reservation{Budget: pool.OpenConnectionBudget(nil)}
	filler.ForceGrowth(pool.Capacity - pool.Capacity/budget.MarginShare)
	_, err = connection.Read(buffer)
	require.NoError(t, err)
	require.True(t, connection.IsHealthOnly.Load())
	_, err = connection.Read(buffer)
	require.ErrorIs(t, err, budget.ErrNoMemory)
	filler.Release()

	connection.Budget.Evict()
	require.Equal(t, chargedBytes, pool.GetUsage().UsedBytes)
	require.NoError(t, connection.Close())
	require.Zero(t, pool.GetUsage().UsedBytes)
	require.Zero(t, resources.HTTPConnections.OpenCount.Load())
}
