package gateway

import (
	"context"
	"runtime"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/tap"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/network/security"
)

const (
	// Fixed windows spare a stream the ramp-up of gRPC's estimate in the first second of a sale.
	// gRPC refills a connection's window on receipt, so only the streams' windows bound memory.
	connectionWindowSize = 16 << 20
	socketBufferSize     = 128 << 10
	maxHeaderSize        = 16 << 10
	// keepaliveTimeout is how long a client may leave a ping or data unacknowledged.
	keepaliveTimeout = 20 * time.Second
	// A unary call occupies a worker until its transaction ends. Workers keep their
	// grown stacks; a call that finds none idle gets a new goroutine. A core serves
	// about 15,000 calls a second, for about 17 ms each. Every idle stack lengthens a collection.
	streamWorkersPerCore = 256
)

var serviceNames = []string{
	"", // The whole gateway.
	jorvikv1.OrderService_ServiceDesc.ServiceName,
	jorvikv1.CatalogService_ServiceDesc.ServiceName,
	jorvikv1.AdminService_ServiceDesc.ServiceName,
}

func (g *Gateway) newGRPCServer() *grpc.Server {
	options := []grpc.ServerOption{
		grpc.ForceServerCodecV2(replyCodec{}),
		grpc.MaxHeaderListSize(maxHeaderSize),
		grpc.MaxConcurrentStreams(uint32(g.limits.callCount)),
		grpc.StaticStreamWindowSize(int32(g.limits.windowSize)),
		grpc.StaticConnWindowSize(connectionWindowSize),
		grpc.ReadBufferSize(readQuantum),
		grpc.WriteBufferSize(socketBufferSize),
		grpc.NumStreamWorkers(uint32(min(streamWorkersPerCore*runtime.GOMAXPROCS(0), int(g.limits.callCount)/8))),
		grpc.ConnectionTimeout(10 * time.Second),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute, Timeout: keepaliveTimeout, MaxConnectionAge: g.config.MaxConnectionAge}),
	}
	if g.config.Authenticator.IsEnabled() {
		options = append(options, grpc.InTapHandle(g.authenticateStream))
	}
	if tlsConfig := g.config.Credentials.Public; tlsConfig != nil {
		options = append(options, grpc.Creds(credentials.NewTLS(tlsConfig)))
	}
	server := accountingServer{grpc.NewServer(options...), g}
	jorvikv1.RegisterOrderServiceServer(server, orderServer{Gateway: g})
	jorvikv1.RegisterCatalogServiceServer(server, catalogServer{Gateway: g})
	jorvikv1.RegisterAdminServiceServer(server, adminServer{Gateway: g})
	healthpb.RegisterHealthServer(server, g.health)
	reflection.Register(server)
	return server.Server
}

// authenticateStream refuses a caller without a valid token before its message
// is read. Health checks need none.
func (g *Gateway) authenticateStream(ctx context.Context, info *tap.Info) (context.Context, error) {
	if strings.HasPrefix(info.FullMethodName, "/"+healthpb.Health_ServiceDesc.ServiceName+"/") {
		return ctx, nil
	}
	role := security.RoleRead
	if strings.HasPrefix(info.FullMethodName, "/"+jorvikv1.CatalogService_ServiceDesc.ServiceName+"/") {
		role = security.RoleStock
	}
	return ctx, g.authorize(info.Header[authorizationKey], role)
}

func (g *Gateway) updateHealth() {
	state := healthpb.HealthCheckResponse_SERVING
	if g.CheckReady() != nil {
		state = healthpb.HealthCheckResponse_NOT_SERVING
	}
	if state == g.healthState { // Setting it wakes every watcher.
		return
	}
	g.healthState = state
	for _, name := range serviceNames {
		g.health.SetServingStatus(name, state)
	}
}
