package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// soldCount makes an item selling.
const soldCount = 40

func newLampOrder(orderID string, shopperIndex int) *jorvikv1.PlaceOrderRequest {
	lines := []*jorvikv1.OrderLine{{ItemId: "lamp", Quantity: 1}}
	return &jorvikv1.PlaceOrderRequest{OrderId: orderID, ShopperId: formatID("shopper", shopperIndex), Amount: 1, Lines: lines}
}

// runLastUnitsTrace runs trace on two gateways, once the orders "sold" have left stock units of a lamp. A rug has none.
func runLastUnitsTrace(t *testing.T, stock int64, trace func(*overload)) {
	const seedCount, surplus = 5, 10_000 // The surplus keeps the item's leader from remembering the first orders.
	runOverloadOnSeeds(t, seedCount, 3, 2, time.Microsecond, func(o *overload) {
		o.SetNetworkConditions(simenv.NetworkConditions{MaxDelay: time.Millisecond})
		items := []*jorvikv1.Item{{ItemId: "lamp", Stock: soldCount + stock + surplus}, {ItemId: "rug"}}
		callService(o, (*order.Service).CreateItems, &jorvikv1.CreateItemsRequest{Items: items})
		o.requireCommits("sold", soldCount, false)
		callService(o, (*order.Service).AdjustStock, &jorvikv1.AdjustStockRequest{RequestId: "surplus", ItemId: "lamp", Delta: -surplus})
		o.RunFor(time.Second)
		trace(o)
	})
}

// requireCommits sends count orders for one lamp each at once, and with isRepeated also soon after through each gateway.
func (o *overload) requireCommits(prefix string, count int, isRepeated bool) {
	stream := o.addStream(count)
	for index := range count {
		request := newLampOrder(formatID(prefix, index), index)
		stream.sendOrder(request, 0)
		for _, each := range o.gateways {
			if isRepeated {
				o.After(o.DrawDuration(0, 10*time.Millisecond), func() { each.service.PlaceOrder(request, ignorePlacement) })
			}
		}
	}
	require.Equal(o.t, count, stream.waitForAnswers().committedCount, "commits of the orders %q", prefix)
}

func ignorePlacement(*jorvikv1.PlaceOrderResponse, error) {}

// delayRollbacks keeps the locks of a rejected attempt for 15 ms longer, which is less than the lock timeout.
func (o *overload) delayRollbacks() {
	o.Intercept(func(message simenv.Message) bool {
		if !containsCommand(message, kv.OpReject, kv.OpRollbackSecondary) {
			return true
		}
		o.After(15*time.Millisecond, func() { o.Deliver(message) })
		return false
	})
}

func TestAnsweredRejectionRejectsNoOtherOrder(t *testing.T) {
	t.Parallel()
	rug := &jorvikv1.OrderLine{ItemId: "rug", Quantity: 1}
	for name, breakRule := range map[string]func(*jorvikv1.PlaceOrderRequest){
		"sold-out line":  func(r *jorvikv1.PlaceOrderRequest) { r.Lines = append(r.Lines, rug) },
		"absent account": func(r *jorvikv1.PlaceOrderRequest) { r.ShopperId = "absent" },
	} {
		for _, stock := range []int64{1, 30} {
			t.Run(fmt.Sprintf("%s,stock=%d", name, stock), func(t *testing.T) {
				runLastUnitsTrace(t, stock, func(o *overload) {
					o.delayRollbacks()
					rejected := newLampOrder("rejected", 0)
					breakRule(rejected)
					outcome := callService(o, (*order.Service).PlaceOrder, rejected).Outcome
					require.Equal(o.t, jorvikv1.OutcomeStatus_OUTCOME_STATUS_REJECTED, outcome.Status)
					o.requireCommits("last", int(stock), false)
				})
			})
		}
	}
}

func TestRepeatsOfCommittedOrdersRejectNoOtherOrder(t *testing.T) {
	t.Parallel()
	for _, stock := range []int{5, 20} { // The first locks on 20 units are not yet scarce.
		t.Run(fmt.Sprint("stock=", stock), func(t *testing.T) {
			runLastUnitsTrace(t, int64(stock), func(o *overload) {
				for index := range soldCount {
					o.gateways[0].service.PlaceOrder(newLampOrder(formatID("sold", index), index), ignorePlacement)
				}
				o.requireCommits("last", stock, false)
			})
		})
	}
}

func TestConcurrentSendsOfEachOrderSellEveryUnit(t *testing.T) {
	const stock = 100
	runLastUnitsTrace(t, stock, func(o *overload) { o.requireCommits("last", stock, true) })
}
