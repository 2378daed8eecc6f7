package cli_test

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPaidOrderOfABackupIsCapturedAfterTheRestore(t *testing.T) {
	source, target, copied := newShellOnNewCluster(t), newShellOnNewCluster(t), newShellOnNewCluster(t)
	source.importCatalog()
	for _, orderID := range []string{"paid", "unpaid"} {
		source.run(0, "order place --shopper-id alice --item lamp --amount 1 --hold-timeout 5s --order-id", orderID)
	}
	path := filepath.Join(t.TempDir(), "sale.backup")
	source.run(0, "backup", path)
	source.waitForExpiry("unpaid")

	require.Contains(t, target.run(1, "expiry resume").stderr, "has not finished a restore")
	require.Contains(t, target.run(0, "restore", path).stderr, "2 restored holds do not expire")
	require.Contains(t, target.run(0, "status").stdout, "jorvik expiry resume")
	require.Regexp(t, `"problems": *\[\s*\{\s*"code": *"EXPIRY_SUSPENDED",\s*"message": *"restored holds`,
		target.run(0, "status --json").stdout)
	target.run(0, "order place --shopper-id alice --item lamp --amount 0 --hold-timeout 1ms --order-id new")
	target.waitForExpiry("new")
	target.run(0, "order capture --order-id paid")
	target.run(0, "audit")

	resumed := target.run(0, "expiry resume")
	require.Contains(t, target.run(1, "order capture --order-id unpaid").stderr, "FailedPrecondition")
	target.waitForExpiry("unpaid")
	require.Equal(t, resumed, target.run(0, "expiry resume"))
	require.NotContains(t, target.run(0, "status").stdout, "expiry resume")

	// A backup keeps the late capture, and neither the suspension nor its end.
	target.run(0, "backup --overwrite", path)
	require.Empty(t, copied.run(0, "restore", path).stderr)
	require.Contains(t, copied.run(0, "expiry resume").stdout, "suspended no hold")
	require.Contains(t, copied.run(0, "order get --order-id paid --json").stdout, `"is_captured_late": true`)
	copied.run(0, "audit")
}

func (s shell) waitForExpiry(orderID string) {
	for deadline := time.Now().Add(time.Minute); !strings.Contains(s.run(0, "order get --json --order-id", orderID).stdout, "ORDER_STATE_EXPIRED"); {
		require.True(s.t, time.Now().Before(deadline), "order %q has not expired", orderID)
		time.Sleep(50 * time.Millisecond)
	}
}

func TestExportAfterACommitTimestampNeedsTheClusterID(t *testing.T) {
	s := newShell(t)
	s.importCatalog()
	cursor := s.getField("item adjust --request-id @restock --item-id @rug --delta 1", "commit_ts")
	s.run(0, "order place --order-id @later --shopper-id @alice --item @lamp --amount 1")
	for _, command := range []string{"export orders", "export orders --follow"} {
		require.Contains(t, s.run(1, command+" --changed-after-ts", cursor).stderr, "--cluster-id")
	}
	output := s.run(0, "export orders --changed-after-ts", cursor, "--cluster-id", s.getField("status", "cluster_id")).stdout
	require.Contains(t, output, s.expand("@later"))
}
