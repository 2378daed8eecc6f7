// Package gatewaypool holds plain gRPC connections to gateways, for tools that load or check a
// cluster. Unlike package client it neither batches nor retries by itself, so that the caller
// observes every reply.
package gatewaypool

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/serving/clusterpin"
)

const (
	// CallTimeout exceeds the 20 s within which a live gateway answers every order.
	CallTimeout   = 25 * time.Second
	retryTimeout  = 2 * time.Minute
	surveyTimeout = time.Second
)

// Gateway is one connection.
type Gateway struct {
	jorvikv1.OrderServiceClient
	jorvikv1.CatalogServiceClient
	Index      int // In the pool.
	connection *grpc.ClientConn
	resolver   *nameResolver
	pin        *clusterpin.Pin
}

// WatchOrders names the pool's cluster as that of the cursor, which must come from an earlier call of the pool.
func (g *Gateway) WatchOrders(
	ctx context.Context, request *jorvikv1.WatchOrdersRequest, options ...grpc.CallOption,
) (jorvikv1.OrderService_WatchOrdersClient, error) {
	named := proto.CloneOf(request)
	named.ClusterId = g.pin.GetID()
	return g.OrderServiceClient.WatchOrders(ctx, named, options...)
}

// Invoke makes a unary call whose response may be any type that jorvikv1.Codec decodes.
func (g *Gateway) Invoke(ctx context.Context, method string, request, response any) error {
	return g.connection.Invoke(ctx, method, request, response)
}

// IsReady reports whether the connection is established, and otherwise starts to establish it.
func (g *Gateway) IsReady() bool {
	if g.connection.GetState() == connectivity.Ready {
		return true
	}
	g.connection.Connect()
	return false
}

// IsResponding reports whether a health check gets any answer, or fails, within timeout.
func (g *Gateway) IsResponding(ctx context.Context, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := grpc_health_v1.NewHealthClient(g.connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
	return status.Code(err) != codes.DeadlineExceeded
}

// Pool is a set of connections that are used in rotation. Their calls stay with one cluster.
type Pool struct {
	all  []*Gateway
	next atomic.Uint32
	// timeout bounds a call with its retries.
	timeout time.Duration
}

// Dial opens at least connectionCount connections, the same number to each address.
func Dial(config client.Config, connectionCount int) (*Pool, error) {
	if len(config.Addresses) == 0 {
		return nil, errors.New("no gateway address")
	}
	if err := config.CheckTokenTransport(); err != nil {
		return nil, err
	}
	pool, pin := &Pool{timeout: cmp.Or(config.Timeout, retryTimeout)}, clusterpin.New(surveyTimeout)
	for len(pool.all) == 0 || len(pool.all) < connectionCount {
		for _, address := range config.Addresses {
			resolver := newNameResolver()
			connection, err := pin.Dial(dnsScheme, address, append(config.GetDialOptions(), resolver.getDialOptions()...)...)
			if err != nil {
				pool.Close()
				return nil, fmt.Errorf("gateway %s: %w", address, err)
			}
			connection.Connect()
			pool.all = append(pool.all, &Gateway{
				OrderServiceClient:   jorvikv1.NewOrderServiceClient(connection),
				CatalogServiceClient: jorvikv1.NewCatalogServiceClient(connection),
				Index:                len(pool.all),
				connection:           connection,
				resolver:             resolver,
				pin:                  pin,
			})
		}
	}
	return pool, nil
}

// Close closes every connection.
func (p *Pool) Close() {
	for _, gateway := range p.all {
		_ = gateway.connection.Close() // Fails only if it is already closed.
	}
}

// Get returns the connection at index, modulo their number, whatever its state.
func (p *Pool) Get(index int) *Gateway { return p.all[index%len(p.all)] }

// FindReady returns the first established connection from index on, or else the one at index.
func (p *Pool) FindReady(index int) *Gateway {
	for offset := range p.all {
		if gateway := p.Get(index + offset); gateway.IsReady() {
			return gateway
		}
	}
	return p.Get(index)
}

// IsReachable reports whether any connection is established.
func (p *Pool) IsReachable() bool { return p.FindReady(0).IsReady() }

// Pick returns the next connection in rotation, preferring established ones.
func (p *Pool) Pick() *Gateway { return p.FindReady(int(p.next.Add(1) & 0xffffff)) }

// Retry repeats an idempotent call, on the gateways in rotation, until it gives a definite result
// or client.Config.Timeout, by default retryTimeout, has elapsed.
func (p *Pool) Retry(ctx context.Context, call func(context.Context, *Gateway) error) error {
	deadline, gateway := time.Now().Add(p.timeout), p.Pick()
	for delay := 5 * time.Millisecond; ; delay = min(2*delay, 500*time.Millisecond) {
		callContext, cancel := context.WithTimeout(ctx, min(CallTimeout, time.Until(deadline)))
		err := call(callContext, gateway)
		cancel()
		if !IsTransient(status.Code(err)) || time.Until(deadline) <= delay {
			return err
		}
		gateway.resolver.requestLookup()
		if !Sleep(ctx, delay) {
			return fmt.Errorf("%w, after: %w", ctx.Err(), err)
		}
		gateway = p.FindReady(gateway.Index + 1)
	}
}

// ReadSnapshot retries a read until it succeeds.
func (p *Pool) ReadSnapshot(ctx context.Context, request *jorvikv1.ReadSnapshotRequest) (response *jorvikv1.ReadSnapshotResponse, err error) {
	err = p.Retry(ctx, func(ctx context.Context, gateway *Gateway) error {
		response, err = gateway.ReadSnapshot(ctx, request)
		return err
	})
	return response, err
}

// IsTransient reports whether code means that a call was refused or that its result is unknown.
func IsTransient(code codes.Code) bool {
	return code == codes.Unavailable || code == codes.DeadlineExceeded || code == codes.ResourceExhausted || code == codes.Canceled
}

// Sleep reports whether delay elapsed before ctx was cancelled.
func Sleep(ctx context.Context, delay time.Duration) bool {
	select {
	case <-time.After(delay):
		return true
	case <-ctx.Done():
		return false
	}
}
