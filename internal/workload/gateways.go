package workload

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

const (
	// callTimeout exceeds the 20 s within which a live gateway answers every order.
	callTimeout  = 25 * time.Second
	retryTimeout = 2 * time.Minute
	windowSize   = 8 << 20
)

// Gateway is one connection. Unlike the client package it neither batches nor retries, so that the
// caller observes every reply.
type Gateway struct {
	jorvikv1.OrderServiceClient
	jorvikv1.CatalogServiceClient
	connection *grpc.ClientConn
}

// Gateways is a set of connections that are used in rotation.
type Gateways struct {
	all  []*Gateway
	next atomic.Uint32
}

// DialGateways opens at least connectionCount connections, the same number to each address.
func DialGateways(addresses []string, connectionCount int, options []grpc.DialOption) (*Gateways, error) {
	options = append([]grpc.DialOption{
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(jorvikv1.Codec{}), grpc.MaxCallRecvMsgSize(256<<20)),
		grpc.WithInitialWindowSize(windowSize),
		grpc.WithInitialConnWindowSize(windowSize),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: time.Second},
			MinConnectTimeout: 5 * time.Second,
		}),
	}, options...)
	gateways := &Gateways{}
	for len(gateways.all) == 0 || len(gateways.all) < connectionCount {
		for _, address := range addresses {
			connection, err := grpc.NewClient(address, options...)
			if err != nil {
				gateways.Close()
				return nil, fmt.Errorf("gateway %s: %w", address, err)
			}
			connection.Connect()
			gateways.all = append(gateways.all, &Gateway{
				OrderServiceClient:   jorvikv1.NewOrderServiceClient(connection),
				CatalogServiceClient: jorvikv1.NewCatalogServiceClient(connection),
				connection:           connection,
			})
		}
	}
	return gateways, nil
}

// Close closes every connection.
func (g *Gateways) Close() {
	for _, gateway := range g.all {
		_ = gateway.connection.Close() // Fails only if it is already closed.
	}
}

// Get returns the connection at index, modulo their number, whatever its state.
func (g *Gateways) Get(index int) *Gateway { return g.all[index%len(g.all)] }

// findReady returns the first established connection from index on, or else the one at index.
func (g *Gateways) findReady(index int) *Gateway {
	for offset := range g.all {
		gateway := g.Get(index + offset)
		if gateway.connection.GetState() == connectivity.Ready {
			return gateway
		}
		gateway.connection.Connect()
	}
	return g.Get(index)
}

// Pick returns the next connection in rotation, preferring established ones.
func (g *Gateways) Pick() *Gateway { return g.findReady(int(g.next.Add(1) & 0xffffff)) }

// Retry repeats an idempotent call, on the gateways in rotation, until it gives a definite result
// or retryTimeout has elapsed.
func (g *Gateways) Retry(ctx context.Context, call func(context.Context, *Gateway) error) error {
	deadline := time.Now().Add(retryTimeout)
	for delay := 5 * time.Millisecond; ; delay = min(2*delay, 500*time.Millisecond) {
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		err := call(callContext, g.Pick())
		cancel()
		if !IsTransient(status.Code(err)) || time.Now().After(deadline) {
			return err
		}
		if !sleepContext(ctx, delay) {
			return fmt.Errorf("%w, after: %w", ctx.Err(), err)
		}
	}
}

// ReadSnapshot retries a read until it succeeds.
func (g *Gateways) ReadSnapshot(ctx context.Context, request *jorvikv1.ReadSnapshotRequest) (response *jorvikv1.ReadSnapshotResponse, err error) {
	err = g.Retry(ctx, func(ctx context.Context, gateway *Gateway) error {
		response, err = gateway.ReadSnapshot(ctx, request)
		return err
	})
	return response, err
}

// IsTransient reports whether code means that a call was refused or that its result is unknown.
func IsTransient(code codes.Code) bool {
	return code == codes.Unavailable || code == codes.DeadlineExceeded || code == codes.ResourceExhausted || code == codes.Canceled
}

// sleepContext reports whether delay elapsed before ctx was cancelled.
func sleepContext(ctx context.Context, delay time.Duration) bool {
	select {
	case <-time.After(delay):
		return true
	case <-ctx.Done():
		return false
	}
}
