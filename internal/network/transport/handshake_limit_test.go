package transport

import (
	"context"
	"net"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// channelListener accepts the sockets of a channel.
type channelListener chan net.Conn

func (l channelListener) Accept() (net.Conn, error) {
	if socket, isOpen := <-l; isOpen {
		return socket, nil
	}
	return nil, net.ErrClosed
}

func (l channelListener) Close() error   { close(l); return nil }
func (l channelListener) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1} }

func (l channelListener) dialPipe(context.Context, string, string) (net.Conn, error) {
	dialed, accepted := net.Pipe()
	l <- accepted
	return dialed, nil
}

func TestStalledHandshakesAreClosedForNewerOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = maxHandshakeMemory / handshakeCost
		listener := make(channelListener)
		server := startPeer(t, Config{Listener: listener, Dial: listener.dialPipe})
		closed := make(chan struct{}, 2*limit)
		for range cap(closed) {
			socket, err := listener.dialPipe(t.Context(), "", "")
			require.NoError(t, err)
			go func() {
				_, _ = socket.Read(make([]byte, 1))
				closed <- struct{}{}
			}()
		}
		synctest.Wait()
		require.Len(t, closed, limit)
		requireDelivery(t, startPeer(t, Config{Dial: listener.dialPipe}), server, ChannelShardRequest)
	})
}
