package transport

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestResetReplacesAConnectionThatTCPConsidersHealthy(t *testing.T) {
	server, client := startServer(t, Config{}), startPeer(t, Config{})
	requireDelivery(t, client, server, ChannelShardRequest)
	if runtime.GOOS == "linux" {
		require.Positive(t, client.CountSegments(server.LocalAddress()).Sent)
		require.Positive(t, server.CountSegments(client.LocalAddress()).Sent)
	}
	client.ResetConnection(server.LocalAddress())
	require.Equal(t, server.LocalAddress(), receiveValue(t, client.disconnects))
	require.Equal(t, client.LocalAddress(), receiveValue(t, server.disconnects))
	requireDelivery(t, client, server, ChannelShardRequest)
	requireDelivery(t, server, client, ChannelShardReply)
}
