package client_test

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/clusterpin"
	"github.com/jorvik-market/jorvik/internal/dialing/dialingtest"
	"github.com/jorvik-market/jorvik/internal/freeport/freeporttest"
)

const (
	ownClusterID     = "00000000000000aa"
	foreignClusterID = "00000000000000bb"
	// relocationTimeout is never reached by a passing test.
	relocationTimeout = 2 * time.Minute
)

// namedGateway is a mockGateway at one of the addresses of a host name.
type namedGateway struct {
	mockGateway
	grpc_health_v1.UnimplementedHealthServer
	ip [4]byte
	// clusterID is empty for a gateway below version 3.
	clusterID        atomic.Value
	healthCheckCount atomic.Int64
}

func (g *namedGateway) Check(ctx context.Context, _ *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	g.healthCheckCount.Add(1)
	if g.isPaused.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if id := g.clusterID.Load().(string); id != "" {
		_ = grpc.SetHeader(ctx, metadata.Pairs(clusterpin.Header, id))
	}
	if g.isUnready.Load() {
		return &grpc_health_v1.HealthCheckResponse{Status: grpc_health_v1.HealthCheckResponse_NOT_SERVING}, nil
	}
	return &grpc_health_v1.HealthCheckResponse{Status: grpc_health_v1.HealthCheckResponse_SERVING}, nil
}

func (g *namedGateway) checkCluster(ctx context.Context) error {
	if id := g.clusterID.Load().(string); id != "" {
		return clusterpin.CheckID(metadata.ValueFromIncomingContext(ctx, clusterpin.Header)[0], id)
	}
	return nil
}

func (g *namedGateway) GetOutcome(ctx context.Context, _ *jorvikv1.GetOutcomeRequest) (*jorvikv1.GetOutcomeResponse, error) {
	if err := g.checkCluster(ctx); err != nil {
		return nil, err
	}
	if g.isUnready.Load() {
		return nil, status.Error(codes.ResourceExhausted, "injected")
	}
	return &jorvikv1.GetOutcomeResponse{}, nil
}

// gatewayName is a host name that initially has only the address of gateways[0].
type gatewayName struct {
	address  string
	gateways []*namedGateway
	records  atomic.Pointer[[][4]byte]
}

func startGatewayName(t *testing.T, clusterIDs ...string) *gatewayName {
	_, port, err := net.SplitHostPort(freeporttest.ReserveAddress(t))
	require.NoError(t, err)
	name := &gatewayName{address: net.JoinHostPort("gateway.test.", port)}
	for index, id := range clusterIDs {
		g := &namedGateway{ip: [4]byte{127, 0, 0, byte(index + 1)}}
		g.clusterID.Store(id)
		g.authorize = g.checkCluster
		g.answerOrder = func(order *jorvikv1.PlaceOrderRequest) (*jorvikv1.PlaceOrderResult, error) {
			if g.isUnready.Load() {
				return newFailure(codes.ResourceExhausted), nil
			}
			return newCommit(order), nil
		}
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", net.JoinHostPort(netip.AddrFrom4(g.ip).String(), port))
		require.NoError(t, err)
		g.server = grpc.NewServer(grpc.ForceServerCodecV2(jorvikv1.Codec{}))
		jorvikv1.RegisterOrderServiceServer(g.server, g)
		grpc_health_v1.RegisterHealthServer(g.server, g)
		go func() { _ = g.server.Serve(listener) }()
		t.Cleanup(g.server.Stop)
		name.gateways = append(name.gateways, g)
	}
	name.setRecords(0)
	dialingtest.SetNameserver(t, 0, func() [][4]byte {
		return *name.records.Load()
	})
	return name
}

func (n *gatewayName) setRecords(gatewayIndexes ...int) {
	var records [][4]byte
	for _, index := range gatewayIndexes {
		records = append(records, n.gateways[index].ip)
	}
	n.records.Store(&records)
}

// connectClient returns a Client that is connected to gateways[0] and has adopted its cluster.
func (n *gatewayName) connectClient(t *testing.T, config client.Config) *client.Client {
	config.Addresses, config.Timeout = []string{n.address}, relocationTimeout
	store := newClient(t, config)
	_, err := store.GetOutcome(t.Context(), "order")
	require.NoError(t, err)
	return store
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, relocationTimeout, 10*time.Millisecond)
}

func TestKnownBugClientStaysWithAnUnusableGatewayOfAName(t *testing.T) {
	name := startGatewayName(t, ownClusterID, ownClusterID)
	store := name.connectClient(t, client.Config{})
	name.gateways[0].clusterID.Store(foreignClusterID)
	name.setRecords(1)
	require.ErrorIs(t, store.PlaceOrder(t.Context(), newOrder(0)).Err, client.ErrClusterMismatch)
	checkCount := name.gateways[0].healthCheckCount.Load()
	// Each refusal starts the health checks again, which a late response to an earlier check can have ended.
	waitUntil(t, func() bool {
		store.PlaceOrder(t.Context(), newOrder(0))
		return name.gateways[0].healthCheckCount.Load() >= checkCount+10
	})
	require.ErrorIs(t, store.PlaceOrder(t.Context(), newOrder(0)).Err, client.ErrClusterMismatch)
}

// startOtherService serves only gRPC's standard health checks at address, or no service at all.
func startOtherService(t *testing.T, address string, hasHealthService bool) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", address)
	require.NoError(t, err)
	server := grpc.NewServer()
	if hasHealthService {
		grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
}

func TestKnownBugAnotherServiceAtAGatewayAddressFailsCalls(t *testing.T) {
	address := freeporttest.ReserveAddress(t)
	startOtherService(t, address, true)
	store := newClient(t, client.Config{Addresses: []string{address}}, startGateway(t, &mockGateway{}))
	waitUntil(t, func() bool { return status.Code(store.PlaceOrder(t.Context(), newOrder(0)).Err) == codes.Unimplemented })
}
