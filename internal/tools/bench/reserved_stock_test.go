package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

func TestReservedNeedsASaleOrAFailureNearItsTime(t *testing.T) {
	const second = 1000
	for name, test := range map[string]struct {
		edit    func(*Report, *itemHistory)
		isWrong bool
	}{
		"a returned unit stays free": {func(*Report, *itemHistory) {}, true},
		"it is sold soon after":      {func(_ *Report, h *itemHistory) { h.Sales.addUnits(62*second, 1) }, false},
		"it is sold much later":      {func(_ *Report, h *itemHistory) { h.Sales.addUnits(70*second, 1) }, true},
		"a recent order has failed":  {func(_ *Report, h *itemHistory) { h.Failures.addUnits(58*second, 1) }, false},
		"an old order has failed":    {func(_ *Report, h *itemHistory) { h.Failures.addUnits(50*second, 1) }, true},
		"it has just returned":       {func(_ *Report, h *itemHistory) { h.Returns[0].atMs = 59 * second }, false},
		"a worker gave no history":   {func(_ *Report, h *itemHistory) { h.ExaminedUnits-- }, false},
		"an order took 40 s":         {func(r *Report, _ *itemHistory) { r.Stock.MaxLatencyMs = 40 * second }, false},
	} {
		history := &itemHistory{
			Sales: stockEvents{{units: 10}}, Returns: stockEvents{{atMs: 20 * second, units: 1}},
			Reserved: stockEvents{{60 * second, 10, 1}}, ExaminedUnits: 1000,
		}
		report := &Report{Stock: StockReport{Initial: 10, Ordered: []int64{1000}}}
		report.Run.Spec.MaxQuantity = 1
		test.edit(report, history)
		report.checkReserved(0, history, 0)
		assert.Equal(t, test.isWrong, len(report.Violations) > 0, name)
	}
}

// The first orders take the 20 coupons and the 20 units, and the restocks then stay. The edit replaces the later rejections.
func TestFalseReservedAfterARestockIsDetected(t *testing.T) {
	t.Parallel()
	config := newTestConfig(t, "", func(response proto.Message) error {
		editResults(func(result *jorvikv1.PlaceOrderResult) {
			if result.Outcome.RejectReason == jorvikv1.RejectReason_REJECT_REASON_COUPON_REDEEMED {
				result.Outcome.RejectReason, result.Outcome.ItemId = jorvikv1.RejectReason_REJECT_REASON_STOCK_RESERVED, "test-item-0"
			}
		})(response)
		return nil
	})
	var err error
	config.Spec, err = config.Spec.Adjust(100, 15*time.Second, "items: 1, accounts: 100, stock: 20, stock_read_rate: 0, order_read_rate: 0, restock_rate: 10")
	require.NoError(t, err)
	config.Spec.Coupons = 20
	report := runMerged(t, config, 1)
	require.Len(t, report.Violations, 1)
	assert.Contains(t, report.Violations[0], "was answered STOCK_RESERVED, but at least")
}
