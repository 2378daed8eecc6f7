package gateway

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/cluster/tso"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/network/connlimit"
	"github.com/jorvik-market/jorvik/internal/network/monitor"
	"github.com/jorvik-market/jorvik/internal/network/security"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/serving/process"
)

const (
	// drainTimeout exceeds the time within which the coordinator finishes an order.
	drainTimeout = 20 * time.Second
	// defaultGracePeriod is how long clients may still send after they are asked to leave.
	defaultGracePeriod = 2 * time.Second
	// flushTimeout is for responses that are queued when the last call returns.
	flushTimeout = 2 * time.Second
	// pollInterval is how often readiness, and the end of a drain, are checked.
	pollInterval = 50 * time.Millisecond
	// Each coordinator loop batches on its own, so more loops mean smaller messages.
	coresPerCoordinatorLoop = 6
)

// Config configures a gateway, which takes ownership of the listeners.
type Config struct {
	Listener, HTTPListener net.Listener
	// ClusterID is the only cluster that the gateway serves.
	ClusterID meta.ClusterID
	// Seeds are the addresses of some of the cluster's servers.
	Seeds         []keyspace.Address
	Credentials   security.Credentials
	Authenticator *security.Authenticator
	// MemoryBudget determines the limits on connections, streams, calls and their bytes.
	MemoryBudget process.ByteSize
	// AbandonRate is the share of placement attempts that stop as in a crash. It
	// lets tests measure the settlement of orphaned locks (journal/gateway.md), and
	// is 0 otherwise because each such caller gets UNAVAILABLE.
	AbandonRate float64
	// IsFastCommitDisabled is that of txn.Config.
	IsFastCommitDisabled bool
	// DrainDelay is how long Close serves calls while the gateway is not ready, so that a load balancer notices first.
	DrainDelay time.Duration
	// MaxConnectionAge ends older connections gracefully, so that load reaches an added gateway. Zero, the
	// default, keeps them: an end costs a handshake, and a stream's client must obey the drain notice.
	// Set it behind a load balancer (journal/degraded-servers.md).
	MaxConnectionAge time.Duration
	Logger           *slog.Logger
}

// Gateway is a running gateway.
type Gateway struct {
	config      Config
	network     *transport.TCP
	monitor     *monitor.Monitor
	metadata    *meta.Client
	oracle      *tso.Client
	coordinator *txn.Coordinator
	orders      *order.Service

	grpcServer   *grpc.Server
	httpServer   *http.Server
	httpListener *limitedListener
	health       *health.Server
	healthState  healthpb.HealthCheckResponse_ServingStatus
	traffic      *trafficRecorder

	phase phaseGuard
	// reachedAt is the time of the last successful probe of the cluster.
	reachedAt atomic.Pointer[time.Time]

	limits                 limits
	memory                 *memoryPool
	anonymous              *connlimit.Pool // Nil without tokens.
	refusalBytes           atomic.Int64    // Of the refused HTTP requests whose responses are unfinished.
	callCount, streamCount atomic.Int64
	pageRows, writtenRows  *semaphore.Weighted
	decoderSlots           *semaphore.Weighted
	// isClosing is set by Close, and draining is done Config.DrainDelay later.
	isClosing   atomic.Bool
	draining    context.Context
	gracePeriod time.Duration
	startDrain  context.CancelFunc
	goroutines  sync.WaitGroup
	// failure is done, with the reason as its cause, once the gateway can serve no more calls.
	failure context.Context
}

// Start starts a gateway. It serves at once, and is ready when it has reached
// the cluster.
func Start(config Config) *Gateway {
	system, limits := loop.NewSystem(), computeLimits(config.MemoryBudget)
	g := &Gateway{
		config: config, health: health.NewServer(), traffic: newTrafficRecorder(), limits: limits, gracePeriod: defaultGracePeriod,
		memory: newMemoryPool(limits.poolCapacity), pageRows: semaphore.NewWeighted(limits.pageRowCount), writtenRows: semaphore.NewWeighted(limits.writtenRowCount),
		decoderSlots: semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0)+1) / 2),
	}
	g.draining, g.startDrain = context.WithCancel(context.Background())
	g.network = transport.NewTCP(transport.Config{TLS: config.Credentials.Member, Logger: config.Logger})
	g.monitor = monitor.New(monitor.Config{Runtime: system, Network: g.network, Logger: config.Logger, IsGateway: true})
	var fail context.CancelCauseFunc
	g.failure, fail = context.WithCancelCause(context.Background())
	g.metadata = meta.NewClient(meta.ClientConfig{
		Runtime: system, Network: g.monitor, ClusterID: config.ClusterID, Seeds: config.Seeds, Logger: config.Logger, OnRollback: fail,
	})
	// Answers from the earlier state could contradict what the gateway has confirmed. Without a listener, Close has no error.
	context.AfterFunc(g.failure, func() { _ = g.network.Close() })
	g.monitor.Start(g.metadata, monitor.Server{})
	g.oracle = tso.NewClient(tso.ClientConfig{Runtime: system, Network: g.monitor, Locator: g.metadata.Locator()})
	g.coordinator = txn.NewCoordinator(txn.Config{
		Runtime: system, Network: g.monitor, Directory: g.metadata, Oracle: g.oracle, IsSlow: g.monitor.IsSuspect,
		LoopCount: 1 + (runtime.GOMAXPROCS(0)-1)/coresPerCoordinatorLoop, AbandonRate: config.AbandonRate,
		IsFastCommitDisabled: config.IsFastCommitDisabled,
	})
	g.orders = order.NewService(order.Config{Runtime: system, Coordinator: g.coordinator, Metadata: g.metadata})
	g.phase.orders = g.orders

	g.grpcServer = g.newGRPCServer()
	g.updateHealth()
	listener := newLimitedListener(grpcListener{config.Listener}, g.memory, limits.connectionCount, true)
	g.anonymous = g.newAnonymousPool()
	listener.anonymous = g.anonymous
	g.goroutines.Go(func() {
		if err := g.grpcServer.Serve(listener); err != nil && !errors.Is(err, grpc.ErrServerStopped) {
			config.Logger.Error("the gRPC listener failed", "error", err)
			g.startDrain()
		}
	})
	g.httpListener = newLimitedListener(config.HTTPListener, g.memory, limits.connectionCount, false)
	g.httpListener.anonymous = g.anonymous
	g.httpServer = process.ServeHTTP(g.httpListener, config.Credentials.Public, g.accountForRequests(g.newHTTPHandler()),
		process.HTTPHooks{OnState: finishHTTP1Request, WrapHTTP2: g.newHTTP2Input}, config.Logger)
	g.goroutines.Go(g.runPeriodicTasks)
	g.goroutines.Go(func() { g.applyRevocations(listener, g.httpListener) })
	g.goroutines.Go(g.probeCluster)
	return g
}

// WaitForFailure returns the reason for which the gateway must be closed, or nil once ctx ends.
func (g *Gateway) WaitForFailure(ctx context.Context) error {
	select {
	case <-g.failure.Done():
	case <-ctx.Done():
	}
	return context.Cause(g.failure)
}

func (g *Gateway) runPeriodicTasks() {
	healthTicks, sampleTicks := time.Tick(pollInterval), time.Tick(sampleInterval)
	for {
		select {
		case <-healthTicks:
			g.updateHealth()
			if g.anonymous != nil {
				g.anonymous.Trim()
			}
		case now := <-sampleTicks:
			g.traffic.closeSample(now)
			g.memory.evictStalled()
			reservedBytes.Set(float64(g.memory.usedBytes.Load()))
		case <-g.draining.Done():
			g.health.Shutdown()
			return
		}
	}
}

// Close makes the gateway unready for Config.DrainDelay. Then it closes the listeners, answers the
// calls and orders that arrive on open connections within the grace period, and stops the gateway.
func (g *Gateway) Close() error {
	g.isClosing.Store(true)
	time.Sleep(g.config.DrainDelay)
	g.startDrain()
	flushing, endFlush := context.WithCancel(context.Background())
	defer endFlush()
	g.goroutines.Go(g.grpcServer.GracefulStop)
	g.waitForHTTPClients()
	g.goroutines.Go(func() {
		if g.httpServer.Shutdown(flushing) != nil {
			_ = g.httpServer.Close() // It returns only the error of a listener.
		}
	})
	deadline := time.Now().Add(drainTimeout)
	for g.callCount.Load()+g.streamCount.Load() > 0 && time.Now().Before(deadline) {
		time.Sleep(pollInterval)
	}
	// A health watch, or a client that does not read, never lets GracefulStop return.
	defer time.AfterFunc(flushTimeout, func() {
		endFlush()
		g.grpcServer.Stop()
	}).Stop()
	g.goroutines.Wait()

	g.orders.Close()
	g.coordinator.Close()
	g.oracle.Close()
	g.metadata.Close()
	g.monitor.Close()
	return g.network.Close()
}

// waitForHTTPClients lets each busy connection end with a response that says
// "Connection: close". Shutdown closes a connection between two requests, when the
// next one may be on the wire.
func (g *Gateway) waitForHTTPClients() {
	_ = g.httpListener.Close() // It fails only if the listener has failed.
	for deadline := time.Now().Add(g.gracePeriod); g.httpListener.openCount.Load() > 0 && time.Now().Before(deadline); {
		time.Sleep(pollInterval)
	}
}
