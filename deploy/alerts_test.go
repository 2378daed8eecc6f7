package deploy

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/metrics"
	"github.com/jorvik-market/jorvik/internal/base/runbook"
	"github.com/jorvik-market/jorvik/internal/serving/process"
	_ "github.com/jorvik-market/jorvik/internal/tools/cli" // registers every metric
)

// An alert on a renamed metric or label value would never fire, and never fail.
func TestAlertsUseExportedSeries(t *testing.T) {
	health := prometheus.NewRegistry()
	health.MustRegister(process.Health{Role: "gateway", ListWarnings: func() []string { return []string{runbook.NoMetadataLeader.Format("")} }})
	families, err := prometheus.Gatherers{prometheus.DefaultGatherer, metrics.ServerRegistry, metrics.GatewayRegistry, health}.Gather()
	require.NoError(t, err)
	isExported := map[string]bool{}
	for _, family := range families {
		isExported[family.GetName()] = true
		for _, metric := range family.GetMetric() {
			for _, label := range metric.GetLabel() {
				isExported[family.GetName()+"{"+label.GetName()+`="`+label.GetValue()+`"}`] = true
			}
		}
	}
	rules, err := os.ReadFile("alerts.yml")
	require.NoError(t, err)
	selectors := regexp.MustCompile(`jorvik_\w+(\{[^}]*\})?`).FindAllString(string(rules), -1)
	require.NotEmpty(t, selectors)
	for _, selector := range selectors {
		require.True(t, isExported[strings.TrimSuffix(selector, "_bucket")], selector)
	}
}
