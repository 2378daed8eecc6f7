package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

func TestDelayedSendOfABackupStartOrStopChangesNothing(t *testing.T) {
	f := startFixture(t)
	url := "file://" + t.TempDir()
	start := func(requestID uint64) bool {
		return callOK(f, f.StartContinuousBackup, &jorvikv1.StartContinuousBackupRequest{Url: url, RequestId: requestID}).Backup.IsRunning
	}
	stop := func(requestID uint64) bool {
		return callOK(f, f.StopContinuousBackup, &jorvikv1.StopContinuousBackupRequest{RequestId: requestID}).Backup.IsRunning
	}
	require.False(t, stop(1))
	require.True(t, start(2))
	require.True(t, stop(1), "a delayed stop must not end a later backup")
	require.False(t, stop(3))
	require.False(t, start(2), "a delayed start must not undo a later stop")
}
