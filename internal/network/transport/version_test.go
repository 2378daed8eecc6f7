package transport

import (
	"bytes"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEveryOtherReleaseIsRefused(t *testing.T) {
	server := startServer(t, Config{})
	for version, expected := range map[byte]string{1: "earlier release", 2: "earlier release", 3: "earlier release", 4: "earlier release", 6: "has version 6"} {
		hello := Hello{Address: newClientAddress()}.encode()
		hello[len(helloMagic)] = version
		_, err := ReadHello(bytes.NewReader(hello))
		require.ErrorContains(t, err, expected)

		socket, err := net.Dial("tcp", server.config.Listener.Addr().String())
		require.NoError(t, err)
		require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
		_, err = socket.Write(hello)
		require.NoError(t, err)
		reply, err := io.ReadAll(socket)
		require.NoError(t, err, "the server closes the connection")
		require.Equal(t, encodeAcceptorHello(server.address, server.incarnation), reply, "the peer learns the version")
		require.NoError(t, socket.Close())
	}
}
