package dialing

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/attributes"
	"google.golang.org/grpc/resolver"
)

const (
	grpcScheme       = "jorvik"
	lookupRetryDelay = 250 * time.Millisecond
)

// NewGRPCClient is grpc.NewClient for a host:port. It resolves a name again after every failed
// or closed connection, which gRPC's own DNS resolver does at most every 30 s.
// The Route is nil unless the process itself resolves the host.
func NewGRPCClient(address string, options ...grpc.DialOption) (*grpc.ClientConn, *Route, error) {
	// A proxy gets the name, which only it may be able to resolve.
	if _, _, isName := splitHostName(address); !isName || FindProxy(address) != nil {
		connection, err := grpc.NewClient("passthrough:///"+address, options...)
		return connection, nil, err
	}
	builder := &resolverBuilder{resolve: ResolveAddress}
	connection, err := builder.newClient(address, options)
	return connection, &Route{builder}, err
}

// NewGRPCClientAt returns a connection to ipAddress, which is one of address's. TLS verifies the name in address.
func NewGRPCClientAt(address, ipAddress string, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	builder := &resolverBuilder{resolve: func(context.Context, string) ([]string, error) { return []string{ipAddress}, nil }}
	return builder.newClient(address, options)
}

// Route selects the IP address of a connection to a name.
type Route struct{ builder *resolverBuilder }

// MoveTo sends later calls over a new connection to addresses[index]. Calls in progress finish on the previous
// connection. The other addresses are used only after the new connection has failed or closed.
func (r *Route) MoveTo(addresses []string, index int) {
	if current := r.builder.current.Load(); current != nil {
		current.mutex.Lock()
		defer current.mutex.Unlock()
		current.moveCount++
		current.preferredAddress, current.withheldAddresses = addresses[index], addresses
		_ = current.publishAddresses(addresses[index : index+1]) // Only an empty list is an error.
	}
}

// FindProxy returns the proxy through which gRPC connects to address, or nil.
func FindProxy(address string) *url.URL {
	// gRPC reports an invalid HTTPS_PROXY itself.
	proxy, _ := http.ProxyFromEnvironment(&http.Request{URL: &url.URL{Scheme: "https", Host: address}})
	return proxy
}

type resolverBuilder struct {
	resolve ResolveFunc
	current atomic.Pointer[grpcResolver] // gRPC builds another after an idle period.
}

func (b *resolverBuilder) newClient(address string, options []grpc.DialOption) (*grpc.ClientConn, error) {
	return grpc.NewClient(grpcScheme+":///"+address, append(slices.Clip(options), grpc.WithResolvers(b))...)
}

func (*resolverBuilder) Scheme() string { return grpcScheme }

func (b *resolverBuilder) Build(target resolver.Target, connection resolver.ClientConn, _ resolver.BuildOptions) (resolver.Resolver, error) {
	ctx, cancel := context.WithCancel(context.Background())
	r := &grpcResolver{resolve: b.resolve, address: target.Endpoint(), connection: connection, requests: make(chan struct{}, 1), cancel: cancel}
	b.current.Store(r)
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

	mutex            sync.Mutex // Orders the updates of connection.
	moveCount        int
	preferredAddress string // The target of the last move.
	// withheldAddresses is the full list of the last move, until the next lookup starts.
	withheldAddresses []string
}

// moveCountKey is the key of an address attribute. gRPC replaces a connection whose attributes have changed.
type moveCountKey struct{}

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
	r.restoreAddresses()
	addresses, err := r.resolve(ctx, r.address)
	if err != nil {
		r.connection.ReportError(err)
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.publishAddresses(addresses)
}

// restoreAddresses keeps a failed or slow lookup from leaving the connection with only the target of a move.
func (r *grpcResolver) restoreAddresses() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.withheldAddresses) > 0 {
		_ = r.publishAddresses(r.withheldAddresses) // Only an empty list is an error.
		r.withheldAddresses = nil
	}
}

// publishAddresses requires r.mutex.
func (r *grpcResolver) publishAddresses(addresses []string) error {
	var state resolver.State
	for _, address := range addresses {
		index := len(state.Addresses)
		if address == r.preferredAddress {
			index = 0
		}
		state.Addresses = slices.Insert(state.Addresses, index, resolver.Address{Addr: address, Attributes: attributes.New(moveCountKey{}, r.moveCount)})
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
