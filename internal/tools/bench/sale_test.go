package bench

import (
	"encoding/json"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

const smallSale = `
stock_per_order: 1
capture_fraction: 0.6
cancel_fraction: 0.2
payment_delay_ms: [100, 200]
hold_timeout_ms: 3000
cached_read_rate: 400
max_staleness_ms: 50
stock_read_rate: 2000
batch_stock_reads: true
list_rate: 100
feed_consumers: 1
`

func loadSale(t *testing.T, name string) Spec {
	spec, err := LoadSpec("../../../bench/workloads/" + name + ".yaml")
	require.NoError(t, err)
	return spec
}

// runWorkers returns the reports of workerCount workers, as they are read from their JSON.
func runWorkers(t *testing.T, config Config, workerCount int64) []*Report {
	config.WorkerCount, config.StartAt = workerCount, time.Now().Add(2*time.Second)
	reports := make([]*Report, workerCount)
	var group sync.WaitGroup
	for index := range reports {
		worker := config
		worker.WorkerIndex = int64(index)
		group.Go(func() {
			if report, err := Run(t.Context(), worker, nil); assert.NoError(t, err) {
				encoded, err := json.Marshal(report)
				assert.NoError(t, err)
				assert.NoError(t, json.Unmarshal(encoded, &reports[index]))
			}
		})
	}
	group.Wait()
	require.False(t, t.Failed())
	return reports
}

func runMerged(t *testing.T, config Config, workerCount int64) *Report {
	merged, err := Merge(runWorkers(t, config, workerCount))
	require.NoError(t, err)
	return merged
}

func findLimit(t *testing.T, report *Report, name string) Limit {
	index := slices.IndexFunc(report.Summary.Limits, func(limit Limit) bool { return limit.Name == name })
	require.GreaterOrEqual(t, index, 0, "limits %v lack %s", report.Summary.Limits, name)
	return report.Summary.Limits[index]
}

func TestSalesKeepTheirSharesWhenScaled(t *testing.T) {
	for name, expected := range map[string]float64{"whole-sale": 0.6, "ticket-sale": 0.15} {
		for _, size := range []struct {
			rate        float64
			duration    time.Duration
			workerCount int64
		}{{2500, 10 * time.Minute, 1}, {25_000, 2 * time.Minute, 16}} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				spec := loadSale(t, name).Scale(size.rate, size.duration)
				store := runIdealStore(RunIdentity{Spec: spec, WorkerCount: size.workerCount})
				assert.InDelta(t, expected, float64(store.committedCount)/size.rate/size.duration.Seconds(), 0.02)
				assert.EqualValues(t, []float64{size.rate / 5, 4 * size.rate, size.rate / 50},
					[]float64{float64(spec.StockReadRate), float64(spec.CachedReadRate), float64(spec.ListRate)})
			})
		}
	}
}

func TestAdjustDoesNotScaleAnOverriddenCallRate(t *testing.T) {
	spec, err := loadSale(t, "whole-sale").Adjust(25_000, time.Minute, "cached_read_rate: 7, phases: [{seconds: 1, rate: 250000}]")
	require.NoError(t, err)
	assert.Equal(t, []int64{7, 500}, []int64{spec.CachedReadRate, spec.ListRate})
	assert.Equal(t, []Phase{{Seconds: 60, Rate: 25_000}}, spec.Phases)
}

func TestIdealStoreSellsReturnedUnitsAgain(t *testing.T) {
	for fields, expected := range map[string]int64{
		"stock: 10":                        10,
		"stock: 10, hold_timeout_ms: 3000": 40,
		"stock: 10, hold_timeout_ms: 3000, capture_fraction: 1":         10,
		"stock: 10, cancel_fraction: 1, payment_delay_ms: [5000, 5000]": 20,
		"stock: 10, restock_rate: 1, restock_units: 2":                  30,
		"stock: 10, accounts: 2, per_shopper_limit: 3":                  6,
		"stock: 10, coupons: 4":                                         4,
		"stock: 10, balance: 99":                                        0,
	} {
		spec, err := newDefaultSpec().Adjust(100, 10*time.Second, "items: 1", fields)
		require.NoError(t, err)
		assert.Equal(t, []int64{expected}, runIdealStore(RunIdentity{Spec: spec, WorkerCount: 1}).sold, fields)
	}
}

func TestSaleMakesEveryCall(t *testing.T) {
	for _, test := range []struct {
		name        Interface
		workerCount int64
	}{{InterfaceStream, 1}, {InterfaceStream, 3}, {InterfaceClient, 1}, {InterfaceUnary, 1}} {
		t.Run(string(test.name), func(t *testing.T) {
			t.Parallel()
			var changeCount atomic.Int64
			config := newTestConfig(t, smallSale, func(response proto.Message) error {
				if changes, ok := response.(*jorvikv1.WatchOrdersResponse); ok {
					changeCount.Add(int64(len(changes.Orders)))
				}
				return nil
			})
			config.Interface = test.name
			report := runMerged(t, config, test.workerCount)
			assert.Empty(t, report.Violations)
			calls, committedCount := report.Summary.Operations, report.Summary.Counts.Committed
			assert.InEpsilon(t, 0.6*float64(committedCount), calls["capture"].Count, 0.2)
			assert.Equal(t, committedCount, calls["capture"].Answered+calls["cancel"].Answered+calls["expiry"].Count)
			assert.Equal(t, []int64{200, 1000, 50}, []int64{calls["cached_read"].Answered, calls["stock_read"].Answered, calls["list"].Answered})
			assert.Equal(t, changeCount.Load(), calls["feed"].Count, "each change is sent once")
			assert.Positive(t, report.Sales.Ideal.Share)
			assert.NotNil(t, report.Sales.UnsoldUnits)
			var text strings.Builder
			require.NoError(t, report.WriteText(&text))
			assert.Regexp(t, `\nlimit +PASS refused is 0, at most 0\n(limit .*\n)+sale +(PASS|FAIL)\n`, text.String())
		})
	}
}

func TestPaymentsFollowTheirDelay(t *testing.T) {
	t.Parallel()
	report := runWorkload(t, newTestConfig(t, "capture_fraction: 1\npayment_delay_ms: [1000, 1100]", nil))
	assert.Nil(t, report.Seconds[0].Operations["capture"])
	assert.EqualValues(t, 1000, report.Summary.Operations["capture"].Answered)
}

func TestEveryListOfFieldsIsAppliedInTurn(t *testing.T) {
	spec, err := newDefaultSpec().Adjust(0, 0, "min_lines: 20, items: 50", "max_lines: 30, items: 100")
	require.NoError(t, err)
	assert.Equal(t, []int{20, 30, 100}, []int{spec.MinLines, spec.MaxLines, spec.Items})
}

func TestCallsWithoutAnAnswerAreMissesAndNotWrongAnswers(t *testing.T) {
	for _, test := range []struct {
		name, spec string
		failure    error
	}{
		{"too late", "capture_fraction: 1\npayment_delay_ms: [300, 300]\nhold_timeout_ms: 100", nil},
		{"no order", "capture_rate: 100\nstock: 0", nil},
		{"refused", "capture_fraction: 1", status.Error(codes.ResourceExhausted, "overloaded")},
		{"timed out", "capture_fraction: 1", status.Error(codes.DeadlineExceeded, "too slow")},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			var isMeasured atomic.Bool
			config := newTestConfig(t, test.spec, func(response proto.Message) error {
				if _, ok := response.(*jorvikv1.BatchCaptureOrdersResponse); ok && !isMeasured.Load() {
					return test.failure
				}
				return nil
			})
			config.Connection.Timeout = 2 * time.Second
			config.Logf = func(format string, _ ...any) { isMeasured.CompareAndSwap(false, format == "measurement finished") }
			report := runWorkload(t, config)
			assert.Empty(t, report.Violations)
			assert.Positive(t, report.Summary.Operations["capture"].Count)
			assert.Zero(t, report.Summary.Operations["capture"].Answered)
			assert.False(t, findLimit(t, report, "capture_p99_ms").Passed)
			assert.Equal(t, test.name != "refused", findLimit(t, report, "refused").Passed)
		})
	}
}

func TestFalseSoldOutAfterUnitsHaveReturnedIsDetected(t *testing.T) {
	// The first orders take the 20 coupons and the 20 units, which then return and stay in stock. The edit turns
	// the later rejections for a coupon into "sold out", so the final state agrees with the answers.
	const fields = "items: 1, accounts: 100, stock: 20, stock_read_rate: 0, order_read_rate: 0, feed_consumers: 1, "
	for _, returns := range []string{"cancel_fraction: 1", "hold_timeout_ms: 100", "restock_rate: 10"} {
		for _, workerCount := range []int64{1, 2} {
			t.Run(returns, func(t *testing.T) {
				t.Parallel()
				config := newTestConfig(t, "", func(response proto.Message) error {
					editResults(func(result *jorvikv1.PlaceOrderResult) {
						if result.Outcome.RejectReason == jorvikv1.RejectReason_REJECT_REASON_COUPON_REDEEMED {
							result.Outcome.RejectReason, result.Outcome.ItemId = jorvikv1.RejectReason_REJECT_REASON_SOLD_OUT, "test-item-0"
						}
					})(response)
					return nil
				})
				var err error
				config.Spec, err = config.Spec.Adjust(100, 4*time.Second, fields+returns)
				require.NoError(t, err)
				config.Spec.Coupons = 20 / workerCount
				report := runMerged(t, config, workerCount)
				require.Len(t, report.Violations, 1)
				assert.Contains(t, report.Violations[0], "was answered sold out, but the stock was at least")
			})
		}
	}
}

func TestSaleDetectsWrongAnswers(t *testing.T) {
	for _, test := range []struct {
		name, expected string
		edit           func(proto.Message)
	}{
		{"cached read that never changes", "cached_read: test-item-0 has stock 100", func(response proto.Message) {
			if item, ok := response.(*jorvikv1.Item); ok && item.ItemId == "test-item-0" {
				item.Stock = item.TotalSupplied
			}
		}},
		{"batch of cached reads that never changes", "cached_read: test-item-0 has stock 100", func(response proto.Message) {
			if batch, ok := response.(*jorvikv1.BatchGetItemsResponse); ok && batch.Items[0].ItemId == "test-item-0" {
				batch.Items[0].Stock = batch.Items[0].TotalSupplied
			}
		}},
		{"list without orders", "its shopper's only page", func(response proto.Message) {
			if page, ok := response.(*jorvikv1.ListOrdersResponse); ok {
				page.Orders = nil
			}
		}},
		{"early expiry", "FailedPrecondition", func(response proto.Message) {
			if batch, ok := response.(*jorvikv1.BatchCaptureOrdersResponse); ok {
				batch.Results[0].ErrorCode = int32(codes.FailedPrecondition)
			}
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			config := newTestConfig(t, smallSale, func(response proto.Message) error {
				test.edit(response)
				return nil
			})
			config.Spec = config.Spec.Scale(125, 8*time.Second)
			config.Spec.HoldTimeoutMs, config.Spec.Accounts, config.Spec.StockReadRate = 3_600_000, 1000, 100
			config.Spec.BatchStockReads = strings.HasPrefix(test.name, "batch")
			report := runWorkload(t, config)
			assert.Contains(t, strings.Join(report.Violations, "\n"), test.expected, "failed calls: %v", report.ErrorExamples)
			assert.False(t, report.Summary.SalePassed)
		})
	}
}

// disableFailover leaves one address. With a second, a stall of 1 s would cancel the stream, and send its orders again.
func disableFailover(config *Config) { config.Connection.Addresses = config.Connection.Addresses[:1] }

func TestStockReservedIsCountedApart(t *testing.T) {
	t.Parallel()
	config := newTestConfig(t, "stock: 10", func(response proto.Message) error {
		editResults(func(result *jorvikv1.PlaceOrderResult) {
			if result.Outcome.CommitTs == 0 {
				result.Outcome.RejectReason = jorvikv1.RejectReason_REJECT_REASON_STOCK_RESERVED
			}
		})(response)
		return nil
	})
	disableFailover(&config)
	report := runWorkload(t, config)
	assert.Empty(t, report.Violations)
	assert.Equal(t, Counts{Scheduled: 1000, Committed: 100, StockReserved: 900}, report.Summary.Counts)
	expectedIdeal := &IdealSales{Committed: 100, SoldOutItems: 10, IdealUnits: 100, ActualUnits: 100, Share: 1}
	assert.Equal(t, expectedIdeal, report.Sales.Ideal)
}

func TestStockRejectionNeedsSendsThatCanTakeTheStock(t *testing.T) {
	const reserved, soldOut = jorvikv1.RejectReason_REJECT_REASON_STOCK_RESERVED, jorvikv1.RejectReason_REJECT_REASON_SOLD_OUT
	// One item gets 1,000 orders. The last of each worker is rejected for its coupon, which the edit replaces.
	for name, test := range map[string]struct {
		reason            jorvikv1.RejectReason
		duplicateFraction float64
	}{
		"reserved without a second send": {reserved, 0},
		"reserved beside duplicates":     {reserved, 0.5},
		"sold out beside duplicates":     {soldOut, 0.5},
	} {
		for _, workerCount := range []int64{1, 2} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				config := newTestConfig(t, "", func(response proto.Message) error {
					editResults(func(result *jorvikv1.PlaceOrderResult) {
						if result.Outcome.CommitTs == 0 {
							result.Outcome.RejectReason, result.Outcome.ItemId = test.reason, "test-item-0"
						}
					})(response)
					return nil
				})
				config.Spec.Items, config.Spec.Stock, config.Spec.Coupons, config.SenderCount = 1, new(int64(1000)), 1000/workerCount-1, 1
				config.Spec.DuplicateFraction = test.duplicateFraction
				disableFailover(&config)
				report := runMerged(t, config, workerCount)
				assert.Contains(t, strings.Join(report.Violations, "\n"), "but only 1000 of its 1000 units were ordered")
			})
		}
	}
}

func TestMergeDetectsAChangeThatTheSharedFeedLacks(t *testing.T) {
	t.Parallel()
	config := newTestConfig(t, "feed_consumers: 1", func(response proto.Message) error {
		if changes, ok := response.(*jorvikv1.WatchOrdersResponse); ok && len(changes.Orders) > 0 {
			changes.Orders = changes.Orders[1:]
		}
		return nil
	})
	assert.Contains(t, strings.Join(runMerged(t, config, 2).Violations, "\n"), "the feed has")
}

func TestOnlyTheAbandonedShareOfUnknownOrdersIsLeftOut(t *testing.T) {
	for unknownCount, expected := range map[int64]bool{0: false, 150: true, 250: false} {
		report := &Report{ElapsedSeconds: 1, Run: RunIdentity{Spec: Spec{Phases: []Phase{{Seconds: 1, Rate: 1}}, AbandonedFraction: 0.01}}}
		second := report.Seconds.getSecond(0)
		second.Counts = Counts{Scheduled: 10_000, RetriedUnknown: unknownCount}
		for index := range second.Counts.Scheduled {
			if index < unknownCount {
				second.RetriedLatency.record(100 * time.Millisecond)
			} else {
				second.Latency.record(time.Millisecond)
			}
		}
		report.summarize()
		assert.Equal(t, expected, report.Summary.SalePassed, "%d unknown orders", unknownCount)
	}
}
