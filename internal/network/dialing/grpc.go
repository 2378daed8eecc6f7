package dialing

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/resolver"
)

const (
	grpcScheme       = "jorvik"
	lookupRetryDelay = 250 * time.Millisecond
)

// NewGRPCClient is grpc.NewClient for a host:port. It resolves a name again after every failed
// or closed connection, which gRPC's own DNS resolver does at most every 30 s. The Name is nil for an IP address or a proxy.
func NewGRPCClient(address string, options ...grpc.DialOption) (*grpc.ClientConn, *Name, error) {
	// A proxy gets the name, which only it may be able to resolve.
	if _, _, isName := splitHostName(address); !isName || FindProxy(address) != nil {
		connection, err := grpc.NewClient("passthrough:///"+address, options...)
		return connection, nil, err
	}
	return dialName(address, ResolveAddress, options)
}

func dialName(address string, resolve ResolveFunc, options []grpc.DialOption) (*grpc.ClientConn, *Name, error) {
	name := &Name{address: address, options: slices.Clone(options)}
	connection, err := grpc.NewClient(grpcScheme+":///"+address, append(slices.Clip(options), grpc.WithResolvers(resolverBuilder{resolve, name}))...)
	return connection, name, err
}

// FindProxy returns the proxy through which gRPC connects to address, or nil.
func FindProxy(address string) *url.URL {
	// gRPC reports an invalid HTTPS_PROXY itself.
	proxy, _ := http.ProxyFromEnvironment(&http.Request{URL: &url.URL{Scheme: "https", Host: address}})
	return proxy
}

type resolverBuilder struct {
	resolve ResolveFunc
	name    *Name
}

func (resolverBuilder) Scheme() string { return grpcScheme }

func (b resolverBuilder) Build(target resolver.Target, connection resolver.ClientConn, _ resolver.BuildOptions) (resolver.Resolver, error) {
	ctx, cancel := context.WithCancel(context.Background())
	r := &grpcResolver{resolve: b.resolve, address: target.Endpoint(), connection: connection, requests: make(chan struct{}, 1), cancel: cancel}
	b.name.resolver.Store(r)
	r.goroutines.Go(func() { r.runLookups(ctx) })
	return r, nil
}

type grpcResolver struct {
	resolve    ResolveFunc
	address    string
	connection resolver.ClientConn
	requests   chan struct{}
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

func (r *grpcResolver) runLookups(ctx context.Context) {
	for ctx.Err() == nil {
		if r.updateAddresses(ctx) == nil {
			select {
			case <-r.requests:
			case <-ctx.Done():
			}
			continue
		}
		select {
		case <-time.After(lookupRetryDelay):
		case <-ctx.Done():
		}
	}
}

func (r *grpcResolver) updateAddresses(ctx context.Context) error {
	addresses, err := r.resolve(ctx, r.address)
	if err != nil {
		r.connection.ReportError(err)
		return err
	}
	return r.publishAddresses(addresses)
}

func (r *grpcResolver) publishAddresses(addresses []string) error {
	var state resolver.State
	for _, address := range addresses {
		state.Addresses = append(state.Addresses, resolver.Address{Addr: address})
	}
	return r.connection.UpdateState(state)
}

func (r *grpcResolver) ResolveNow(resolver.ResolveNowOptions) {
	select {
	case r.requests <- struct{}{}:
	default:
	}
}

func (r *grpcResolver) Close() {
	r.cancel()
	r.goroutines.Wait()
}
