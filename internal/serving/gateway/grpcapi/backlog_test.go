package grpcapi

import (
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/serving/gateway/budget"
)

// startBlockedWrite returns the client of a connection whose write is blocked, and what gRPC will have read by the end of input.
func startBlockedWrite(t *testing.T, resources *budget.Budget) (client net.Conn, input <-chan []byte) {
	client, server := net.Pipe()
	connection, inputs := &connection{Connection: resources.GRPCConnections.AdmitConnection(server)}, make(chan []byte, 1)
	require.NoError(t, client.SetDeadline(time.Now().Add(time.Minute)))
	t.Cleanup(func() { _ = connection.Close() })
	go func() { _, _ = connection.Write([]byte{1}) }() // The client's read checks it.
	synctest.Wait()
	go func() {
		data, _ := io.ReadAll(connection) // A failure shortens data.
		inputs <- data
	}()
	return client, inputs
}

func TestClientThatReadsOnlyAfterItsWriteIsServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resources, expected := budget.New(budget.MinScaledMemory, nil), make([]byte, connectionWindowSize+17)
		_, _ = rand.NewChaCha8([32]byte{1}).Read(expected)
		client, input := startBlockedWrite(t, resources)
		_, err := client.Write(expected[:connectionWindowSize])
		require.NoError(t, err)
		require.Greater(t, resources.Memory.GetUsage().InputBytes, int64(connectionWindowSize-2*maxBlockedInputSize))

		_, err = client.Read(make([]byte, 1))
		require.NoError(t, err)
		time.Sleep(time.Second)
		_, err = client.Write(expected[connectionWindowSize:])
		require.NoError(t, err)
		require.NoError(t, client.Close())
		require.Equal(t, expected, <-input)
		require.Equal(t, budget.Usage{UsedBytes: budget.GRPCConnectionCost}, resources.Memory.GetUsage())
	})
}

func TestConnectionWhoseBacklogGetsNoMemoryIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resources := budget.New(budget.MinScaledMemory, nil)
		stalled := &budget.Reservation{Budget: resources.Memory.OpenConnectionBudget(nil)}
		require.True(t, stalled.TryReserveInput(resources.Memory.Capacity/4))
		client, _ := startBlockedWrite(t, resources)
		_, err := client.Write(make([]byte, connectionWindowSize))
		require.ErrorIs(t, err, io.ErrClosedPipe)
	})
}
