package transport

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func connectSocketPair(t *testing.T) (dialed, accepted *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	dialed, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	accepted, err = listener.AcceptTCP()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return dialed, accepted
}

func TestDirectSocketDeliversEveryByteThroughAFullBuffer(t *testing.T) {
	dialed, accepted := connectSocketPair(t)
	require.NoError(t, dialed.SetWriteBuffer(64<<10))
	expected := make([]byte, 32<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	go func() {
		writer, random := NewDirectSocket(dialed), rand.New(rand.NewPCG(1, 2))
		for rest := expected; len(rest) > 0; {
			var buffers net.Buffers
			totalSize := len(rest)
			for range 1 + random.IntN(100) {
				size := min(random.IntN(1<<random.IntN(20)), len(rest))
				buffers, rest = append(buffers, rest[:size]), rest[size:]
			}
			count, err := writeVectored(writer, buffers)
			assert.NoError(t, err)
			assert.EqualValues(t, totalSize-len(rest), count)
		}
		assert.NoError(t, writer.Close())
	}()
	actual, err := io.ReadAll(NewDirectSocket(accepted))
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}

func TestDirectSocketReportsDeadlinesResetsAndClosing(t *testing.T) {
	dialed, accepted := connectSocketPair(t)
	socket, buffer := NewDirectSocket(dialed), make([]byte, 1)
	require.NoError(t, socket.SetDeadline(time.Now().Add(10*time.Millisecond)))
	_, err := socket.Read(buffer)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.True(t, os.IsTimeout(err))
	_, err = socket.Write(buffer)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	require.NoError(t, socket.SetDeadline(time.Time{}))
	require.NoError(t, accepted.SetLinger(0))
	require.NoError(t, accepted.Close())
	_, err = socket.Read(buffer)
	require.ErrorIs(t, err, syscall.ECONNRESET)
	_, err = socket.Write(buffer)
	require.ErrorIs(t, err, syscall.EPIPE)

	require.NoError(t, socket.Close())
	_, err = socket.Read(buffer)
	require.ErrorIs(t, err, net.ErrClosed)
}
