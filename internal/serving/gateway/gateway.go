package gateway

import (
	"context"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/cluster/tso"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/network/monitor"
	"github.com/jorvik-market/jorvik/internal/network/security"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/admission"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/budget"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/grpcapi"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/httpapi"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/traffic"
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
	// The coordinator's loops take a third to a half of a gateway's CPU.
	coresPerCoordinatorLoop = 3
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
	// SlowOrderThreshold is the duration from which orders are sampled for the log. Zero logs none.
	SlowOrderThreshold time.Duration
	Logger             *slog.Logger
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

	policy       *admission.Policy
	budget       *budget.Budget
	grpcServer   *grpcapi.Server
	orderStreams *grpcapi.OrderStreams
	httpServer   *httpapi.Server
	traffic      *traffic.Recorder
	slowOrders   traffic.SlowOrderLog
	runningSale  runningSale

	phase phaseGuard
	// reachedAt is the time of the last successful probe of the cluster.
	reachedAt atomic.Pointer[time.Time]

	pageRows, writtenRows, watchWindows, catchUpWindows *semaphore.Weighted
	// isClosing is set by Close, and policy.Draining is done Config.DrainDelay later.
	isClosing  atomic.Bool
	startDrain context.CancelFunc
	goroutines sync.WaitGroup
	// failure is done, with the reason as its cause, once the gateway can serve no more calls.
	failure context.Context
}

// Start starts a gateway. It serves at once, and is ready when it has reached
// the cluster.
func Start(config Config) *Gateway {
	system, resources := loop.NewSystem(), budget.New(config.MemoryBudget, config.Authenticator)
	g := &Gateway{
		config: config, budget: resources, traffic: traffic.NewRecorder(),
		pageRows: semaphore.NewWeighted(resources.Limits.PageRowCount), writtenRows: semaphore.NewWeighted(resources.Limits.WrittenRowCount),
		watchWindows:   semaphore.NewWeighted(resources.Limits.WatchWindowCount),
		catchUpWindows: semaphore.NewWeighted((resources.Limits.WatchWindowCount + 1) / 2),
	}
	g.policy = &admission.Policy{
		Authenticator: config.Authenticator, Budget: resources, GracePeriod: defaultGracePeriod, MaxConnectionAge: config.MaxConnectionAge,
		ClusterID: config.ClusterID.String(),
	}
	g.policy.Draining, g.startDrain = context.WithCancel(context.Background())
	g.network = transport.NewTCP(transport.Config{TLS: config.Credentials.Member, Logger: config.Logger, UsesDirectSockets: true})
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
		Runtime: system, Network: g.monitor, Directory: g.metadata, Oracle: g.oracle, Links: g.monitor,
		LoopCount: 1 + (runtime.GOMAXPROCS(0)-1)/coresPerCoordinatorLoop, RestsIdleLoops: true,
		AbandonRate:          config.AbandonRate,
		IsFastCommitDisabled: config.IsFastCommitDisabled,
		SlowLog:              &g.slowOrders, SlowThreshold: config.SlowOrderThreshold,
	})
	g.orders = order.NewService(order.Config{Runtime: system, Coordinator: g.coordinator, Metadata: g.metadata})
	g.phase.orders, g.runningSale.sumTotals = g.orders, g.orders.GetSaleTotals

	g.startServers()
	g.goroutines.Go(g.runPeriodicTasks)
	g.goroutines.Go(func() { resources.EnforceLimits(g.policy.Draining) })
	g.goroutines.Go(g.probeCluster)
	return g
}

func (g *Gateway) startServers() {
	orders, catalog, admin := orderServer{Gateway: g}, catalogServer{Gateway: g}, adminServer{Gateway: g}
	g.orderStreams = grpcapi.NewOrderStreams(g.policy, g.traffic, g.orders, g.phase.admitWrite)
	g.grpcServer = grpcapi.NewServer(g.policy, g.traffic, g.config.Credentials.Public)
	jorvikv1.RegisterOrderServiceServer(g.grpcServer, orders)
	jorvikv1.RegisterCatalogServiceServer(g.grpcServer, catalog)
	jorvikv1.RegisterAdminServiceServer(g.grpcServer, admin)
	g.goroutines.Go(func() {
		if err := g.grpcServer.Serve(g.config.Listener); err != nil {
			g.config.Logger.Error("the gRPC listener failed", "error", err)
			g.startDrain()
		}
	})
	g.httpServer = httpapi.Start(httpapi.Config{
		Listener: g.config.HTTPListener, TLS: g.config.Credentials.Public, Policy: g.policy, Traffic: g.traffic,
		Logger: g.config.Logger, CheckReady: g.CheckReady, ListWarnings: process.CacheWarnings(g.listOwnWarnings),
		Orders: orders, Catalog: catalog, Admin: admin, WatchOrders: g.watchOrders, WatchItems: g.watchItems,
		PlaceAuthorizedOrder: g.placeAuthorizedOrder, GetRunningSale: g.getRunningSale,
	})
}

func (g *Gateway) runPeriodicTasks() {
	healthTicks, sampleTicks := time.Tick(pollInterval), time.Tick(traffic.SampleInterval)
	for {
		select {
		case <-healthTicks:
			g.grpcServer.SetReady(g.CheckReady() == nil)
		case now := <-sampleTicks:
			g.traffic.CloseSample(now)
			g.slowOrders.Flush(g.config.Logger, g.budget.GetTokenName)
		case <-g.policy.Draining.Done():
			g.grpcServer.SetReady(false)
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
	g.goroutines.Go(func() { g.grpcServer.Shutdown(flushing) })
	g.httpServer.WaitForClients()
	g.goroutines.Go(func() { g.httpServer.Shutdown(flushing) })
	deadline := time.Now().Add(drainTimeout)
	for g.budget.CallCount.Load()+g.budget.StreamCount.Load() > 0 && time.Now().Before(deadline) {
		time.Sleep(pollInterval)
	}
	// A health watch, or a client that does not read, never lets a graceful shutdown return.
	defer time.AfterFunc(flushTimeout, endFlush).Stop()
	g.goroutines.Wait()

	g.orders.Close()
	g.coordinator.Close()
	g.slowOrders.Flush(g.config.Logger, g.budget.GetTokenName)
	g.oracle.Close()
	g.metadata.Close()
	g.monitor.Close()
	return g.network.Close()
}
