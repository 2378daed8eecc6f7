package grpcapi

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/tap"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/network/security"
	"github.com/jorvik-market/jorvik/internal/serving/clusterpin"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/admission"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/traffic"
)

const (
	// Fixed windows spare a stream the ramp-up of gRPC's estimate in the first second of a sale.
	// gRPC refills a connection's window on receipt, so only the streams' windows bound memory.
	connectionWindowSize = 16 << 20
	socketBufferSize     = 128 << 10
	maxHeaderSize        = 16 << 10
	// KeepaliveTimeout is how long a client may leave a ping or data unacknowledged.
	KeepaliveTimeout = 20 * time.Second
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

// Server serves the registered services, health checks and reflection.
type Server struct {
	server  *grpc.Server
	policy  *admission.Policy
	traffic *traffic.Recorder
	health  *health.Server
	isReady bool // It belongs to SetReady.
}

// NewServer returns a server that is not ready. A nil tlsConfig means plaintext.
func NewServer(policy *admission.Policy, recorder *traffic.Recorder, tlsConfig *tls.Config) *Server {
	s := &Server{policy: policy, traffic: recorder, health: health.NewServer(), isReady: true}
	s.SetReady(false)
	transportCredentials := insecure.NewCredentials()
	if tlsConfig != nil {
		transportCredentials = credentials.NewTLS(tlsConfig)
	}
	options := []grpc.ServerOption{
		grpc.Creds(connectionCredentials{transportCredentials}),
		grpc.ForceServerCodecV2(replyCodec{}),
		grpc.MaxHeaderListSize(maxHeaderSize),
		grpc.MaxConcurrentStreams(uint32(s.policy.Budget.Limits.CallCount)),
		grpc.StaticStreamWindowSize(int32(s.policy.Budget.Limits.WindowSize)),
		grpc.StaticConnWindowSize(connectionWindowSize),
		grpc.ReadBufferSize(readQuantum),
		grpc.WriteBufferSize(socketBufferSize),
		grpc.NumStreamWorkers(uint32(min(streamWorkersPerCore*runtime.GOMAXPROCS(0), int(s.policy.Budget.Limits.CallCount)/8))),
		grpc.ConnectionTimeout(10 * time.Second),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute, Timeout: KeepaliveTimeout, MaxConnectionAge: s.policy.MaxConnectionAge}),
	}
	if s.policy.Authenticator.IsEnabled() {
		options = append(options, grpc.InTapHandle(s.authenticateStream))
	}
	s.server = grpc.NewServer(options...)
	healthpb.RegisterHealthServer(s, s.health)
	reflection.Register(s)
	return s
}

// GetServiceInfo implements reflection.GRPCServer.
func (s *Server) GetServiceInfo() map[string]grpc.ServiceInfo { return s.server.GetServiceInfo() }

// Serve returns nil once the server has been stopped, or else the error of sockets.
func (s *Server) Serve(sockets net.Listener) error {
	err := s.server.Serve(listener{sockets, s.policy.Budget.GRPCConnections})
	if errors.Is(err, grpc.ErrServerStopped) {
		return nil
	}
	return err
}

// Shutdown closes the listener and waits for the open calls. When ctx ends, it closes their connections.
func (s *Server) Shutdown(ctx context.Context) {
	defer context.AfterFunc(ctx, s.server.Stop)()
	s.server.GracefulStop()
}

// authenticateStream refuses a caller without a valid token before its message
// is read. Health checks need none.
func (s *Server) authenticateStream(ctx context.Context, info *tap.Info) (context.Context, error) {
	if strings.HasPrefix(info.FullMethodName, "/"+healthpb.Health_ServiceDesc.ServiceName+"/") {
		return ctx, nil
	}
	role := security.RoleRead
	if strings.HasPrefix(info.FullMethodName, "/"+jorvikv1.CatalogService_ServiceDesc.ServiceName+"/") {
		role = security.RoleStock
	}
	return ctx, s.policy.Authorize(info.Header[admission.AuthorizationKey], role)
}

// SetReady sets the answer to health checks. Its calls must not overlap.
func (s *Server) SetReady(isReady bool) {
	if isReady == s.isReady { // Setting it wakes every watcher.
		return
	}
	state := healthpb.HealthCheckResponse_NOT_SERVING
	if s.isReady = isReady; isReady {
		state = healthpb.HealthCheckResponse_SERVING
	}
	for _, name := range serviceNames {
		s.health.SetServingStatus(name, state)
	}
}

// checkCluster refuses a call that names another cluster. The response of a health check reports the cluster.
func (s *Server) checkCluster(ctx context.Context) error {
	if method, _ := grpc.Method(ctx); method == healthpb.Health_Check_FullMethodName {
		return grpc.SetHeader(ctx, metadata.Pairs(clusterpin.Header, s.policy.ClusterID))
	}
	return s.policy.CheckClusterID(metadata.ValueFromIncomingContext(ctx, clusterpin.Header))
}
