package gateway

import (
	"io"
	"math/rand/v2"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestYieldingConnectionDeliversABacklogInQuanta(t *testing.T) {
	expected := make([]byte, 5*readQuantum+17)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(expected)
	sender, receiver := net.Pipe()
	go func() {
		_, _ = sender.Write(expected) // A failure shortens actual.
		_ = sender.Close()
	}()
	connection, first := &yieldingConnection{Conn: receiver}, make([]byte, len(expected))
	count, err := connection.Read(first)
	require.NoError(t, err)
	require.Equal(t, readQuantum, count)
	rest, err := io.ReadAll(connection)
	require.NoError(t, err)
	require.Equal(t, expected, append(first[:count], rest...))
}

// pipeListener accepts one end of a pipe.
type pipeListener struct {
	net.Listener
	connection net.Conn
}

func (l pipeListener) Accept() (net.Conn, error) { return l.connection, nil }

func TestGRPCConnectionStopsReadingWhileAWriteIsBlocked(t *testing.T) {
	client, server := net.Pipe()
	pool := newMemoryPool(1 << 30)
	connection, err := (&limitedListener{Listener: pipeListener{connection: server}, memory: pool, limit: 1, isGRPC: true}).Accept()
	require.NoError(t, err)
	defer connection.Close()
	go func() { _, _ = connection.Write([]byte{1, 2}) }()
	_, err = client.Read(make([]byte, 1))
	require.NoError(t, err)
	go func() { _, _ = client.Write(make([]byte, 2*maxBlockedInputSize)) }()
	readErrors := make(chan error, 1)
	go func() {
		_, err := io.CopyN(io.Discard, connection, 2*maxBlockedInputSize)
		readErrors <- err
	}()
	waitUntil(t, func() bool { return pool.usedBytes.Load() == grpcConnectionCost+blockedInputCost })
	require.Empty(t, readErrors)
	_, err = client.Read(make([]byte, 1))
	require.NoError(t, err)
	require.NoError(t, <-readErrors)
	require.EqualValues(t, grpcConnectionCost, pool.usedBytes.Load())
}

func TestHTTPHeaderLeavesTheMarginAndIsChargedUntilItsServerClosesTheConnection(t *testing.T) {
	client, server := net.Pipe()
	pool := newMemoryPool(1 << 30)
	listener := newLimitedListener(pipeListener{connection: server}, pool, 1, false)
	connection, err := listener.Accept()
	require.NoError(t, err)
	go func() { _, _ = client.Write(make([]byte, 2*firstHTTPReadSize)) }()
	buffer := make([]byte, firstHTTPReadSize/2)
	_, err = connection.Read(buffer)
	require.NoError(t, err)
	chargedBytes := pool.usedBytes.Load()
	require.EqualValues(t, httpConnectionCost+httpHeaderByteCost*len(buffer), chargedBytes)

	ballast := &reservation{account: pool.openAccount(nil)}
	ballast.forceGrowth(pool.capacity - pool.capacity/marginShare)
	_, err = connection.Read(buffer)
	require.NoError(t, err)
	require.True(t, getConnection(connection.LocalAddr()).isHealthOnly.Load())
	_, err = connection.Read(buffer)
	require.ErrorIs(t, err, errNoMemory)
	ballast.release()

	getConnection(connection.LocalAddr()).account.evict()
	require.Equal(t, chargedBytes, pool.usedBytes.Load())
	require.NoError(t, connection.Close())
	require.Zero(t, pool.usedBytes.Load())
	require.Zero(t, listener.openCount.Load())
}
