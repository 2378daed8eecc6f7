package cli_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/tools/audit"
)

func TestHistoryOfSeveralWorkersIsConsistentAndServesARun(t *testing.T) {
	const workload = "bench --prefix p --accounts 50 --rate 100 --duration 1s --set"
	const fields = "items: 7, max_lines: 3"
	s := newShellOnNewCluster(t)
	s.run(2, "bench --history-orders 10")
	loadHistory := func(expectedStatus int, workerIndex string) string {
		return s.run(expectedStatus, workload, fields, "--load-only", "--history-orders=9001", "--worker-count=2", "--worker-index", workerIndex).stderr
	}
	require.Contains(t, loadHistory(0, "1"), "the last one will open the cluster")
	require.Contains(t, loadHistory(0, "0"), "opened the cluster")

	report := decodeJSON[audit.Report](t, s.run(0, "audit --json"))
	require.Equal(t, audit.RowCounts{Orders: 9001, Holds: 9001, Items: 14, Accounts: 50, Coupons: 9101}, report.Rows)
	orders := s.run(0, "export orders").stdout
	for _, state := range []string{"held", "captured", "cancelled", "expired"} {
		require.Regexp(t, "(?i)"+state, orders)
	}
	s.run(0, workload, fields, "--skip-load")
	s.run(0, "audit")

	used := newShellOnNewCluster(t)
	used.importCatalog()
	require.Contains(t, used.run(1, "bench --load-only --history-orders 10").stderr, "restore needs an empty cluster")
}
