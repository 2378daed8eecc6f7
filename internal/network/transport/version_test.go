package transport

import (
	"bufio"
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/testkit/transporttest"
)

func TestHelloRequiresTheVersionOfItsKindOfPeer(t *testing.T) {
	server := startServer(t, Config{})
	server.SetMinVersions(keyspace.ClusterVersion2, keyspace.ClusterVersion1)
	for dialer, expected := range map[keyspace.Address]keyspace.ClusterVersion{server.LocalAddress(): 2, newClientAddress(): 1} {
		hello, err := ReadHello(sendAsLegacyServer(t, dialer, server, "request"))
		require.NoError(t, err)
		require.Equal(t, expected, hello.MinVersion, dialer)
	}
}

func TestMinVersionEndsOnlyTheOpenConnectionsOfOlderPeers(t *testing.T) {
	var resolver transporttest.Resolver
	legacy := startLegacyServer(t, &resolver, "db1:1")
	server, current := startNamedServer(t, &resolver, "db2:1"), startNamedServer(t, &resolver, "db3:1")
	socket := sendAsLegacyServer(t, "db1:1", server, "before")
	require.Equal(t, "before", string(receiveValue(t, server.messages).data))
	server.Send("db1:1", ChannelRaft, []byte("before"))
	require.Equal(t, "before", receiveValue(t, legacy.messages))
	requireDelivery(t, current, server, ChannelRaft)

	server.SetMinVersions(keyspace.ClusterVersion2, keyspace.ClusterVersion2)
	_, err := socket.Write(encodeFrame(t, 0, frame{message: []byte("after")}))
	require.NoError(t, err)
	_, err = io.Copy(io.Discard, bufio.NewReader(socket))
	require.NoError(t, err, "the server closes the connection")
	require.Equal(t, keyspace.Address("db1:1"), receiveValue(t, server.disconnects))
	server.Send("db1:1", ChannelRaft, []byte("after"))
	require.Equal(t, keyspace.Address("db1:1"), receiveValue(t, server.disconnects))

	requireDelivery(t, current, server, ChannelRaft)
	requireDelivery(t, server, current, ChannelRaft)
	requireDelivery(t, startPeer(t, Config{Dial: server.config.Dial}), server, ChannelRaft)
	require.Empty(t, legacy.messages)
	require.Empty(t, current.disconnects)
}

// A new cluster's version rises while its servers are still connecting.
func TestMinVersionSparesAPeerThatIsStillVerifyingTheDialer(t *testing.T) {
	var resolver transporttest.Resolver
	isVerifying, mayVerify := make(chan struct{}), make(chan struct{})
	dial := overrideDial(&resolver, "db1:1", func(ctx context.Context, network, address string) (net.Conn, error) {
		close(isVerifying)
		<-mayVerify
		return resolver.Dial(ctx, network, address)
	})
	dialer := startNamedServer(t, &resolver, "db1:1")
	acceptor := startPeer(t, Config{Listener: publishListener(t, &resolver, "db2:1"), Advertise: "db2:1", Dial: dial})
	dialer.Send("db2:1", ChannelRaft, []byte("before"))
	<-isVerifying

	dialer.SetMinVersions(keyspace.ClusterVersion2, keyspace.ClusterVersion2)
	dialer.Send("db2:1", ChannelRaft, []byte("after"))
	assert.Never(t, func() bool { return len(dialer.disconnects) > 0 }, 50*time.Millisecond, time.Millisecond)
	close(mayVerify)
	for _, expected := range []string{"before", "after"} {
		require.Equal(t, expected, string(receiveValue(t, acceptor.messages).data))
	}
}
