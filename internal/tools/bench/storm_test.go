package bench

import (
	"encoding/json"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

func addStorms(t *testing.T, config Config, storms ...string) Config {
	for _, fields := range storms {
		storm, err := ParseStorm(fields, config.Spec)
		require.NoError(t, err)
		config.Storms = append(config.Storms, storm)
	}
	return config
}

func TestStormsAreReportedSeparately(t *testing.T) {
	config := newTestConfig(t, "", nil)
	disableFailover(&config)
	report := runWorkload(t, addStorms(t, config,
		"rate: 400, distinct_orders: 3, copies: 4, cancel_rate: 20",
		"rate: 400, accounts: 5, stock: 6, per_shopper_limit: 1",
		"rate: 400, coupons: 1, balance: 0, start_seconds: 0.25, seconds: 0.1",
		"rate: 400, coupons: 2, unfunded_fraction: 0.5",
		"rate: 40, items: 30, min_lines: 30"))
	encoded, err := json.Marshal(report)
	require.NoError(t, err)
	var decoded Report
	require.NoError(t, json.Unmarshal(encoded, &decoded))
	report, err = Merge([]*Report{&decoded})
	require.NoError(t, err)

	assert.Empty(t, report.Violations)
	assert.Equal(t, Counts{Scheduled: 1000, Committed: 1000}, report.Summary.Counts)
	require.Len(t, report.Storms, 5)
	assert.Equal(t, Counts{Scheduled: 200, Committed: 200}, report.Storms[0].Summary.Counts)
	assert.InDelta(t, 3, report.Storms[0].Summary.CommittedPerSecond*report.Storms[0].ElapsedSeconds, 0.01)
	assert.Equal(t, Counts{Scheduled: 200, Committed: 5, LimitExceeded: 195}, report.Storms[1].Summary.Counts)
	assert.Equal(t, []int64{1}, report.Storms[1].Stock.Final)
	assert.Equal(t, Counts{Scheduled: 40, OtherRejected: 40}, report.Storms[2].Summary.Counts)
	assert.EqualValues(t, 2, report.Storms[3].Summary.Counts.Committed)
	assert.EqualValues(t, -20, report.Storms[4].Stock.Change[29])

	var text strings.Builder
	require.NoError(t, report.WriteText(&text))
	assert.Regexp(t, `\nstorm 3 workload +storm, [0-9.]+ s from second 0\.2\n`, text.String())
	assert.Equal(t, 1, strings.Count(text.String(), "\nlatency"))
}

func TestStormDetectsWrongAnswers(t *testing.T) {
	var uniqueTS atomic.Uint64
	editRejections := func(outcome *jorvikv1.Outcome) func(*jorvikv1.PlaceOrderResult) {
		return func(result *jorvikv1.PlaceOrderResult) {
			if result.Outcome.CommitTs == 0 {
				result.Outcome = outcome
			}
		}
	}
	committed := &jorvikv1.Outcome{Status: jorvikv1.OutcomeStatus_OUTCOME_STATUS_COMMITTED, CommitTs: 1 << 62}
	unfunded := &jorvikv1.Outcome{Status: jorvikv1.OutcomeStatus_OUTCOME_STATUS_REJECTED, RejectReason: jorvikv1.RejectReason_REJECT_REASON_INSUFFICIENT_FUNDS}
	for _, test := range []struct {
		fields, expected string
		edit             func(*jorvikv1.PlaceOrderResult)
	}{
		{"distinct_orders: 1", "two outcomes", func(result *jorvikv1.PlaceOrderResult) { result.Outcome.CommitTs = uniqueTS.Add(1) }},
		{"balance: 0", "has balance 0, expected -", editRejections(committed)},
		{"coupons: 1", "has 5 commits", editRejections(committed)},
		{"stock: 0, balance: 10000", "its balance was at least 10000", editRejections(unfunded)},
		{"stock: 0", "unexpected outcome", editRejections(unfunded)},
	} {
		t.Run(test.fields, func(t *testing.T) {
			t.Parallel()
			config := newTestConfig(t, "order_read_rate: 0\nstock_read_rate: 0", func(response proto.Message) error {
				editResults(test.edit)(response)
				return nil
			})
			report := runWorkload(t, addStorms(t, config, "rate: 10, "+test.fields))
			assert.Contains(t, strings.Join(report.Violations, "\n"), test.expected)
		})
	}
}

func TestParseStormNamesInvalidField(t *testing.T) {
	for fields, expected := range map[string]string{
		"copies: 2":                  "expected either phases, or rate",
		"rate: 1, copeis: 2":         "copeis",
		"rate: 1, start_seconds: 30": "start_seconds is 30",
		"rate: 1, min_lines: 2":      "min_lines is 2",
		"rate: 1, seconds: 0":        "seconds is 0",
	} {
		_, err := ParseStorm(fields, newDefaultSpec())
		assert.ErrorContains(t, err, expected)
	}
}
