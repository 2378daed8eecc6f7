package gateway

import (
	"cmp"
	"context"
	"math/rand/v2"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/backup/continuous"
	"github.com/jorvik-market/jorvik/internal/network/security"
)

func (s adminServer) getBackups() continuous.Client { return continuous.Client{Metadata: s.metadata} }

func (s adminServer) StartContinuousBackup(
	ctx context.Context, request *jorvikv1.StartContinuousBackupRequest,
) (*jorvikv1.StartContinuousBackupResponse, error) {
	request.RequestId = cmp.Or(request.RequestId, rand.Uint64()) // The gateway repeats its own sends too.
	return invokeWrite(ctx, s.Gateway, security.RoleAdmin, s.getBackups().Start, request)
}

func (s adminServer) GetContinuousBackup(
	ctx context.Context, request *jorvikv1.GetContinuousBackupRequest,
) (*jorvikv1.ContinuousBackup, error) {
	return invokeInAnyPhase(ctx, s.Gateway, security.RoleRead, s.getBackups().Get, request)
}

func (s adminServer) StopContinuousBackup(
	ctx context.Context, request *jorvikv1.StopContinuousBackupRequest,
) (*jorvikv1.StopContinuousBackupResponse, error) {
	request.RequestId = cmp.Or(request.RequestId, rand.Uint64())
	return invokeInAnyPhase(ctx, s.Gateway, security.RoleAdmin, s.getBackups().Stop, request)
}

func (s adminServer) RestoreContinuousBackup(
	ctx context.Context, request *jorvikv1.RestoreContinuousBackupRequest,
) (*jorvikv1.RestoreContinuousBackupResponse, error) {
	return invokeInAnyPhase(ctx, s.Gateway, security.RoleAdmin, s.getBackups().Restore, request)
}
