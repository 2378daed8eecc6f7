package cli_test

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"

	"github.com/jorvik-market/jorvik/internal/testkit/prerequisite"
)

// listenOffLoopback listens on an address of this machine that is not a loopback address.
func listenOffLoopback(t *testing.T) net.Listener {
	addresses, err := net.InterfaceAddrs()
	require.NoError(t, err)
	for _, address := range addresses {
		if network, ok := address.(*net.IPNet); ok && network.IP.IsGlobalUnicast() {
			if listener, err := net.Listen("tcp", net.JoinHostPort(network.IP.String(), "0")); err == nil {
				return listener
			}
		}
	}
	prerequisite.ReportMissing(t, "an address that is not loopback", fmt.Errorf("this machine has only %v", addresses))
	return nil
}

func TestPlaintextTokenLeavesLoopbackOnlyIfAllowed(t *testing.T) {
	t.Setenv("JORVIK_TOKEN", "secret")
	listener := listenOffLoopback(t)
	var tokenCount atomic.Int64
	server := grpc.NewServer(grpc.UnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		tokenCount.Add(int64(len(metadata.ValueFromIncomingContext(ctx, "authorization"))))
		return handler(ctx, request)
	}))
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	runWithAddress := func(commandLine string) commandResult {
		return runCommand(t, "coupon_code\nA\n", append(strings.Fields(commandLine), listener.Addr().String())...)
	}

	for _, commandLine := range []string{
		"status --address", "import coupons - --address", "audit --address", "verify --address", "bench --address",
		"bench --address " + newShell(t).address + " --interface http --http-address",
	} {
		result := runWithAddress(commandLine)
		assert.Equal(t, 2, result.exitStatus, commandLine)
		assert.Contains(t, result.stderr, "--allow-plaintext-token", commandLine)
	}
	require.Zero(t, tokenCount.Load())

	assert.Contains(t, runWithAddress("--allow-plaintext-token status --address").stderr, "Unimplemented")
	assert.Positive(t, tokenCount.Swap(0))
	t.Setenv("JORVIK_ALLOW_PLAINTEXT_TOKEN", "true")
	assert.Equal(t, 2, runWithAddress("status --allow-plaintext-token=false --address").exitStatus)
	assert.Contains(t, runWithAddress("status --address").stderr, "Unimplemented")
	assert.Positive(t, tokenCount.Load())
}
