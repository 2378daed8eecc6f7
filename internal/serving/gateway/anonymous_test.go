package gateway

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/network/security"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/budget"
)

// authenticateAfterWatches opens a connection with watchCount health watches without a token,
// which last until ctx ends. It returns the code of an invalid call with a token on that connection.
func (f *tokenFixture) authenticateAfterWatches(ctx context.Context, watchCount int) codes.Code {
	connection := f.dialGRPC()
	for range watchCount {
		watch, err := healthpb.NewHealthClient(connection).Watch(ctx, new(healthpb.HealthCheckRequest))
		require.NoError(f.t, err)
		_, err = watch.Recv()
		require.NoError(f.t, err)
	}
	_, err := jorvikv1.NewCatalogServiceClient(connection).GetItem(f.newContext(security.RoleStock), new(jorvikv1.GetItemRequest))
	return status.Code(err)
}

func TestOpenCallsStayChargedWhenTheirConnectionAuthenticates(t *testing.T) {
	const watchCount = 60
	f := startTokenFixture(t)
	pool := f.gateway.budget.Memory
	ctx, cancel := context.WithCancel(t.Context())
	require.Equal(t, codes.InvalidArgument, f.authenticateAfterWatches(ctx, watchCount))
	require.GreaterOrEqual(t, f.getUsage().PublicBytes, int64(watchCount*budget.CallCost))
	cancel()
	waitUntil(t, func() bool { return f.getUsage().PublicBytes == 0 })

	otherCalls := &budget.Reservation{Owner: budget.Owner{Class: budget.ClassPublic}, Budget: pool.OpenConnectionBudget(nil)}
	defer otherCalls.Release()
	otherCalls.ForceGrowth(pool.Capacity / budget.PublicShare)
	require.Equal(t, codes.Unavailable, f.authenticateAfterWatches(t.Context(), watchCount))
	require.Equal(t, codes.InvalidArgument, f.authenticateAfterWatches(t.Context(), 1), "a client's own health watch always fits")
	require.Equal(t, pool.Capacity/budget.PublicShare, f.getUsage().PublicBytes)
}

func TestConnectionsLoseTheSlotsOfARevokedRole(t *testing.T) {
	for name, replacement := range map[string]string{"deleted": "# ", "lowered": "order stock "} {
		t.Run(name, func(t *testing.T) {
			const connectionCount = 4
			f := startTokenFixture(t)
			formatRequest := func(role security.Role) string {
				return fmt.Sprintf("GET /v1/absent HTTP/1.1\r\nHost: localhost\r\nAuthorization: %s\r\n\r\n", f.authorizations[role])
			}
			requireAdmission := func(connection net.Conn, role security.Role) {
				_, err := io.WriteString(connection, formatRequest(role))
				require.NoError(t, err)
				require.Equal(t, http.StatusNotFound, readStatusCode(t, connection))
			}
			openCount, otherCount := &f.gateway.budget.HTTPConnections.OpenCount, f.gateway.budget.Limits.ConnectionCount-connectionCount
			openCount.Add(otherCount)
			defer openCount.Add(-otherCount)
			var connections [connectionCount]net.Conn
			for index := range connections {
				connections[index] = f.sendRawHTTP("")
				if index == 0 { // As a balancer's, it has another caller's token too.
					requireAdmission(connections[index], security.RoleAdmin)
				}
				requireAdmission(connections[index], security.RoleOrder)
			}
			require.Equal(t, http.StatusServiceUnavailable, readStatusCode(t, f.sendRawHTTP(formatRequest(security.RoleAdmin))))

			content, err := os.ReadFile(f.tokenFile)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(f.tokenFile+".new", []byte(strings.Replace(string(content), "order order ", replacement, 1)), 0o600))
			require.NoError(t, os.Rename(f.tokenFile+".new", f.tokenFile))
			waitUntil(t, func() bool { return openCount.Load() == otherCount+1 })
			requireAdmission(f.sendRawHTTP(""), security.RoleAdmin)
			if name == "deleted" {
				requireAdmission(connections[1], security.RoleAdmin)
				require.Equal(t, otherCount+3, openCount.Load())
			}
		})
	}
}
