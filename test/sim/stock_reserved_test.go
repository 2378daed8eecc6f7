package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// startRestocks adds one unit to the first scarce item count times, evenly over duration.
func (o *overload) startRestocks(count int, duration time.Duration) {
	for index := range count {
		o.After(duration*time.Duration(index)/time.Duration(count), func() {
			restock := &jorvikv1.AdjustStockRequest{RequestId: formatID("restock", index), ItemId: formatID("scarce", 0), Delta: 1}
			o.gateways[0].service.AdjustStock(restock, func(_ *jorvikv1.AdjustStockResponse, err error) { require.NoError(o.t, err) })
		})
	}
}

// Supply exceeds the valid demand by half. The item has just sold 20 units, so it is selling when the flood begins.
func TestValidShoppersGetTheUnitsBesideAFloodOfFailingOrders(t *testing.T) {
	const duration, failingCount, validCount = 4 * time.Second, 8000, 160
	runLongTrace(t, func(o *overload) {
		o.SetNetworkConditions(simenv.NetworkConditions{MaxDelay: 5 * time.Millisecond})
		o.createScarceItems(1, 20)
		o.startStream(newScarceShape(1, 1), 20, 0).waitForAnswers()
		o.startRestocks(validCount*3/2, duration)
		failing := o.addStream(failingCount)
		for index := range failingCount {
			sentAt := duration * time.Duration(index) / failingCount
			request := &jorvikv1.PlaceOrderRequest{OrderId: formatID("failing", index), ShopperId: "absent", Amount: 1, Lines: newScarceShape(1, 1)(o)}
			o.After(sentAt, func() { failing.sendOrder(request, sentAt) })
		}
		o.RunFor(duration / 20)
		valid := o.startStream(newScarceShape(1, 1), validCount, duration*19/20).waitForAnswers()
		require.Equal(o.t, validCount, valid.committedCount)
	})
}

func TestOrdersForASellingItemWaitForNoLock(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]unpaidSale{
		"one item": {1, 1, 2000, 300, 5 * time.Millisecond},
		"carts":    {20, 5, 2000, 100, 5 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runLongTrace(t, func(o *overload) {
				o.requireAnswers(test)
				// A rejection takes about 30 ms, and the retry of an abandoned attempt, which is 1% of the orders, over 100 ms.
				require.Less(o.t, getPercentile(o.streams[0].getLatencies(2*time.Second, codes.OK), 98), 60*time.Millisecond, "p98 latency")
			})
		})
	}
}

func TestUnitsAreOnSaleOnceTheCallThatReturnedThemIsAnswered(t *testing.T) {
	t.Parallel()
	const stock, orderID = 10, "order-1"
	itemID := formatID("scarce", 0)
	for name, returnUnit := range map[string]func(*order.Service, func(error)){
		"cancellation": func(service *order.Service, done func(error)) {
			service.CancelOrder(&jorvikv1.CancelOrderRequest{OrderId: orderID}, func(_ *jorvikv1.CancelOrderResponse, err error) { done(err) })
		},
		"restock": func(service *order.Service, done func(error)) {
			request := &jorvikv1.AdjustStockRequest{RequestId: "restock", ItemId: itemID, Delta: 1}
			service.AdjustStock(request, func(_ *jorvikv1.AdjustStockResponse, err error) { done(err) })
		},
		"refund": func(service *order.Service, done func(error)) {
			request := &jorvikv1.RefundOrderRequest{RequestId: "refund", OrderId: "order-2", ReturnedLines: []*jorvikv1.ReturnedLine{{ItemId: itemID, Quantity: 1}}}
			service.RefundOrder(request, func(_ *jorvikv1.RefundOrderResponse, err error) { done(err) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOverload(t, 3, 2, time.Microsecond, func(o *overload) {
				o.createScarceItems(1, stock)
				o.startStream(newScarceShape(1, 1), stock, 0).waitForAnswers()
				callService(o, (*order.Service).CaptureOrder, &jorvikv1.CaptureOrderRequest{OrderId: "order-2"})
				o.RunFor(time.Second)
				o.Intercept(func(message simenv.Message) bool { return !containsCommand(message, kv.OpCommitAwaited) })
				isAnswered := false
				returnUnit(o.gateways[1].service, func(error) { isAnswered = true })
				o.RunFor(100 * time.Millisecond)
				require.False(o.t, isAnswered, "the call was answered before its increment had settled")
				o.gateways[1].Kill()
				o.gateways = o.gateways[:1]

				_, err := waitForResult(o.simulation, func(done func(struct{}, error)) {
					returnUnit(o.gateways[0].service, func(err error) { done(struct{}{}, err) })
				})
				require.NoError(o.t, err)
				require.Equal(o.t, 1, o.startStream(newScarceShape(1, 1), 1, 0).waitForAnswers().committedCount)
			})
		})
	}
}
