package deploy

import (
	"context"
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

	"github.com/jorvik-market/jorvik/internal/testkit/freeporttest"
)

func TestDocumentedBalancersAdmitManyStreamsOfOneClient(t *testing.T) {
	const streamCount = 300
	manual, err := os.ReadFile("../docs/load-balancers.md")
	require.NoError(t, err)
	findSetting := func(name string) string { return string(regexp.MustCompile(name + ` \d+`).Find(manual)) }
	for name, start := range map[string]func(t *testing.T, address, gateway string){
		"haproxy": func(t *testing.T, address, gateway string) {
			startBalancer(t, fmt.Sprintf("global\nmaxconn 400\n%s\nlisten gateways\nmode http\nbind %s proto h2\ntimeout connect 1m\ntimeout client 10m\ntimeout server 10m\n%s\nserver a %s proto h2",
				findSetting("tune.h2.max-concurrent-streams"), address, strings.Join(readDocumentedSettings(t, "HAProxy", ""), "\n"), gateway), "haproxy", "-db", "-f")
		},
		"nginx": func(t *testing.T, address, gateway string) {
			startBalancer(t, fmt.Sprintf(`daemon off; master_process off; pid nginx.pid; error_log stderr; events {}
				http {
					access_log off; client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
					server { listen %s http2; %s; location / { grpc_pass %s; grpc_read_timeout 10m; } }
				}`, address, findSetting("http2_max_concurrent_streams"), gateway), "nginx", "-e", "stderr", "-p", ".", "-c")
		},
	} {
		t.Run(name, func(t *testing.T) {
			listener, server := freeporttest.Listen(t), grpc.NewServer()
			grpc_health_v1.RegisterHealthServer(server, health.NewServer())
			go func() { _ = server.Serve(listener) }()
			t.Cleanup(server.Stop)
			address := freeporttest.ReserveAddress(t)
			start(t, address, listener.Addr().String())
			connection := dialBalancer(t, address)
			require.NoError(t, checkHealth(t, connection, time.Minute))
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			for index := range streamCount {
				stream, err := grpc_health_v1.NewHealthClient(connection).Watch(ctx, new(grpc_health_v1.HealthCheckRequest))
				require.NoError(t, err, "stream %d", index)
				_, err = stream.Recv()
				require.NoError(t, err, "stream %d", index)
			}
		})
	}
}
