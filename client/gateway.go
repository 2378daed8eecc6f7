package client

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/credentials/local"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/serving/balancer"
)

const (
	// maxResponseBytes is gRPC's own limit. A gateway bounds its replies, and a lower one would fail a valid read.
	maxResponseBytes   = math.MaxInt32
	receiveWindowBytes = 16 << 20
)

// gateway is the connection to one gateway and its health.
type gateway struct {
	client     *Client
	address    string
	connection *grpc.ClientConn
	socket     atomic.Pointer[progressConnection] // The latest one of connection, or nil.
	sender     *orderSender

	isAvailable  atomic.Bool // A preference in selectGateway, never a requirement.
	hasResponded atomic.Bool // Set by every response and each part of a large one, cleared by monitorHealth.
	watchCount   atomic.Int64
	// silentSince is the start of the first health check that has failed since the last response, or nil.
	silentSince atomic.Pointer[time.Time]
	checks      checkHistory

	// isAvoided means that hostName prefers other gateways of the name, even unavailable ones.
	isAvoided atomic.Bool

	meter balancer.Meter

	lifetime context.Context // Cancelled by close, and with the client's.
	cancel   context.CancelFunc

	sessionMutex  sync.Mutex
	session       context.Context // Bounds every request. Cancelled and replaced on failover.
	cancelSession context.CancelFunc
}

// newGateway starts to connect to address through the gRPC resolver of scheme.
func newGateway(client *Client, scheme, address string, options ...grpc.DialOption) (*gateway, error) {
	g := &gateway{client: client, address: address}
	progress := grpc.WithTransportCredentials(progressCredentials{client.config.getCredentials(), &g.hasResponded, &g.socket})
	options = slices.Concat(client.config.GetDialOptions(), []grpc.DialOption{progress}, options, client.config.extraDialOptions)
	var err error
	if g.connection, err = client.pin.Dial(scheme, address, options...); err != nil {
		return nil, err
	}
	g.connection.Connect()
	g.sender = newOrderSender(g)
	g.lifetime, g.cancel = context.WithCancel(client.lifetime)
	g.session, g.cancelSession = context.WithCancel(g.lifetime)
	g.isAvailable.Store(true)
	return g, nil
}

func (g *gateway) close() {
	g.cancel()
	g.client.pin.CloseConnection(g.connection)
}

// IsSelectable implements balancer.Gateway.
func (g *gateway) IsSelectable() bool { return g.isAvailable.Load() && !g.isAvoided.Load() }

// GetMeter implements balancer.Gateway.
func (g *gateway) GetMeter() *balancer.Meter { return &g.meter }

func (g *gateway) isInUse() bool { return g.meter.RequestCount.Load()+g.watchCount.Load() > 0 }

// GetDialOptions returns the client's TLS, token, codec and flow control settings, for callers that
// use the generated gRPC stubs directly. Without TLS or AllowPlaintextToken, a connection with a token
// fails unless its peer is on loopback.
func (c Config) GetDialOptions() []grpc.DialOption {
	options := []grpc.DialOption{
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(jorvikv1.Codec{}), grpc.MaxCallRecvMsgSize(maxResponseBytes)),
		// gRPC would silently resend a call that ends with REFUSED_STREAM, which HAProxy also gives after it has forwarded one.
		grpc.WithDefaultCallOptions(grpc.MaxRetryRPCBufferSize(0)),
		grpc.WithStaticStreamWindowSize(receiveWindowBytes),
		grpc.WithStaticConnWindowSize(receiveWindowBytes),
		grpc.WithWriteBufferSize(256 << 10),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 5 * time.Second}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: time.Second},
			MinConnectTimeout: 5 * time.Second,
		}),
	}
	if c.Token != "" {
		options = append(options, grpc.WithPerRPCCredentials(bearerToken(c.Token)))
	}
	if c.TLS == nil && c.requiresLoopback() {
		options = append(options, grpc.WithNoProxy()) // A proxy on loopback would pass the check of the peer's address.
	}
	return append(options, grpc.WithTransportCredentials(c.getCredentials()))
}

func (c Config) getCredentials() credentials.TransportCredentials {
	switch {
	case c.TLS != nil:
		return credentials.NewTLS(c.TLS)
	case c.requiresLoopback():
		return local.NewCredentials()
	default:
		return insecure.NewCredentials()
	}
}

func (g *gateway) getSession() context.Context {
	g.sessionMutex.Lock()
	defer g.sessionMutex.Unlock()
	return g.session
}

// cancelRequests interrupts every request in flight, so that it is retried.
func (g *gateway) cancelRequests() {
	g.sessionMutex.Lock()
	defer g.sessionMutex.Unlock()
	g.cancelSession()
	g.session, g.cancelSession = context.WithCancel(g.lifetime)
}

// monitorHealth distinguishes an unresponsive gateway from a slow order, which may wait many seconds
// for a shard. It sends no health check to a gateway that is idle or responding, unless its share is paused
// or its order stream is stalling.
func (g *gateway) monitorHealth() {
	interval := g.client.config.FailoverTimeout / 8
	for sleep(g.lifetime, interval) {
		hasResponded := g.hasResponded.Swap(false)
		if hasResponded {
			g.silentSince.Store(nil)
		}
		if !g.isAvailable.Load() || g.meter.IsPaused() || g.sender.isStalling.Load() || (!hasResponded && g.isInUse()) {
			g.checkHealth()
		}
	}
}

// checkHealth leaves two of monitorHealth's intervals of FailoverTimeout for noticing the silence.
func (g *gateway) checkHealth() {
	ctx, cancel := context.WithTimeout(g.lifetime, g.client.config.FailoverTimeout/4*3)
	defer cancel()
	var header metadata.MD
	startTime := time.Now()
	g.checks.recordStart(startTime)
	response, err := grpc_health_v1.NewHealthClient(g.connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{}, grpc.Header(&header))
	defer func() {
		g.checks.recordEnd(time.Now(), status.Code(err), g.isAvailable.Load())
	}()
	if code := status.Code(err); code == codes.Unavailable || code == codes.DeadlineExceeded {
		g.silentSince.CompareAndSwap(nil, &startTime)
	} else {
		g.silentSince.Store(nil)
	}
	switch status.Code(err) {
	case codes.OK:
		g.isAvailable.Store(response.GetStatus() == grpc_health_v1.HealthCheckResponse_SERVING && !g.client.pin.IsForeign(header))
	case codes.Unavailable:
		// A dead gateway's requests have already failed, and a draining one completes them.
		g.isAvailable.Store(false)
	case codes.DeadlineExceeded:
		if g.hasResponded.Load() {
			g.silentSince.Store(nil)
			return
		}
		g.isAvailable.Store(false)
		// Without an alternative, resending would only add load to the same gateway.
		if g.client.hasAlternative(g) {
			g.cancelRequests()
		}
	default:
		g.isAvailable.Store(true) // Any other error is a response.
	}
}
