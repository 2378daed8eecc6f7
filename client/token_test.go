package client_test

import (
	"context"
	"crypto/tls"
	"net"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/jorvik-market/jorvik/client"
)

func TestCheckTokenTransportRefusesPlaintextOffLoopback(t *testing.T) {
	for address, isLoopback := range map[string]bool{
		"127.0.0.1:7400": true, "127.8.0.1:7400": true, "[::1]:7400": true, "LocalHost:7400": true, ":7400": true, "0.0.0.0:7400": true,
		"203.0.113.1:7400": false, "[2001:db8::1]:7400": false, "db1.invalid:7400": false, "localhost.invalid:7400": false, "127.0.0.1.invalid:7400": false,
	} {
		addresses := []string{"127.0.0.1:7400", address}
		if err := (client.Config{Addresses: addresses, Token: "secret"}).CheckTokenTransport(); isLoopback {
			assert.NoError(t, err, address)
		} else {
			assert.ErrorIs(t, err, client.ErrPlaintextToken, address)
		}
		for _, config := range []client.Config{{}, {Token: "secret", TLS: &tls.Config{}}, {Token: "secret", AllowPlaintextToken: true}} {
			config.Addresses = addresses
			assert.NoError(t, config.CheckTokenTransport(), address)
		}
	}
}

// remoteConnection is a loopback connection that reports the address of another machine.
type remoteConnection struct{ net.Conn }

func (remoteConnection) RemoteAddr() net.Addr {
	return &net.TCPAddr{IP: net.IPv4(203, 0, 113, 1), Port: 7400}
}

func TestDialOptionsRefusePlaintextTokenOffLoopback(t *testing.T) {
	gateway := startGateway(t, &mockGateway{})
	checkHealth := func(config client.Config) error {
		dialer := grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			connection, err := new(net.Dialer).DialContext(ctx, "tcp", gateway.address)
			return remoteConnection{connection}, err
		})
		connection, err := grpc.NewClient("passthrough:///"+gateway.address, append(config.GetDialOptions(), dialer)...)
		require.NoError(t, err)
		defer connection.Close()
		_, err = grpc_health_v1.NewHealthClient(connection).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
		return err
	}
	assert.ErrorContains(t, checkHealth(client.Config{Token: "secret"}), "non-local address")
	assert.NoError(t, checkHealth(client.Config{Token: "secret", AllowPlaintextToken: true}))
	assert.NoError(t, checkHealth(client.Config{}))
}
