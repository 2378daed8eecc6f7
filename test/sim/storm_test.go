package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

func (o *overload) createScarceItems(itemCount int, stock int64) {
	request := &jorvikv1.CreateItemsRequest{}
	for index := range itemCount {
		request.Items = append(request.Items, &jorvikv1.Item{ItemId: formatID("scarce", index), Stock: stock})
	}
	callService(o, (*order.Service).CreateItems, request)
}

func newScarceShape(itemCount, lineCount int) orderShape {
	return func(o *overload) (lines []*jorvikv1.OrderLine) {
		for _, index := range o.Random().Perm(itemCount)[:lineCount] {
			lines = append(lines, &jorvikv1.OrderLine{ItemId: formatID("scarce", index), Quantity: 1})
		}
		return lines
	}
}

// unpaidSale is a sale of scarce items in which every hold expires, and 1% of the attempts are abandoned.
type unpaidSale struct {
	itemCount, maxLineCount, orderRate int
	stock                              int64
	maxDelay                           time.Duration
}

// runUnpaidSale returns the number of refused orders, and the longest delay of an expiry.
func (o *overload) runUnpaidSale(test unpaidSale) (int, time.Duration) {
	const seconds = 5
	o.SetNetworkConditions(simenv.NetworkConditions{MaxDelay: test.maxDelay})
	o.scenario.abandonRate, o.holdTimeout = 0.01, time.Second
	o.gateways[0] = &gateway{Host: o.AddHost("abandoning")}
	o.startGateway(o.gateways[0])
	o.RunFor(time.Second)
	_, err := waitForResult(o.simulation, o.gateways[0].service.OpenCluster) // Holds expire only in an open cluster.
	require.NoError(o.t, err)
	o.createScarceItems(test.itemCount, test.stock)
	stream := o.startStream(func(o *overload) []*jorvikv1.OrderLine {
		return newScarceShape(test.itemCount, 1+o.Random().IntN(test.maxLineCount))(o)
	}, seconds*test.orderRate, seconds*time.Second)
	answered, refusedCount := stream.getLatencies(0, codes.OK), len(stream.getLatencies(0, codes.ResourceExhausted))
	o.RunFor(3 * time.Second)
	var longestDelay time.Duration
	for _, stored := range callService(o, concatenatePages((*order.Service).ListOrders), &jorvikv1.ListOrdersRequest{PageSize: 5000}).Orders {
		require.NotZero(o.t, stored.StateCommitTs, "order {%v} has not expired", stored)
		longestDelay = max(longestDelay, keyspace.Timestamp(stored.StateCommitTs).Time().Sub(stored.ExpiresAt.AsTime()))
	}
	o.t.Logf("%d commits, %d refusals, p50 %v, p99 %v, expiry delay %v", stream.committedCount, refusedCount,
		getPercentile(answered, 50), getPercentile(answered, 99), longestDelay)
	return refusedCount, longestDelay
}

func TestUnitsReturnToSoldOutItemsWhileTheirOrdersAreAnswered(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]unpaidSale{
		"carts":                  {20, 10, 1000, 100, 2 * time.Millisecond},
		"one item":               {1, 1, 3000, 300, 12 * time.Millisecond},
		"one item, slow network": {1, 1, 8000, 600, 16 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runOverload(t, 3, 1, time.Microsecond, func(o *overload) { o.requireAnswers(test) })
		})
	}
}

func (o *overload) requireAnswers(test unpaidSale) {
	refusedCount, longestDelay := o.runUnpaidSale(test)
	require.Less(o.t, longestDelay, 2*time.Second, "longest delay of an expiry")
	require.Zero(o.t, refusedCount, "refused orders")
}

func TestOrdersAreAnsweredWhileUnitsReturnOnASlowNetwork(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]unpaidSale{
		"many carts":      {20, 10, 8000, 300, 6 * time.Millisecond},
		"carts, 12 ms":    {20, 10, 3000, 300, 12 * time.Millisecond},
		"carts, 20 ms":    {20, 10, 3000, 300, 20 * time.Millisecond},
		"carts, 30 ms":    {20, 10, 3000, 300, 30 * time.Millisecond},
		"one item, 20 ms": {1, 1, 8000, 600, 20 * time.Millisecond},
		"one item, 30 ms": {1, 1, 8000, 600, 30 * time.Millisecond},
		"one item, 40 ms": {1, 1, 8000, 600, 40 * time.Millisecond},
		"one item, 50 ms": {1, 1, 8000, 600, 50 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runLongTrace(t, func(o *overload) { o.requireAnswers(test) })
		})
	}
}

// An answer takes longer than flow.Horizon without any backlog.
func TestNoOrderIsRefusedOnAVerySlowNetwork(t *testing.T) {
	runLongTrace(t, func(o *overload) {
		o.SetNetworkConditions(simenv.NetworkConditions{MaxDelay: 50 * time.Millisecond})
		stream := o.startStream(newItemShape(formatID("item", 0)), 40_000, 5*time.Second)
		require.Empty(o.t, stream.getLatencies(0, codes.ResourceExhausted), "refused orders")
	})
}

func TestOrdersAreAnsweredBesideSteadyRestocksOnASlowNetwork(t *testing.T) {
	runLongTrace(t, func(o *overload) {
		o.After(2*time.Second, func() { o.startRestocks(2500, 5*time.Second) })
		refusedCount, _ := o.runUnpaidSale(unpaidSale{1, 1, 8000, 100, 30 * time.Millisecond})
		require.Zero(o.t, refusedCount, "refused orders")
	})
}

func TestOrdersForRestockedItemsAreAnswered(t *testing.T) {
	t.Parallel()
	const duration, orderCount, restockInterval = time.Second, 2000, 10 * time.Millisecond
	for name, test := range map[string]struct{ itemCount, lineCount int }{"one item": {1, 1}, "carts": {4, 2}} {
		t.Run(name, func(t *testing.T) {
			runOverload(t, 3, 1, time.Microsecond, func(o *overload) {
				o.SetNetworkConditions(simenv.NetworkConditions{MaxDelay: time.Millisecond})
				o.createScarceItems(test.itemCount, 0)
				restockCount := int(duration/restockInterval) * test.itemCount
				for index := range restockCount {
					o.After(duration*time.Duration(index)/time.Duration(restockCount), func() {
						restock := &jorvikv1.AdjustStockRequest{RequestId: formatID("restock", index), ItemId: formatID("scarce", index%test.itemCount), Delta: 1}
						o.gateways[0].service.AdjustStock(restock, func(_ *jorvikv1.AdjustStockResponse, err error) { require.NoError(o.t, err) })
					})
				}
				contenders := o.startStream(newScarceShape(test.itemCount, test.lineCount), orderCount, duration)
				contenders.requireUnaffected(0, duration/2)
				require.Greater(o.t, contenders.committedCount*test.lineCount, restockCount*3/4, "units sold")
			})
		})
	}
}

func TestPauseDoesNotQueueBehindTheOrdersOfItsItem(t *testing.T) {
	runLongTrace(t, func(o *overload) {
		o.holdLastUnit()
		o.startStream(lastUnit, 10_000, 2*time.Second)
		o.RunFor(3 * time.Second / 2)
		o.After(time.Second/4, func() { o.Intercept(nil) })
		callService(o, (*order.Service).SetAvailability, &jorvikv1.SetAvailabilityRequest{RequestId: "pause", ItemIds: []string{"last unit"}, Paused: new(true)})
	})
}

func TestLargeCartGetsTheLastUnitsThatFailingOrdersKeepLocking(t *testing.T) {
	const lineCount, failingCount, duration = 15, 10_000, 14 * time.Second
	runLongTrace(t, func(o *overload) {
		o.SetNetworkConditions(simenv.NetworkConditions{MaxDelay: 7 * time.Millisecond})
		o.createScarceItems(lineCount, 1)
		failing := o.addStream(failingCount)
		for index := range failingCount {
			sentAt := duration * time.Duration(index) / failingCount
			request := &jorvikv1.PlaceOrderRequest{OrderId: formatID("failing", index), ShopperId: "absent", Amount: 1, Lines: newScarceShape(lineCount, 1)(o)}
			o.After(sentAt, func() { failing.sendOrder(request, sentAt) })
		}
		o.RunFor(time.Second)
		cart := o.startStream(newScarceShape(lineCount, lineCount), 1, 0)
		cart.requireUnaffected(0, 3*time.Second)
		require.Equal(t, 1, cart.committedCount)
	})
}

func TestQueueOfAContendedItemCountsAgainstTheWaitForIt(t *testing.T) {
	t.Parallel()
	// The limits of a full window and of a contended key, and the interval at which a router checks its deadlines.
	const duration, limit = 4 * time.Second, time.Second + 3*time.Second + 150*time.Millisecond
	for name, rejectedCount := range map[string]int{"without rejections": 0, "with rejections": 40} {
		t.Run(name, func(t *testing.T) {
			runLongTrace(t, func(o *overload) {
				o.holdLastUnit()
				o.RunFor(time.Second) // An order with a prefetched start_ts from before that lock would wait beside its other locks.
				contenders := o.startStream(lastUnit, 2000, duration)
				o.startStream(func(*overload) []*jorvikv1.OrderLine {
					return []*jorvikv1.OrderLine{{ItemId: "last unit", Quantity: 2}}
				}, rejectedCount, duration)
				require.Less(t, slices.Max(contenders.getLatencies(0, codes.ResourceExhausted)), limit, "slowest refusal")
				o.Intercept(nil)
			})
		})
	}
}

// The credits always overlap, and cover a quarter of the orders.
func TestOrdersAreAnsweredBesideSteadyCreditsOfTheirAccount(t *testing.T) {
	const duration, creditCount, orderCount = 5 * time.Second, 5000, 10_000
	runLongTrace(t, func(o *overload) {
		o.SetNetworkConditions(simenv.NetworkConditions{MaxDelay: time.Millisecond})
		callService(o, (*order.Service).CreateAccounts, &jorvikv1.CreateAccountsRequest{Accounts: []*jorvikv1.Account{{ShopperId: "empty"}}})
		for index := range creditCount {
			credit := &jorvikv1.AdjustBalanceRequest{RequestId: formatID("credit", index), ShopperId: "empty", Delta: 1}
			o.After(duration*time.Duration(index)/creditCount, func() {
				o.gateways[0].service.AdjustBalance(credit, func(_ *jorvikv1.AdjustBalanceResponse, err error) { require.NoError(o.t, err) })
			})
		}
		orders := o.addStream(orderCount)
		for index := range orderCount {
			sentAt := duration * time.Duration(index) / orderCount
			request := &jorvikv1.PlaceOrderRequest{OrderId: formatID("order", index), ShopperId: "empty", Amount: 2, Lines: newCartShape(1)(o)}
			o.After(sentAt, func() { orders.sendOrder(request, sentAt) })
		}
		orders.requireUnaffected(0, 150*time.Millisecond)
		require.Greater(o.t, orders.committedCount, creditCount/2*9/10)
	})
}
