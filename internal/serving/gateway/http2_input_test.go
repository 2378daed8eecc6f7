package gateway

import (
	"crypto/tls"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/network/security"
	"github.com/jorvik-market/jorvik/internal/serving/process"
)

func TestEvictedHTTP2ConnectionDeliversNoMoreOfItsTLSRecord(t *testing.T) {
	options := security.Options{CertDirectory: t.TempDir()}
	require.NoError(t, security.CreateCertificate(security.CertificateRequest{CADirectory: t.TempDir(), Directory: options.CertDirectory, Lifetime: time.Hour}))
	credentials, err := options.Load()
	require.NoError(t, err)
	client, server := net.Pipe()
	defer client.Close()
	connection := &httpConnection{limitedConnection: newResourceBudget(0, nil).httpConnections.admitConnection(server)}
	go func() { _, _ = tls.Client(client, credentials.Member).Write([]byte{1, 2}) }()

	input := new(httpServer).newHTTP2Input(tls.Server(connection, credentials.Member))
	_, err = input.Read(make([]byte, 1))
	require.NoError(t, err)
	connection.account.evict()
	_, err = input.Read(make([]byte, 1))
	require.ErrorIs(t, err, net.ErrClosed)
}

func TestHTTPHeaderLeavesTheMarginAndIsChargedUntilItsServerClosesTheConnection(t *testing.T) {
	client, server := net.Pipe()
	resources := newResourceBudget(2*process.GiB, nil)
	pool, connection := resources.memory, &httpConnection{limitedConnection: resources.httpConnections.admitConnection(server)}
	go func() { _, _ = client.Write(make([]byte, 2*firstHTTPReadSize)) }()
	buffer := make([]byte, firstHTTPReadSize/2)
	_, err := connection.Read(buffer)
	require.NoError(t, err)
	chargedBytes := pool.getUsage().usedBytes
	require.EqualValues(t, httpConnectionCost+httpHeaderByteCost*len(buffer), chargedBytes)

	ballast := &reservation{account: pool.openAccount(nil)}
	ballast.forceGrowth(pool.capacity - pool.capacity/marginShare)
	_, err = connection.Read(buffer)
	require.NoError(t, err)
	require.True(t, connection.isHealthOnly.Load())
	_, err = connection.Read(buffer)
	require.ErrorIs(t, err, errNoMemory)
	ballast.release()

	connection.account.evict()
	require.Equal(t, chargedBytes, pool.getUsage().usedBytes)
	require.NoError(t, connection.Close())
	require.Zero(t, pool.getUsage().usedBytes)
	require.Zero(t, resources.httpConnections.openCount.Load())
}
