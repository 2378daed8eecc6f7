package referencestore

import (
	"context"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// adminServer answers the calls of AdminService that the checkers make.
type adminServer struct {
	jorvikv1.UnimplementedAdminServiceServer
}

func (adminServer) GetStatus(context.Context, *jorvikv1.GetStatusRequest) (*jorvikv1.GetStatusResponse, error) {
	return &jorvikv1.GetStatusResponse{GatewayVersion: uint32(keyspace.LatestClusterVersion)}, nil
}

// Backup has no rows, because the store has no stored format.
func (adminServer) Backup(_ context.Context, request *jorvikv1.BackupRequest) (*jorvikv1.BackupResponse, error) {
	return &jorvikv1.BackupResponse{SnapshotTs: request.SnapshotTs}, nil
}
