package transport

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/network/security"
	"github.com/jorvik-market/jorvik/internal/testkit/freeporttest"
)

func TestMembersOfDifferentCAsConnectAfterAReload(t *testing.T) {
	commonCA := t.TempDir()
	startMember := func(config Config) *TCP {
		request := security.CertificateRequest{CADirectory: t.TempDir(), Directory: filepath.Join(t.TempDir(), "certs"), Lifetime: time.Hour}
		require.NoError(t, security.CreateCertificate(request))
		credentials, err := security.Options{CertDirectory: request.Directory}.Load()
		require.NoError(t, err)
		config.TLS = credentials.Member
		network := NewTCP(config)
		t.Cleanup(func() { require.NoError(t, network.Close()) })

		request.CADirectory = commonCA
		require.NoError(t, os.RemoveAll(request.Directory))
		require.NoError(t, security.CreateCertificate(request))
		require.NoError(t, credentials.Reload())
		return network
	}
	listener := freeporttest.Listen(t)
	acceptor, dialer := startMember(Config{Listener: listener, Advertise: keyspace.Address(listener.Addr().String())}), startMember(Config{})
	messages := make(chan string, 1)
	acceptor.Handle(ChannelRaft, func(_ keyspace.Address, message []byte) { messages <- string(message) })
	dialer.Send(acceptor.LocalAddress(), ChannelRaft, []byte("message"))
	select {
	case message := <-messages:
		require.Equal(t, "message", message)
	case <-time.After(30 * time.Second):
		t.Fatal("the message has not arrived")
	}
}
