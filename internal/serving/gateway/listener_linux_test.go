package gateway

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/jorvik-market/jorvik/internal/serving/gateway/grpcapi"
)

// recordingListener reports the first socket that it accepts.
type recordingListener struct {
	net.Listener
	sockets chan net.Conn
}

func (l recordingListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	select {
	case l.sockets <- socket:
	default:
	}
	return socket, err
}

func TestGRPCConnectionsHaveUserTimeout(t *testing.T) {
	t.Parallel()
	sockets := make(chan net.Conn, 1)
	f := startGateway(t, startCluster(t, 1), func(config *Config) { config.Listener = recordingListener{config.Listener, sockets} })
	f.createItem("lamp", 1)
	rawSocket, err := (<-sockets).(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	var actual int
	require.NoError(t, rawSocket.Control(func(descriptor uintptr) {
		actual, err = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
	}))
	require.NoError(t, err)
	require.EqualValues(t, grpcapi.KeepaliveTimeout.Milliseconds(), actual)
}
