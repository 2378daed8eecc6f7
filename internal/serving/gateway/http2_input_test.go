package gateway

import (
	"crypto/tls"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/network/security"
)

func TestEvictedHTTP2ConnectionDeliversNoMoreOfItsTLSRecord(t *testing.T) {
	options := security.Options{CertDirectory: t.TempDir()}
	require.NoError(t, security.CreateCertificate(security.CertificateRequest{CADirectory: t.TempDir(), Directory: options.CertDirectory, Lifetime: time.Hour}))
	credentials, err := options.Load()
	require.NoError(t, err)
	client, server := net.Pipe()
	defer client.Close()
	connection, err := newLimitedListener(pipeListener{connection: server}, newMemoryPool(1<<30), 1, false).Accept()
	require.NoError(t, err)
	go func() { _, _ = tls.Client(client, credentials.Member).Write([]byte{1, 2}) }()

	input := new(Gateway).newHTTP2Input(tls.Server(connection, credentials.Member))
	_, err = input.Read(make([]byte, 1))
	require.NoError(t, err)
	getConnection(connection.LocalAddr()).account.evict()
	_, err = input.Read(make([]byte, 1))
	require.ErrorIs(t, err, net.ErrClosed)
}
