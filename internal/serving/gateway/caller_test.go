package gateway

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/network/security"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/admission"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/budget"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/grpcapi"
)

// tokenFixture is the smallest gateway, with a token for each role. Its own calls use the admin's.
type tokenFixture struct {
	*fixture
	tokenFile      string
	authorizations map[security.Role]string
}

func startTokenFixture(t *testing.T) *tokenFixture {
	t.Parallel()
	f := &tokenFixture{tokenFile: filepath.Join(t.TempDir(), "tokens"), authorizations: map[security.Role]string{}}
	for role := security.RoleStock; role <= security.RoleAdmin; role++ {
		token, err := security.CreateToken(f.tokenFile, security.Token{Name: role.String(), Role: role})
		require.NoError(t, err)
		f.authorizations[role] = "Bearer " + token
	}
	authenticator, err := security.Options{}.LoadAuthenticator(f.tokenFile)
	require.NoError(t, err)
	f.fixture = startGateway(t, startCluster(t, 1), func(config *Config) {
		config.Authenticator, config.MemoryBudget = authenticator, budget.MinScaledMemory
	})
	f.ctx = f.newContext(security.RoleAdmin)
	f.createCatalog(1000, 10_000)
	return f
}

func (f *tokenFixture) newContext(role security.Role) context.Context {
	ctx, cancel := context.WithTimeout(f.t.Context(), 3*waitTimeout)
	f.t.Cleanup(cancel)
	return metadata.AppendToOutgoingContext(ctx, admission.AuthorizationKey, f.authorizations[role])
}

// requireNewClientsAreServed opens connections for orders and health checks.
func (f *tokenFixture) requireNewClientsAreServed() {
	f.t.Helper()
	// An invalid order passes every admission, and its answer does not depend on the cluster's speed.
	require.Equal(f.t, http.StatusBadRequest, f.sendHTTP("POST", "/v1/orders", "{}", "Authorization", f.authorizations[security.RoleOrder]).statusCode)
	f.OrderServiceClient = jorvikv1.NewOrderServiceClient(f.dialGRPC())
	require.Equal(f.t, committed, f.placeOrders(newOrders("o", 1))[0].Status)
	require.Equal(f.t, http.StatusOK, f.sendHTTP("GET", "/healthz", "").statusCode)
	require.Equal(f.t, http.StatusOK, f.sendHTTP("GET", "/metrics", "").statusCode)
	_, err := healthpb.NewHealthClient(f.dialGRPC()).Check(f.t.Context(), new(healthpb.HealthCheckRequest))
	require.NoError(f.t, err)
}

func readStatusCode(t *testing.T, connection net.Conn) int {
	t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode
}

func TestIdleConnectionsWithoutATokenLockNobodyOut(t *testing.T) {
	f := startTokenFixture(t)
	var closedCount atomic.Int64
	connectionCount := f.gateway.budget.Limits.ConnectionCount + 100
	for listener, firstBytes := range map[net.Listener]string{
		f.gateway.config.Listener:     http2.ClientPreface + "\x00\x00\x00\x04\x00\x00\x00\x00\x00",
		f.gateway.config.HTTPListener: "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n",
	} {
		for range connectionCount {
			connection, err := net.Dial("tcp", listener.Addr().String())
			require.NoError(t, err)
			defer connection.Close()
			_, err = io.WriteString(connection, firstBytes)
			require.NoError(t, err)
			_, err = connection.Read(make([]byte, 1))
			require.NoError(t, err)
			go func() {
				_, _ = io.Copy(io.Discard, connection)
				closedCount.Add(1)
			}()
		}
	}
	f.requireNewClientsAreServed()
	waitUntil(t, func() bool { return closedCount.Load() >= 200 })
}

// countAdmittedStreams opens streams, and leaves them open, until one is refused.
func countAdmittedStreams[Response any](t *testing.T, open func() (grpc.ServerStreamingClient[Response], error)) (count int64) {
	for ; ; count++ {
		stream, err := open()
		if err == nil {
			_, err = stream.Recv()
		}
		if err != nil {
			require.Equal(t, codes.ResourceExhausted, status.Code(err), "%v", err)
			return count
		}
	}
}

func TestHealthCallsCannotTakeTheMemoryOfOrders(t *testing.T) {
	f := startTokenFixture(t)
	for _, role := range []security.Role{noRole, security.RoleStock} {
		for range 20 {
			health := healthpb.NewHealthClient(f.dialGRPC())
			count := countAdmittedStreams(t, func() (healthpb.Health_WatchClient, error) {
				return health.Watch(f.newContext(role), new(healthpb.HealthCheckRequest))
			})
			require.Positive(t, count, "every connection gets one health check")
			if role == noRole {
				require.EqualValues(t, grpcapi.MaxAnonymousCallCount, count)
			}
		}
		require.Less(t, f.getUsage().UsedBytes, f.gateway.budget.Memory.Capacity/8)
		f.requireNewClientsAreServed()
	}
	requireCode(f.fixture, codes.ResourceExhausted, healthpb.NewHealthClient(f.connection).Check, &healthpb.HealthCheckRequest{Service: strings.Repeat("a", grpcapi.MaxHealthRequestSize)})
}

func TestStockRoleLeavesStreamsConnectionsAndCallsToOrders(t *testing.T) {
	f := startTokenFixture(t)
	ctx, catalog, limits := f.newContext(security.RoleStock), jorvikv1.NewCatalogServiceClient(f.dialGRPC()), f.gateway.budget.Limits
	f.gateway.budget.StreamCount.Add(limits.StreamCount*3/4 - 2)
	defer f.gateway.budget.StreamCount.Add(2 - limits.StreamCount*3/4)
	require.EqualValues(t, 2, countAdmittedStreams(t, func() (jorvikv1.CatalogService_WatchItemsClient, error) {
		return catalog.WatchItems(ctx, &jorvikv1.WatchItemsRequest{ItemIds: []string{"lamp"}})
	}))
	var statusCode int
	for range limits.ConnectionCount {
		statusCode = readStatusCode(t, f.sendRawHTTP(fmt.Sprintf("GET /v1/absent HTTP/1.1\r\nHost: localhost\r\nAuthorization: %s\r\n\r\n", f.authorizations[security.RoleStock])))
	}
	require.Equal(t, http.StatusServiceUnavailable, statusCode)
	f.gateway.budget.CallCount.Add(limits.CallCount * 3 / 4)
	defer f.gateway.budget.CallCount.Add(-limits.CallCount * 3 / 4)
	_, err := catalog.GetItem(ctx, &jorvikv1.GetItemRequest{ItemId: "lamp"})
	require.ErrorContains(t, err, "calls in progress")
	f.requireNewClientsAreServed()
}

func TestRevocationEndsIdleStreams(t *testing.T) {
	f := startTokenFixture(t)
	orders, err := f.PlaceOrders(f.ctx)
	require.NoError(t, err)
	reflection, err := reflectionpb.NewServerReflectionClient(f.connection).ServerReflectionInfo(f.ctx)
	require.NoError(t, err)
	require.NoError(t, reflection.Send(&reflectionpb.ServerReflectionRequest{MessageRequest: new(reflectionpb.ServerReflectionRequest_ListServices)}))
	_, err = reflection.Recv()
	require.NoError(t, err)
	waitUntil(t, func() bool { return f.gateway.budget.StreamCount.Load() == 1 })

	require.NoError(t, os.WriteFile(f.tokenFile, nil, 0o600))
	_, err = orders.Recv()
	require.Equal(t, codes.Unauthenticated, status.Code(err))
	_, err = reflection.Recv()
	require.Equal(t, codes.Unauthenticated, status.Code(err))
	require.Zero(t, f.gateway.budget.StreamCount.Load())
}
