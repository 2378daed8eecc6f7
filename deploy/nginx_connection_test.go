package deploy

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/peer"

	"github.com/jorvik-market/jorvik/internal/testkit/freeporttest"
)

func TestDocumentedNginxKeepsAConnectionBeyond1000Calls(t *testing.T) {
	manual, err := os.ReadFile("../docs/load-balancers.md")
	require.NoError(t, err)
	var settings strings.Builder
	for _, match := range regexp.MustCompile("`((?:grpc|client|keepalive)_\\w+ [^`]+)`").FindAllSubmatch(manual, -1) {
		fmt.Fprintf(&settings, "%s; ", match[1])
	}
	listener, server := freeporttest.Listen(t), grpc.NewServer()
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	address := freeporttest.ReserveAddress(t)
	startBalancer(t, fmt.Sprintf(`daemon off; master_process off; pid nginx.pid; error_log stderr; events {}
		http {
			access_log off; client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
			upstream gateways { server %s; keepalive 4; }
			server { listen %s http2; %s location / { grpc_pass gateways; } }
		}`, listener.Addr(), address, &settings), "nginx", "-e", "stderr", "-p", ".", "-c")
	connection := dialBalancer(t, address)
	require.NoError(t, checkHealth(t, connection, time.Minute))
	localAddresses := map[string]bool{}
	for range 1100 {
		var remote peer.Peer
		_, err := grpc_health_v1.NewHealthClient(connection).Check(t.Context(), new(grpc_health_v1.HealthCheckRequest), grpc.Peer(&remote))
		require.NoError(t, err)
		localAddresses[remote.LocalAddr.String()] = true
	}
	require.Len(t, localAddresses, 1)
}
