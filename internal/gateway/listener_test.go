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
