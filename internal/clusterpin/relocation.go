package clusterpin

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/dialing"
)

const (
	// The interval between health checks doubles while the gateway is unusable, because each is followed by probes.
	minCheckInterval = time.Second
	maxCheckInterval = 4 * time.Second
	// probeTimeout includes the handshake.
	probeTimeout = 5 * time.Second
)

// checkedService has a health state in every release. Another gRPC program gives NotFound or Unimplemented for it.
var checkedService = jorvikv1.OrderService_ServiceDesc.ServiceName

// unusableCodes are a health check's errors that justify a move. Any other comes from a proxy or a limit.
var unusableCodes = []codes.Code{codes.Unavailable, codes.DeadlineExceeded, codes.NotFound, codes.Unimplemented}

// Connection is a connection of a Pin. gRPC keeps a connection for as long as its peer answers pings. So if the
// address has a host name, a monitor moves it from an unusable gateway to a ready one of the same cluster.
type Connection struct {
	*grpc.ClientConn
	pin     *Pin
	address string
	options []grpc.DialOption
	route   *dialing.Route // Nil without a monitor.
	onMove  func(wasSilent bool)

	// hasOnlyForeignGateway means that the last check reached another cluster, and that no probe succeeded.
	hasOnlyForeignGateway atomic.Bool
}

// MayLeaveForeignGateway reports whether a call that another cluster has refused is worth a retry on c.
func (c *Connection) MayLeaveForeignGateway() bool {
	return c.route != nil && !c.hasOnlyForeignGateway.Load()
}

func (c *Connection) monitorGateway() {
	for interval := minCheckInterval; ; {
		select {
		case <-c.pin.lifetime.Done():
			return
		case <-time.After(interval - rand.N(interval/4)):
		}
		// In any other state, gRPC resolves the name again by itself.
		if c.GetState() != connectivity.Ready {
			c.hasOnlyForeignGateway.Store(false)
			interval = minCheckInterval
		} else if c.checkGateway(c.pin.lifetime) {
			interval = minCheckInterval
		} else {
			interval = min(2*interval, maxCheckInterval)
		}
	}
}

// checkGateway tries to leave the current gateway if it is unready, silent or of another cluster. It reports whether it was usable.
func (c *Connection) checkGateway(ctx context.Context) bool {
	isServing, header, err := fetchHealth(ctx, c.ClientConn, checkedService, c.pin.surveyTimeout)
	code, isForeign := status.Code(err), c.pin.IsForeign(header)
	isUsable := isServing && !isForeign || err != nil && !slices.Contains(unusableCodes, code)
	hasMoved := !isUsable && c.moveToReadyGateway(ctx, header)
	c.hasOnlyForeignGateway.Store(isForeign && !hasMoved)
	if hasMoved && c.onMove != nil {
		c.onMove(code == codes.DeadlineExceeded)
	}
	return isUsable
}

// moveToReadyGateway probes every address of the name, also the current one, behind which a TCP balancer may
// select another gateway. header is that of the current gateway's health check.
func (c *Connection) moveToReadyGateway(ctx context.Context, header metadata.MD) bool {
	getExpectedID := func() string {
		if id := c.pin.GetID(); id != UnknownID {
			return id
		}
		return header.Get(Header)[0]
	}
	// A gateway below version 3 serves calls without naming its cluster, so no other is known to be of the same.
	if c.pin.GetID() == UnknownID && len(header.Get(Header)) == 0 {
		return false
	}
	addresses, err := dialing.ResolveAddress(ctx, c.address)
	if err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var probes sync.WaitGroup
	var hasMoved atomic.Bool
	for index, address := range addresses {
		probes.Go(func() {
			id, expectedID := c.probeGateway(ctx, address), getExpectedID()
			if id != UnknownID && (id == expectedID || expectedID == UnknownID) && hasMoved.CompareAndSwap(false, true) {
				c.route.MoveTo(addresses, index)
				cancel()
			}
		})
	}
	probes.Wait()
	return hasMoved.Load()
}

// probeGateway returns the cluster of the gateway at ipAddress if it is ready, or else UnknownID.
func (c *Connection) probeGateway(ctx context.Context, ipAddress string) string {
	connection, err := dialing.NewGRPCClientAt(c.address, ipAddress, c.options...)
	if err != nil {
		return UnknownID
	}
	defer func() { _ = connection.Close() }() // It fails only when called twice.
	if isServing, _, _ := fetchHealth(ctx, connection, checkedService, probeTimeout); !isServing {
		return UnknownID
	}
	return c.pin.fetchID(ctx, connection)
}

func fetchHealth(ctx context.Context, connection *grpc.ClientConn, service string, timeout time.Duration) (isServing bool, header metadata.MD, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := healthpb.NewHealthClient(connection).Check(ctx, &healthpb.HealthCheckRequest{Service: service}, grpc.Header(&header))
	return response.GetStatus() == healthpb.HealthCheckResponse_SERVING, header, err
}
