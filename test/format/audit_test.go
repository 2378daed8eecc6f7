package format

import (
	"context"
	"net"
	"sync"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/tools/audit"
)

// runAudit runs the production audit, through a gRPC server in front of the simulation.
func (c *cluster) runAudit() *audit.Report {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	var simulatorMutex sync.Mutex
	server := grpc.NewServer(grpc.UnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		simulatorMutex.Lock()
		defer simulatorMutex.Unlock()
		return handle(ctx, request)
	}))
	jorvikv1.RegisterOrderServiceServer(server, readServer{cluster: c})
	jorvikv1.RegisterCatalogServiceServer(server, readServer{cluster: c})
	jorvikv1.RegisterAdminServiceServer(server, readServer{cluster: c})
	go func() { _ = server.Serve(listener) }() // A failure fails the audit.
	defer server.GracefulStop()
	report, err := audit.Run(c.t.Context(), audit.Config{Connection: client.Config{Addresses: []string{listener.Addr().String()}}, Concurrency: 2})
	require.NoError(c.t, err)
	return report
}

// readServer serves the calls that an audit makes.
type readServer struct {
	jorvikv1.UnimplementedOrderServiceServer
	jorvikv1.UnimplementedCatalogServiceServer
	jorvikv1.UnimplementedAdminServiceServer
	*cluster
}

func (s readServer) ReadSnapshot(_ context.Context, request *jorvikv1.ReadSnapshotRequest) (*jorvikv1.ReadSnapshotResponse, error) {
	return call(s.cluster, s.service.ReadSnapshot, request)
}

func (s readServer) ListOrders(_ context.Context, request *jorvikv1.ListOrdersRequest) (*jorvikv1.ListOrdersResponse, error) {
	return call(s.cluster, s.service.ListOrders, request)
}

func (s readServer) ListHolds(_ context.Context, request *jorvikv1.ListHoldsRequest) (*jorvikv1.ListHoldsResponse, error) {
	return call(s.cluster, s.service.ListHolds, request)
}

func (s readServer) ListItems(_ context.Context, request *jorvikv1.ListItemsRequest) (*jorvikv1.ListItemsResponse, error) {
	return call(s.cluster, s.service.ListItems, request)
}

func (s readServer) ListAccounts(_ context.Context, request *jorvikv1.ListAccountsRequest) (*jorvikv1.ListAccountsResponse, error) {
	return call(s.cluster, s.service.ListAccounts, request)
}

func (s readServer) ListCoupons(_ context.Context, request *jorvikv1.ListCouponsRequest) (*jorvikv1.ListCouponsResponse, error) {
	return call(s.cluster, s.service.ListCoupons, request)
}

func (s readServer) Backup(_ context.Context, request *jorvikv1.BackupRequest) (*jorvikv1.BackupResponse, error) {
	return call(s.cluster, s.service.Backup, request)
}
