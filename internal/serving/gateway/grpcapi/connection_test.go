package grpcapi

import (
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/serving/gateway/budget"
	"github.com/jorvik-market/jorvik/internal/serving/process"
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

func TestGRPCConnectionStopsReadingWhileAWriteIsBlocked(t *testing.T) {
	client, server := net.Pipe()
	resources := budget.New(2*process.GiB, nil)
	pool, connection := resources.Memory, &connection{Connection: resources.GRPCConnections.AdmitConnection(server)}
	defer connection.Close()
	go func() { _, _ = connection.Write([]byte{1, 2}) }()
	_, err := client.Read(make([]byte, 1))
	require.NoError(t, err)
	go func() { _, _ = client.Write(make([]byte, 2*maxBlockedInputSize)) }()
	readErrors := make(chan error, 1)
	go func() {
		_, err := io.CopyN(io.Discard, connection, 2*maxBlockedInputSize)
		readErrors <- err
	}()
	require.Eventually(t, func() bool { return pool.GetUsage().UsedBytes == budget.GRPCConnectionCost+blockedInputCost }, time.Minute, time.Millisecond)
	require.Empty(t, readErrors)
	_, err = client.Read(make([]byte, 1))
	require.NoError(t, err)
	require.NoError(t, <-readErrors)
	require.EqualValues(t, budget.GRPCConnectionCost, pool.GetUsage().UsedBytes)
}
