package bench

import (
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/testkit/referencestore"
)

// newTestConfig returns a run of 1,000 orders against a reference store whose responses edit changes.
func newTestConfig(t *testing.T, specText string, edit func(proto.Message) error) Config {
	spec, err := parseSpec([]byte("accounts: 50\nitems: 10\n" + specText))
	require.NoError(t, err)
	if edit == nil {
		edit = func(proto.Message) error { return nil }
	}
	address, _ := referencestore.New().Serve(t, referencestore.EditResponses(edit)...)
	config := Config{Spec: spec.Scale(2000, 500*time.Millisecond), Interface: InterfaceStream, Prefix: "test", WorkerCount: 1, Logf: t.Logf}
	config.Connection.Addresses = []string{address, address}
	return config
}

func runWorkload(t *testing.T, config Config) *Report {
	report, err := Run(t.Context(), config, nil)
	require.NoError(t, err)
	return report
}

const everyFeature = `
stock_per_order: 1
max_lines: 3
max_quantity: 2
per_shopper_limit: 3
shared_coupon_fraction: 0.3
duplicate_fraction: 0.3
restock_rate: 50
restock_units: 2
capture_rate: 100
cancel_rate: 100
order_ids: long_prefix
`

// startTranscoder serves the first gateway of config over HTTP/JSON.
func startTranscoder(t *testing.T, config client.Config) (address string) {
	mux := runtime.NewServeMux(runtime.WithWriteContentLength())
	require.NoError(t, jorvikv1.RegisterOrderServiceHandlerFromEndpoint(t.Context(), mux, config.Addresses[0], config.GetDialOptions()))
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestRunEndsWhenNoGatewayIsLeft(t *testing.T) {
	t.Parallel()
	address, stop := referencestore.New().Serve(t)
	config := newTestConfig(t, "", nil)
	config.Interface, config.Connection.Addresses = InterfaceUnary, []string{address}
	_, err := Run(t.Context(), config, func(string) { stop() })
	require.ErrorContains(t, err, "no gateway of")
}

func TestBenchStopsWaitingAtItsTimeout(t *testing.T) {
	t.Parallel()
	address, stop := referencestore.New().Serve(t)
	config := newTestConfig(t, "", nil)
	config.Interface, config.Connection.Addresses, config.Connection.Timeout = InterfaceUnary, []string{address}, 4*time.Second
	_, err := Run(t.Context(), config, func(string) { stop() })
	require.ErrorContains(t, err, "has been reachable for 4s")
}

func TestRunAcceptsCorrectStore(t *testing.T) {
	for _, name := range []Interface{InterfaceStream, InterfaceUnary, InterfaceStub, InterfaceHTTP, InterfaceBatch, InterfaceClient} {
		t.Run(string(name), func(t *testing.T) {
			config := newTestConfig(t, everyFeature, nil)
			config.Interface, config.HTTPAddresses = name, []string{startTranscoder(t, config.Connection)}
			report := runWorkload(t, config)
			assert.Empty(t, report.Violations)
			counts := report.Summary.Counts
			assert.EqualValues(t, 1000, counts.Committed+counts.SoldOut+counts.CouponRedeemed+counts.LimitExceeded)
			assert.Positive(t, min(counts.Committed, counts.SoldOut, counts.CouponRedeemed, counts.LimitExceeded))
		})
	}
}

func TestRunReconcilesExpiriesAndTheFeed(t *testing.T) {
	for _, fields := range []string{"hold_timeout_ms: 50\nfeed_consumers: 2", "expire_at_second: 0.6"} {
		report := runWorkload(t, newTestConfig(t, everyFeature+fields, nil))
		assert.Empty(t, report.Violations)
		assert.Positive(t, report.Summary.Operations["expiry"].Count)
		assert.Equal(t, report.Run.Spec.FeedConsumers > 0, report.Summary.Operations["feed"].Count >= report.Summary.Counts.Committed)
	}
}

func TestLostRepliesAreRetriedAndCountAsMisses(t *testing.T) {
	var responseCount atomic.Int64
	report := runWorkload(t, newTestConfig(t, "", func(response proto.Message) error {
		if _, ok := response.(*jorvikv1.PlaceOrdersResponse); ok && responseCount.Add(1)%10 == 1 {
			return status.Error(codes.Unavailable, "reply dropped")
		}
		return nil
	}))
	assert.Empty(t, report.Violations)
	summary := report.Summary
	assert.EqualValues(t, 1000, summary.Counts.Committed)
	assert.Positive(t, summary.Counts.RetriedUnknown)
	assert.Equal(t, 1000-summary.Counts.RetriedUnknown, summary.Orders.Answered)
	assert.Equal(t, summary.Counts.RetriedUnknown, summary.Retried.Answered)
}

func editResults(edit func(*jorvikv1.PlaceOrderResult)) func(proto.Message) {
	return func(response proto.Message) {
		if batch, ok := response.(*jorvikv1.PlaceOrdersResponse); ok {
			for _, result := range batch.Results {
				edit(result)
			}
		}
	}
}

func editReads(edit func(*jorvikv1.ReadSnapshotResponse)) func(proto.Message) {
	return func(response proto.Message) {
		if read, ok := response.(*jorvikv1.ReadSnapshotResponse); ok {
			edit(read)
		}
	}
}

func rejectTenthResult(reason jorvikv1.RejectReason) func(proto.Message) {
	return editResults(func(result *jorvikv1.PlaceOrderResult) {
		if result.Sequence == 10 {
			result.Outcome = &jorvikv1.Outcome{Status: jorvikv1.OutcomeStatus_OUTCOME_STATUS_REJECTED, RejectReason: reason}
		}
	})
}

func TestRunDetectsWrongAnswers(t *testing.T) {
	// Each falsified order adds up to four violations, and the expected one must be among the first maxReportedViolations.
	commitRejected := editResults(func(result *jorvikv1.PlaceOrderResult) {
		if result.Outcome.CommitTs == 0 && result.Sequence%50 == 0 {
			result.Outcome = &jorvikv1.Outcome{Status: jorvikv1.OutcomeStatus_OUTCOME_STATUS_COMMITTED, CommitTs: 1}
		}
	})
	// Reads of a falsified order would add violations, and could displace the expected one from the report.
	const noReads = "\norder_read_rate: 0\nstock_read_rate: 0"
	var uniqueTS atomic.Uint64
	tests := []struct {
		name, spec, expected string
		edit                 func(proto.Message)
	}{
		{"false sold out", "", "unexpected outcome", rejectTenthResult(jorvikv1.RejectReason_REJECT_REASON_SOLD_OUT)},
		{"false limit", "per_shopper_limit: 1000", "does not exceed", rejectTenthResult(jorvikv1.RejectReason_REJECT_REASON_LIMIT_EXCEEDED)},
		{"false coupon", "shared_coupon_fraction: 0.001", "no other order has", rejectTenthResult(jorvikv1.RejectReason_REJECT_REASON_COUPON_REDEEMED)},
		{"oversold", "stock_per_order: 0.5" + noReads, "has stock 0, expected -", commitRejected},
		{"coupon redeemed twice", "shared_coupon_fraction: 0.5" + noReads, "commits and", commitRejected},
		{"limit exceeded", "per_shopper_limit: 2" + noReads, "above the limit", commitRejected},
		{"refused order committed", "", "has balance", editResults(func(result *jorvikv1.PlaceOrderResult) {
			if result.Sequence == 10 {
				result.Outcome, result.ErrorCode = nil, int32(codes.ResourceExhausted)
			}
		})},
		{"two outcomes", "duplicate_fraction: 0.05" + noReads, "two outcomes", editResults(func(result *jorvikv1.PlaceOrderResult) {
			result.Outcome.CommitTs = uniqueTS.Add(1)
		})},
		{"feed with a repeated placement", "feed_consumers: 1", "the feed has", func(response proto.Message) {
			if changes, ok := response.(*jorvikv1.WatchOrdersResponse); ok {
				changes.Orders = append(changes.Orders, changes.Orders...)
			}
		}},
		{"wrong order ID", "", "has order_id other", editResults(func(result *jorvikv1.PlaceOrderResult) { result.OrderId = "other" })},
		{"missing hold", "", "a read returned", editReads(func(read *jorvikv1.ReadSnapshotResponse) { read.Holds = nil })},
		{"stock too high", "", "at snapshot_ts", editReads(func(read *jorvikv1.ReadSnapshotResponse) {
			if len(read.Items) == 1 {
				read.Items[0].Stock = read.Items[0].TotalSupplied + 1
			}
		})},
		{"sold out with a unit left", "stock_per_order: 0.5", "was answered sold out", editReads(func(read *jorvikv1.ReadSnapshotResponse) {
			if len(read.Items) > 1 {
				read.Items[0].Stock++
			}
		})},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			report := runWorkload(t, newTestConfig(t, test.spec, func(response proto.Message) error {
				test.edit(response)
				return nil
			}))
			assert.Contains(t, strings.Join(report.Violations, "\n"), test.expected)
		})
	}
}

func TestOneLoadServesSeveralRuns(t *testing.T) {
	config := newTestConfig(t, "", nil)
	load := config
	load.Spec = config.Spec.Scale(0, time.Second)
	require.NoError(t, Load(t.Context(), load))
	config.SkipAccounts, config.SkipCoupons = true, true
	for range 2 {
		report := runWorkload(t, config)
		assert.Empty(t, report.Violations)
		_, err := Run(t.Context(), config, nil)
		require.ErrorContains(t, err, "already placed")
		config.FirstOrder = report.NextFirstOrder
	}
	_, err := Run(t.Context(), config, nil)
	assert.ErrorContains(t, err, "fewer are loaded")
}

func TestMergeReconcilesWorkers(t *testing.T) {
	reports := runWorkers(t, newTestConfig(t, "stock_per_order: 0.5", nil), 3)
	merged, err := Merge(reports)
	require.NoError(t, err)
	assert.Empty(t, merged.Violations)
	assert.True(t, merged.IsComplete())
	assert.EqualValues(t, 1000, merged.Summary.Orders.Answered)

	reports[1].Stock.Change[3]--
	merged, err = Merge(reports)
	require.NoError(t, err)
	assert.EqualValues(t, 1, merged.ViolationCount)

	_, err = Merge([]*Report{reports[0], reports[0]})
	assert.ErrorContains(t, err, "repeats a worker")
}
