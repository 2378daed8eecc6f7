package deploy

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/testkit/prerequisite"
)

// Values have promtool's notation, with one sample every 5 s. Time starts at 0.
const (
	constantOne = "1+0x1000"
	increasing  = "0+1x1000"
	// interrupted is a lasting fault under a metadata leader that changes every 100 s.
	interrupted = "31+0x17 0 0 31+0x17 0 0 31+0x17 0 0 31+0x17 0 0"
	// changingLeader is jorvik_meta_is_leader during interrupted. The gauges stay 0 for one sample after the election.
	changingLeader = "1+0x17 0 1 1+0x17 0 1 1+0x17 0 1 1+0x17 0 1"
)

// inputSeries maps the name of each series, with its labels, to its values.
type inputSeries map[string]string

// alertCase is a fault, and the time at which its alert must be firing.
type alertCase struct {
	evaluationTime string
	series         inputSeries
}

// listEventCases returns a counter's rise in an old process, and before a new process's first scrape.
func listEventCases(counter string) []alertCase {
	return []alertCase{
		{"16m", inputSeries{counter: "0+0x180 1+0x100", "process_start_time_seconds": "0+0x1000"}},
		{"16m", inputSeries{counter: "_x180 1+0x100", "process_start_time_seconds": "_x180 898+0x100"}},
	}
}

// listConditionCases returns a case for each code of a process or the cluster.
func listConditionCases() (cases []alertCase) {
	source, err := os.ReadFile("../internal/base/runbook/codes.go")
	if err != nil {
		panic(err)
	}
	for _, match := range regexp.MustCompile(`Code = (".*")`).FindAllSubmatch(source, -1) {
		cases = append(cases, alertCase{"305s", inputSeries{fmt.Sprintf("jorvik_conditions{code=%s}", match[1]): interrupted, "jorvik_meta_is_leader": changingLeader}})
	}
	return cases
}

func newSlowHistogram(name string) inputSeries {
	return inputSeries{name + `_bucket{le="0.1"}`: "0+0x1000", name + `_bucket{le="1"}`: increasing, name + `_bucket{le="+Inf"}`: increasing}
}

var casesByAlert = map[string][]alertCase{
	"JorvikProcessDown":             {{"70s", inputSeries{"up": "0+0x1000"}}},
	"JorvikProcessRestarting":       {{"40s", inputSeries{"process_start_time_seconds": "0 _ 10 _ 20 _ 30 _ 40"}}},
	"JorvikNoReadyGateway":          {{"40s", inputSeries{`jorvik_ready{role="gateway"}`: "0+0x1000", `jorvik_ready{role="server"}`: constantOne}}},
	"JorvikLastingCondition":        listConditionCases(),
	"JorvikCertificateReloadFailed": {{"10s", inputSeries{"jorvik_certificate_reload_errors_total": increasing}}},
	"JorvikNoMetadataLeader": {
		{"80s", inputSeries{"jorvik_meta_is_leader": "1+0x11 stale"}},
		{"20s", inputSeries{"jorvik_meta_is_leader": constantOne, `jorvik_conditions{code="NO_METADATA_LEADER"}`: constantOne}},
	},
	"JorvikShardsWithoutLeader":   {{"20s", inputSeries{"jorvik_meta_leaderless_shards": constantOne}}},
	"JorvikCommitsMissing":        {{"15s", inputSeries{"jorvik_replica_shards_missing_commits": constantOne}}},
	"JorvikClusterRolledBack":     {{"5m", inputSeries{"jorvik_gateway_rolled_back": "0 1 0+0x1000"}}},
	"JorvikShardsUnderReplicated": {{"6m", inputSeries{"jorvik_meta_under_replicated_shards": interrupted, "jorvik_meta_is_leader": changingLeader}}},
	"JorvikServerDegraded":        {{"70s", inputSeries{"jorvik_degraded": constantOne}}},
	"JorvikLinkDegraded":          {{"70s", inputSeries{"jorvik_relayed_link": constantOne}}},
	"JorvikMajorityInOneZone":     {{"6m", inputSeries{"jorvik_meta_single_zone_shards": interrupted}}},
	"JorvikForcedRecovery":        listEventCases(`jorvik_rare_path_total{path="recovery_membership_forced"}`),
	"JorvikFrequentElections":     {{"8m", inputSeries{"jorvik_replica_elections_won_total": increasing}}},
	"JorvikUnknownOutcomes":       {{"130s", inputSeries{`jorvik_gateway_orders_total{outcome="unknown"}`: increasing}}},
	"JorvikOrdersRefused": {{"70s", inputSeries{
		`jorvik_gateway_orders_total{outcome="refused"}`: increasing, `jorvik_gateway_orders_total{outcome="committed"}`: "0+50x1000",
	}}},
	"JorvikOrdersSlow": {{"130s", newSlowHistogram("jorvik_gateway_order_duration_seconds")}},
	"JorvikGarbageCollectionStalled": {
		{"66m", inputSeries{"jorvik_meta_safe_point_timestamp_seconds": constantOne}},
		{"66m", inputSeries{"jorvik_meta_safe_point_timestamp_seconds": "0+0x1000", "process_start_time_seconds": constantOne}},
	},
	"JorvikLogWritesFailing": {{"10s", inputSeries{"jorvik_raftlog_write_errors_total": increasing}}},
	"JorvikLogDamaged":       {{"10s", inputSeries{"jorvik_raftlog_damaged_ranges_total": constantOne}}},
	"JorvikLogSyncSlow":      {{"6m", newSlowHistogram("jorvik_raftlog_sync_duration_seconds")}},
	"JorvikStoreFailure": slices.Concat(listEventCases(`jorvik_rare_path_total{path="replica_store_failure"}`),
		listEventCases(`jorvik_rare_path_total{path="replica_lost"}`), listEventCases("jorvik_storage_merge_failures_total")),
	"JorvikDamageNotRepaired":        {{"6m", inputSeries{"jorvik_scrub_damaged_replicas": constantOne}}},
	"JorvikBackupLagging":            {{"3m", inputSeries{"jorvik_backup_lag_seconds": interrupted}}},
	"JorvikScrubOverdue":             {{"6m", inputSeries{"jorvik_scrub_age_ratio": "1.1+0x1000"}}},
	"JorvikWriteStalls":              {{"6m", inputSeries{"jorvik_storage_write_stalls_total": increasing}}},
	"JorvikGarbageCollectionFailing": {{"9m", inputSeries{"jorvik_meta_failed_garbage_collections_total": "0+0.08x1000"}}},
	"JorvikMemoryOverBudget":         {{"6m", inputSeries{"process_resident_memory_bytes": "2+0x1000", "jorvik_memory_budget_bytes": constantOne}}},
	"JorvikPeerQueueFull":            {{"190s", inputSeries{`jorvik_transport_dropped_messages_total{reason="queue_full"}`: increasing}}},
	"JorvikPeersRefused":             {{"6m", inputSeries{"jorvik_transport_refusals_total": increasing}}},
	"JorvikCertificateExpiring":      {{"10s", inputSeries{"jorvik_certificate_expiry_timestamp_seconds": "86400+0x1000"}}},
	"JorvikTokenFileInvalid":         {{"10s", inputSeries{"jorvik_token_reload_errors_total": increasing}}},
}

// formatRuleTest returns one of promtool's tests, in which expression must have the value 1.
func formatRuleTest(fault alertCase, expression string) string {
	var inputs []string
	for series, values := range fault.series {
		name, labels, _ := strings.Cut(strings.TrimSuffix(series, "}"), "{")
		inputs = append(inputs, fmt.Sprintf(`{series: '%s{job="jorvik",instance="db1",%s}', values: '%s'}`, name, labels, values))
	}
	return fmt.Sprintf("- {interval: 5s, input_series: [%s], promql_expr_test: [{expr: '%s', eval_time: %s, exp_samples: [{labels: '{}', value: 1}]}]}\n",
		strings.Join(inputs, ", "), expression, fault.evaluationTime)
}

func readRules(t *testing.T) string {
	rules, err := os.ReadFile("alerts.yml")
	require.NoError(t, err)
	return string(rules)
}

func TestEachAlertFiresWithinASale(t *testing.T) {
	var alerts []string
	for _, match := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(readRules(t), -1) {
		alerts = append(alerts, match[1])
	}
	require.ElementsMatch(t, alerts, slices.Collect(maps.Keys(casesByAlert)))

	rulesPath, err := filepath.Abs("alerts.yml")
	require.NoError(t, err)
	tests := fmt.Sprintf("rule_files: [%q]\nevaluation_interval: 5s\ntests:\n", rulesPath)
	for alert, cases := range casesByAlert {
		for _, fault := range cases {
			tests += formatRuleTest(fault, fmt.Sprintf(`count(ALERTS{alertname=%q,alertstate="firing"})`, alert))
		}
	}
	tests += formatRuleTest(alertCase{"11m", inputSeries{
		"up": constantOne, `jorvik_ready{role="gateway"}`: constantOne, "jorvik_meta_is_leader": constantOne, "process_start_time_seconds": constantOne,
		"jorvik_meta_safe_point_timestamp_seconds": "0+0x1000", `jorvik_rare_path_total{path="replica_lost"}`: constantOne,
	}}, "absent(ALERTS)")
	rollingRestart := strings.Repeat("1 1 1 0 0 0 ", 15)
	tests += formatRuleTest(alertCase{"6m", inputSeries{
		"jorvik_meta_is_leader": constantOne, `jorvik_ready{role="gateway"}`: constantOne,
		"jorvik_meta_under_replicated_shards": rollingRestart, `jorvik_conditions{code="NODE_DOWN"}`: rollingRestart,
	}}, `absent(count(ALERTS{alertstate="firing"}))`)
	testPath := filepath.Join(t.TempDir(), "tests.yml")
	require.NoError(t, os.WriteFile(testPath, []byte(tests), 0o600))
	output, err := exec.CommandContext(t.Context(), prerequisite.FindProgram(t, "promtool"), "test", "rules", testPath).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// Prometheus otherwise evaluates a group once a minute.
func TestRuleGroupsHaveTheirOwnInterval(t *testing.T) {
	rules := readRules(t)
	require.Equal(t, strings.Count(rules, "- name: "), strings.Count(rules, "interval: 5s"))
}
