package client_test

import (
	"context"
	"net"
	"net/netip"
	"sync"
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
	"github.com/jorvik-market/jorvik/internal/serving/clusterpin"
	"github.com/jorvik-market/jorvik/internal/testkit/dialingtest"
	"github.com/jorvik-market/jorvik/internal/testkit/freeporttest"
	"github.com/jorvik-market/jorvik/internal/tools/gatewaypool"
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
	ip               [4]byte
	clusterID        atomic.Value
	healthCheckCount atomic.Int64
	callCount        atomic.Int64 // Without health checks.
	connectionCount  atomic.Int64
	connections      sync.Map // Its keys are the accepted net.Conn values.
	// failsEverySecondCheck imitates a balancer with one unready gateway.
	failsEverySecondCheck atomic.Bool
	// release, unless nil, delays each admitted order until it is closed.
	release atomic.Pointer[chan struct{}]
}

// recordingListener records the connections of gateway.
type recordingListener struct {
	net.Listener
	gateway *namedGateway
}

func (l recordingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err == nil {
		l.gateway.connectionCount.Add(1)
		l.gateway.connections.Store(connection, nil)
	}
	return connection, err
}

func (g *namedGateway) hasOpenConnection() bool {
	for connection := range g.connections.Range {
		if connection.(net.Conn).SetDeadline(time.Time{}) == nil {
			return true
		}
	}
	return false
}

func (g *namedGateway) Check(ctx context.Context, _ *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	checkCount := g.healthCheckCount.Add(1)
	if g.isPaused.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	_ = grpc.SetHeader(ctx, metadata.Pairs(clusterpin.Header, g.clusterID.Load().(string)))
	if g.isUnready.Load() || g.failsEverySecondCheck.Load() && checkCount%2 == 0 {
		return &grpc_health_v1.HealthCheckResponse{Status: grpc_health_v1.HealthCheckResponse_NOT_SERVING}, nil
	}
	return &grpc_health_v1.HealthCheckResponse{Status: grpc_health_v1.HealthCheckResponse_SERVING}, nil
}

func (g *namedGateway) checkCluster(ctx context.Context) error {
	g.callCount.Add(1)
	return clusterpin.CheckID(metadata.ValueFromIncomingContext(ctx, clusterpin.Header)[0], g.clusterID.Load().(string))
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
	address    string
	gateways   []*namedGateway
	records    atomic.Pointer[[][4]byte]
	queryCount atomic.Int64
}

func startGatewayName(t *testing.T, clusterIDs ...string) *gatewayName {
	_, port, err := net.SplitHostPort(freeporttest.ReserveAddress(t))
	require.NoError(t, err)
	name := &gatewayName{}
	for index, id := range clusterIDs {
		g := &namedGateway{ip: [4]byte{127, 0, 0, byte(index + 1)}}
		g.clusterID.Store(id)
		g.authorize = g.checkCluster
		g.answerOrder = func(order *jorvikv1.PlaceOrderRequest) (*jorvikv1.PlaceOrderResult, error) {
			if g.isUnready.Load() {
				return newFailure(codes.ResourceExhausted), nil
			}
			if release := g.release.Load(); release != nil {
				<-*release
			}
			return newCommit(order), nil
		}
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", net.JoinHostPort(netip.AddrFrom4(g.ip).String(), port))
		require.NoError(t, err)
		g.server = grpc.NewServer(grpc.ForceServerCodecV2(jorvikv1.Codec{}))
		jorvikv1.RegisterOrderServiceServer(g.server, g)
		grpc_health_v1.RegisterHealthServer(g.server, g)
		go func() { _ = g.server.Serve(recordingListener{listener, g}) }()
		t.Cleanup(g.server.Stop)
		name.gateways = append(name.gateways, g)
	}
	name.setRecords(0)
	host := dialingtest.RegisterName(t, func() [][4]byte {
		name.queryCount.Add(1)
		return *name.records.Load()
	})
	name.address = net.JoinHostPort(host, port)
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

// waitForLookups waits until the client has acted on at least one lookup that began after the call.
func (n *gatewayName) waitForLookups(t *testing.T) {
	// A lookup has two queries, for IPv4 and IPv6.
	expectedCount := n.queryCount.Load() + 5
	waitUntil(t, func() bool { return n.queryCount.Load() >= expectedCount })
}

var gatewayFaults = map[string]func(*namedGateway){
	"unready": func(g *namedGateway) { g.isUnready.Store(true) },
	"silent":  func(g *namedGateway) { g.isPaused.Store(true) },
	"foreign": func(g *namedGateway) { g.clusterID.Store(foreignClusterID) },
}

// Regression test of journal/bugs/bug-go-client-stays-on-unusable-address-of-name.md.
func TestClientLeavesAnUnusableGatewayThatItsNameNoLongerLists(t *testing.T) {
	t.Parallel()
	for caseName, injectFault := range gatewayFaults {
		t.Run(caseName, func(t *testing.T) {
			t.Parallel()
			name := startGatewayName(t, ownClusterID, foreignClusterID, ownClusterID)
			store := name.connectClient(t, client.Config{})
			injectFault(name.gateways[0])
			name.setRecords(1, 2)
			waitUntil(t, func() bool {
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				store.PlaceOrder(ctx, newOrder(0))
				return name.gateways[2].orderCount.Load() > 0
			})
			requireAllCommitted(t, startOrders(store, 10)())
			require.Zero(t, name.gateways[1].orderCount.Load())
		})
	}
}

func TestRetiredGatewayFinishesItsOrdersAndIsClosed(t *testing.T) {
	t.Parallel()
	name := startGatewayName(t, ownClusterID, ownClusterID)
	previous, next := name.gateways[0], name.gateways[1]
	store := name.connectClient(t, client.Config{DisableRetries: true})
	release := make(chan struct{})
	releaseOrders := sync.OnceFunc(func() { close(release) })
	defer releaseOrders()
	previous.release.Store(&release)
	waitForResults := startOrders(store, 1) // A pending order causes health checks.
	waitUntil(t, func() bool { return previous.orderCount.Load() == 1 })
	name.setRecords(1)
	previous.isUnready.Store(true)
	waitUntil(t, func() bool {
		_, err := store.GetOutcome(t.Context(), "order")
		return err == nil
	})
	previous.isUnready.Store(false)
	releaseOrders()
	requireAllCommitted(t, waitForResults())
	waitUntil(t, func() bool { return !previous.hasOpenConnection() })

	requireAllCommitted(t, startOrders(store, 10)())
	require.EqualValues(t, 1, previous.orderCount.Load())
	require.EqualValues(t, 10, next.orderCount.Load())
}

// requireClientStays makes gateways[0] unready for several lookups, and requires that it then commits all orders on the same connection.
func (n *gatewayName) requireClientStays(t *testing.T, store *client.Client) {
	connectionCount := n.gateways[0].connectionCount.Load()
	n.gateways[0].isUnready.Store(true)
	waitForResults := startOrders(store, 3)
	n.waitForLookups(t)
	n.gateways[0].isUnready.Store(false)
	requireAllCommitted(t, waitForResults())
	_, err := store.GetOutcome(t.Context(), "order")
	require.NoError(t, err)
	require.Equal(t, connectionCount, n.gateways[0].connectionCount.Load())
	for _, g := range n.gateways[1:] {
		require.Zero(t, g.callCount.Load())
	}
}

func TestClientMovesToNoGatewayOfAnotherCluster(t *testing.T) {
	t.Parallel()
	for caseName, records := range map[string][]int{"foreign": {1}, "failed lookup": {}} {
		t.Run(caseName, func(t *testing.T) {
			t.Parallel()
			name := startGatewayName(t, ownClusterID, foreignClusterID)
			store := name.connectClient(t, client.Config{})
			name.setRecords(records...)
			name.requireClientStays(t, store)
		})
	}
}

func TestNameWithGatewaysOfTwoClustersIsRefused(t *testing.T) {
	t.Parallel()
	name := startGatewayName(t, ownClusterID, foreignClusterID)
	name.setRecords(0, 1)
	store := newClient(t, client.Config{Addresses: []string{name.address}, FailoverTimeout: relocationTimeout})
	require.ErrorIs(t, store.PlaceOrder(t.Context(), newOrder(0)).Err, client.ErrClusterMismatch)
	require.Zero(t, name.gateways[0].orderCount.Load()+name.gateways[1].orderCount.Load())
}

func TestClientFailsOverBetweenTheAddressesOfAName(t *testing.T) {
	t.Parallel()
	for caseName, injectFault := range gatewayFaults {
		t.Run(caseName, func(t *testing.T) {
			t.Parallel()
			name := startGatewayName(t, ownClusterID, ownClusterID)
			name.setRecords(0, 1)
			store := name.connectClient(t, client.Config{})
			injectFault(name.gateways[0])
			requireAllCommitted(t, startOrders(store, 10)())
			require.EqualValues(t, 10, name.gateways[1].orderCount.Load())
		})
	}
}

func TestPoolLeavesAnUnreadyGatewayThatItsNameNoLongerLists(t *testing.T) {
	t.Parallel()
	name := startGatewayName(t, ownClusterID, ownClusterID)
	pool, err := gatewaypool.Dial(client.Config{Addresses: []string{name.address}}, 0)
	require.NoError(t, err)
	defer pool.Close()
	require.NoError(t, pool.Retry(t.Context(), getOutcome))
	name.gateways[0].isUnready.Store(true)
	name.setRecords(1)
	require.NoError(t, pool.Retry(t.Context(), getOutcome))
	require.Positive(t, name.gateways[1].callCount.Load())
}

// Regression test of journal/bugs/bug-health-check-moves-healthy-order-stream.md.
func TestFailedHealthChecksBehindABalancerKeepTheConnection(t *testing.T) {
	t.Parallel()
	name := startGatewayName(t, ownClusterID)
	balancer := name.gateways[0]
	balancer.failsEverySecondCheck.Store(true)
	store := name.connectClient(t, client.Config{})
	connectionCount := balancer.connectionCount.Load()
	release := make(chan struct{})
	releaseOrders := sync.OnceFunc(func() { close(release) })
	defer releaseOrders()
	balancer.release.Store(&release)
	waitForResults := startOrders(store, 1) // A pending order causes health checks.
	expectedCheckCount := balancer.healthCheckCount.Load() + 16
	waitUntil(t, func() bool { return balancer.healthCheckCount.Load() >= expectedCheckCount })
	releaseOrders()
	requireAllCommitted(t, waitForResults())
	require.Equal(t, connectionCount, balancer.connectionCount.Load())
	require.EqualValues(t, 1, balancer.orderCount.Load())
}

func TestPoolUsesEveryAddressOfAName(t *testing.T) {
	t.Parallel()
	name := startGatewayName(t, ownClusterID, ownClusterID)
	name.setRecords(0, 1)
	name.gateways[0].isUnready.Store(true)
	pool, err := gatewaypool.Dial(client.Config{Addresses: []string{name.address}}, 0)
	require.NoError(t, err)
	defer pool.Close()
	require.NoError(t, pool.Retry(t.Context(), getOutcome))
}

func getOutcome(ctx context.Context, gateway *gatewaypool.Gateway) error {
	_, err := gateway.GetOutcome(ctx, &jorvikv1.GetOutcomeRequest{})
	return err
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
