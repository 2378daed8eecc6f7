package status

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/runbook"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
)

func TestUnreadyNodeHasOneWarningWithItsCode(t *testing.T) {
	warnings := ListWarnings(meta.Status{Nodes: []meta.NodeStatus{
		{Address: "a", IsLive: true},
		{Address: "b", IsLive: true, UnreadyCode: runbook.HistoryDiverged},
		{Address: "c", IsLive: true, UnreadyCode: runbook.DiskFault, HasDiskFault: true},
	}})
	require.Len(t, warnings, 2)
	require.Contains(t, warnings[0], "[DISK_FAULT] node c")
	require.Contains(t, warnings[1], "[HISTORY_DIVERGED] node b")
}

func TestBackupHasAWarningOnceItLags(t *testing.T) {
	for backup, expected := range map[*jorvikv1.ContinuousBackup]string{
		nil: "",
		{LagMs: 9000, RecoverableUntil: timestamppb.Now(), Error: "retried"}: "",
		{LagMs: 180_000, IsWritingBase: true}:                                "",
		{LagMs: 180_000, IsWritingBase: true, Error: "no space"}:             "[BACKUP_LAGGING] the continuous backup lacks the last 3m0s: no space",
		{LagMs: 11_000, RecoverableUntil: timestamppb.Now()}:                 "[BACKUP_LAGGING] the continuous backup lacks the last 11s: no step has failed",
	} {
		require.Equal(t, expected, FormatBackupWarning(backup))
	}
}

func TestGatewayOfAnotherClusterDoesNotBlameTheMetadataGroup(t *testing.T) {
	require.ErrorContains(t, ExplainSilence(runbook.WrongCluster.Errorf("another ID")), "[WRONG_CLUSTER] another ID")
	require.ErrorIs(t, ExplainSilence(runbook.ClusterUnreachable.Errorf("no answer")), ErrNoMetadataLeader)
}
