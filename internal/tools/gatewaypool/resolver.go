package gatewaypool

import (
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/resolver/dns"
)

const dnsScheme = "dns"

// The default of 30 s would keep a tool from a gateway that has restarted at another IP address. The setting is
// process-wide, so package client cannot use this resolver.
func init() { dns.SetMinResolutionInterval(time.Second) }

// nameResolver is gRPC's DNS resolver for one connection, whose calls rotate over all addresses of the name.
type nameResolver struct {
	resolver.Builder
	current atomic.Pointer[resolver.Resolver] // gRPC builds another after an idle period.
}

func newNameResolver() *nameResolver { return &nameResolver{Builder: resolver.Get(dnsScheme)} }

func (r *nameResolver) getDialOptions() []grpc.DialOption {
	return []grpc.DialOption{
		grpc.WithResolvers(r),
		grpc.WithDisableServiceConfig(), // It would need a lookup of TXT records.
		grpc.WithDefaultServiceConfig(`{"loadBalancingConfig": [{"round_robin": {}}]}`),
	}
}

func (r *nameResolver) Build(target resolver.Target, connection resolver.ClientConn, options resolver.BuildOptions) (resolver.Resolver, error) {
	built, err := r.Builder.Build(target, connection, options)
	if err == nil {
		r.current.Store(&built)
	}
	return built, err
}

// requestLookup resolves the name again. gRPC does that only when a connection fails, which one to an unready gateway does not.
func (r *nameResolver) requestLookup() {
	if current := r.current.Load(); current != nil { // With a proxy, gRPC builds none.
		(*current).ResolveNow(resolver.ResolveNowOptions{})
	}
}
