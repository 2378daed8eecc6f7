package process

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/metrics"
	"github.com/jorvik-market/jorvik/internal/base/runbook"
)

func TestMetricsHaveTheCodesOfReadinessAndWarnings(t *testing.T) {
	readinessErr := runbook.WrongCluster.Errorf("another ID")
	warnings := []string{runbook.NodeDown.Format("a"), runbook.NodeDown.Format("b"), "without a code"}
	mux := NewMux(metrics.ServerRegistry, nil, Health{
		Role: "server", Checks: []Check{{"node", func() error { return readinessErr }}}, ListWarnings: func() []string { return warnings },
	})
	actual := serveRequest(mux, "/metrics", "", nil).Body.String()
	for _, expected := range []string{`ready{role="server"} 0`, `{code="WRONG_CLUSTER"} 1`, `{code="NODE_DOWN"} 2`, `{code="OTHER"} 1`} {
		require.Contains(t, actual, expected)
	}
	readinessErr, warnings = nil, nil
	actual = serveRequest(mux, "/metrics", "", nil).Body.String()
	require.Contains(t, actual, `jorvik_ready{role="server"} 1`)
	require.NotContains(t, actual, "jorvik_conditions")
}
