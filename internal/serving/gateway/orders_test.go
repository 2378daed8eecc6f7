package gateway

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

func newRejection(reason jorvikv1.RejectReason, itemID string) *jorvikv1.Outcome {
	return &jorvikv1.Outcome{Status: rejected, RejectReason: reason, ItemId: itemID}
}

func TestOrderHasAllEffectsExactlyFromItsCommitTimestamp(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(5, 100)
	request := newOrder("o")
	request.CouponCode, request.SaleId = "coupon", "sale"
	commitTS := f.placeOrder(request).CommitTs

	read := &jorvikv1.ReadSnapshotRequest{
		SnapshotTs: commitTS - 1, ItemIds: []string{"lamp", "absent"}, ShopperIds: []string{"alice"}, CouponCodes: []string{"coupon"},
		OrderIds: []string{"o"}, HoldKeys: []*jorvikv1.HoldKey{{ShopperId: "alice", OrderId: "o"}},
	}
	requireEqualMessages(t, &jorvikv1.ReadSnapshotResponse{
		SnapshotTs: commitTS - 1,
		Items:      []*jorvikv1.Item{{ItemId: "lamp", Stock: 5, TotalSupplied: 5}},
		Accounts:   []*jorvikv1.Account{{ShopperId: "alice", Balance: 100, TotalFunded: 100}},
		Coupons:    []*jorvikv1.Coupon{{CouponCode: "coupon"}},
	}, callOK(f, f.ReadSnapshot, read))

	read.SnapshotTs = commitTS
	held := jorvikv1.OrderState_ORDER_STATE_HELD
	requireEqualMessages(t, &jorvikv1.ReadSnapshotResponse{
		SnapshotTs: commitTS,
		Items:      []*jorvikv1.Item{{ItemId: "lamp", Stock: 4, TotalSupplied: 5}},
		Accounts:   []*jorvikv1.Account{{ShopperId: "alice", Balance: 90, TotalFunded: 100}},
		Coupons:    []*jorvikv1.Coupon{{CouponCode: "coupon", RedeemedByOrderId: "o"}},
		Orders: []*jorvikv1.Order{{
			OrderId: "o", ShopperId: "alice", Lines: request.Lines, CouponCode: "coupon", SaleId: "sale", Amount: 10, CommitTs: commitTS, State: held,
			PlacedAt: timestamppb.New(keyspace.Timestamp(commitTS).Time()),
		}},
		Holds: []*jorvikv1.Hold{{ShopperId: "alice", OrderId: "o", Amount: 10, State: held}},
	}, callOK(f, f.ReadSnapshot, read))

	require.Greater(t, callOK(f, f.ReadSnapshot, &jorvikv1.ReadSnapshotRequest{}).SnapshotTs, commitTS)
	requireCode(f, codes.OutOfRange, f.ReadSnapshot, &jorvikv1.ReadSnapshotRequest{SnapshotTs: math.MaxUint64})
}

func TestRejectionNamesItsReasonAndLeavesNoTrace(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(5, 100)
	f.createItem("desk", 0)
	first := newOrder("first")
	first.CouponCode = "coupon"
	f.placeOrder(first)

	type request = jorvikv1.PlaceOrderRequest
	addLine := func(itemID string) func(*request) {
		return func(r *request) { r.Lines = append(r.Lines, &jorvikv1.OrderLine{ItemId: itemID, Quantity: 1}) }
	}
	for index, test := range []struct {
		change func(*request)
		reason jorvikv1.RejectReason
		itemID string
	}{
		{addLine("desk"), jorvikv1.RejectReason_REJECT_REASON_SOLD_OUT, "desk"},
		{func(r *request) { r.Lines[0].Quantity = math.MaxInt64 }, jorvikv1.RejectReason_REJECT_REASON_SOLD_OUT, "lamp"},
		{addLine("absent"), jorvikv1.RejectReason_REJECT_REASON_ITEM_NOT_FOUND, "absent"},
		{func(r *request) { r.CouponCode = "coupon" }, jorvikv1.RejectReason_REJECT_REASON_COUPON_REDEEMED, ""},
		{func(r *request) { r.CouponCode = "absent" }, jorvikv1.RejectReason_REJECT_REASON_COUPON_NOT_FOUND, ""},
		{func(r *request) { r.Amount = 91 }, jorvikv1.RejectReason_REJECT_REASON_INSUFFICIENT_FUNDS, ""},
		{func(r *request) { r.ShopperId, r.Amount, r.IsFree = "absent", 0, true }, jorvikv1.RejectReason_REJECT_REASON_ACCOUNT_NOT_FOUND, ""},
		{func(r *request) { r.Lines[0].Quantity, r.Lines[0].PerShopperLimit = 2, 1 }, jorvikv1.RejectReason_REJECT_REASON_LIMIT_EXCEEDED, "lamp"},
	} {
		placed := newOrder(fmt.Sprint("o", index))
		test.change(placed)
		expected := newRejection(test.reason, test.itemID)
		requireEqualMessages(t, expected, f.placeOrder(placed))
		requireEqualMessages(t, expected, callOK(f, f.GetOutcome, &jorvikv1.GetOutcomeRequest{OrderId: placed.OrderId}).Outcome)
		requireEqualMessages(t, expected, callOK(f, f.ResolveOrder, &jorvikv1.ResolveOrderRequest{OrderId: placed.OrderId}).Outcome)
		requireCode(f, codes.AlreadyExists, f.PlaceOrder, newOrder(placed.OrderId))
		requireCode(f, codes.NotFound, f.GetOrder, &jorvikv1.GetOrderRequest{OrderId: placed.OrderId})
		requireCode(f, codes.NotFound, f.CaptureOrder, &jorvikv1.CaptureOrderRequest{OrderId: placed.OrderId})
	}
	f.requireCatalog(4, 90)
	require.Len(t, callOK(f, f.ListHolds, &jorvikv1.ListHoldsRequest{}).Holds, 1)
}

func TestConcurrentOrdersDoNotOversell(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(4, 1_000_000)
	require.Equal(t, 4, countCommitted(f.placeOrders(newOrders("o", jorvikv1.MaxBatchSize))))
	f.requireCatalog(0, 1_000_000-40)
}

func TestCouponIsRedeemedOnceAcrossItems(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(0, 1000)
	orders := newOrders("o", 30)
	for index, request := range orders {
		request.CouponCode, request.Lines[0].ItemId = "coupon", fmt.Sprint("item-", index)
		f.createItem(request.Lines[0].ItemId, 1)
	}
	require.Equal(t, 1, countCommitted(f.placeOrders(orders)))
	f.requireCatalog(0, 990)
}

func TestDuplicatesThroughTwoGatewaysShareOneOutcome(t *testing.T) {
	f := startFixture(t)
	other := startGateway(t, f.getCluster(), func(*Config) {})
	f.createCatalog(1, 10)
	request := newOrder("o")
	request.CouponCode = "coupon"
	outcomes := make([]*jorvikv1.Outcome, 20)
	var group errgroup.Group
	for index := range outcomes {
		group.Go(func() error {
			response, err := []*fixture{f, other}[index%2].PlaceOrder(f.ctx, request)
			outcomes[index] = response.GetOutcome()
			return err
		})
	}
	require.NoError(t, group.Wait())
	for _, outcome := range outcomes {
		requireEqualMessages(t, &jorvikv1.Outcome{Status: committed, CommitTs: outcomes[0].CommitTs}, outcome)
	}
	f.requireCatalog(0, 0)
}

func TestAbandonedAttemptsChangeStockOnce(t *testing.T) {
	f := startFixture(t)
	faulty := startGateway(t, f.getCluster(), func(config *Config) { config.AbandonRate = 1 })
	f.createCatalog(150, 10_000)
	orders := newOrders("o", 200)
	require.True(t, slices.ContainsFunc(faulty.streamOrders(orders), func(result *jorvikv1.PlaceOrderResult) bool {
		return codes.Code(result.ErrorCode) == codes.Unavailable
	}))
	// An order that meets the orphaned locks of others may get STOCK_RESERVED, and leave their units to new orders.
	unsoldCount := 150 - countCommitted(f.placeOrders(orders))
	require.LessOrEqual(t, unsoldCount, 5, "unsold units")
	f.requireCatalog(int64(unsoldCount), int64(8500+10*unsoldCount))
	require.Equal(t, unsoldCount, countCommitted(f.placeOrders(newOrders("new", 200))))
	f.requireCatalog(0, 8500)
}

func TestOutcomesSurviveRestockAndCancellation(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(1, 100)
	expected := map[string]*jorvikv1.Outcome{"committed": f.placeOrder(newOrder("committed"))}
	expected["rejected"] = f.placeOrder(newOrder("rejected"))
	requireCode(f, codes.NotFound, f.GetOutcome, &jorvikv1.GetOutcomeRequest{OrderId: "resolved"})
	expected["resolved"] = callOK(f, f.ResolveOrder, &jorvikv1.ResolveOrderRequest{OrderId: "resolved"}).Outcome
	expected["cancelled"] = callOK(f, f.CancelOrder, &jorvikv1.CancelOrderRequest{OrderId: "cancelled"}).Outcome
	for orderID, state := range map[string]jorvikv1.OutcomeStatus{"committed": committed, "rejected": rejected, "resolved": aborted, "cancelled": aborted} {
		require.Equal(t, state, expected[orderID].Status, orderID)
	}

	callOK(f, f.AdjustStock, &jorvikv1.AdjustStockRequest{RequestId: "restock", ItemId: "lamp", Delta: 9})
	for orderID, outcome := range expected {
		requireEqualMessages(t, outcome, callOK(f, f.CancelOrder, &jorvikv1.CancelOrderRequest{OrderId: orderID}).Outcome)
		requireEqualMessages(t, outcome, f.placeOrder(newOrder(orderID)))
	}
	f.requireCatalog(10, 100)
}

func TestCartsWithOppositeLineOrdersAreAtomic(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(50, 10_000)
	f.createItem("desk", 41)
	orders := newOrders("o", 100)
	for index, request := range orders {
		request.Lines = slices.Insert(request.Lines, index%2, &jorvikv1.OrderLine{ItemId: "desk", Quantity: 2})
	}
	require.Equal(t, 20, countCommitted(f.placeOrders(orders)))
	f.requireCatalog(30, 9800)
	require.EqualValues(t, 1, callOK(f, f.GetItem, &jorvikv1.GetItemRequest{ItemId: "desk"}).Stock)
}

func TestLimitIsPerSaleAndReturnedByCancellation(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(100, 1000)
	placeLimited := func(prefix, saleID string) []*jorvikv1.Outcome {
		orders := newOrders(prefix, 10)
		for _, request := range orders {
			request.SaleId, request.Lines[0].PerShopperLimit = saleID, 2
		}
		return f.placeOrders(orders)
	}
	require.Equal(t, committed, f.placeOrder(newOrder("unlimited")).Status)
	outcomes := placeLimited("a", "")
	require.Equal(t, 2, countCommitted(outcomes))
	require.Equal(t, 2, countCommitted(placeLimited("b", "spring")))
	index := slices.IndexFunc(outcomes, func(outcome *jorvikv1.Outcome) bool { return outcome.Status == committed })
	callOK(f, f.CancelOrder, &jorvikv1.CancelOrderRequest{OrderId: fmt.Sprint("a", index)})
	require.Equal(t, 1, countCommitted(placeLimited("c", "")))
	f.requireCatalog(95, 950)
}

func TestCancellationIsIdempotentAndKeepsTheCoupon(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(5, 100)
	request := newOrder("o")
	request.CouponCode = "coupon"
	outcome := f.placeOrder(request)
	cancel := &jorvikv1.CancelOrderRequest{OrderId: "o"}
	response := callOK(f, f.CancelOrder, cancel)
	require.Equal(t, outcome.CommitTs, response.Order.CommitTs)
	require.Greater(t, response.Order.StateCommitTs, outcome.CommitTs)
	requireEqualMessages(t, response, callOK(f, f.CancelOrder, cancel))
	requireCode(f, codes.FailedPrecondition, f.CaptureOrder, &jorvikv1.CaptureOrderRequest{OrderId: "o"})
	f.requireCatalog(5, 100)
	require.Equal(t, "o", callOK(f, f.ListCoupons, &jorvikv1.ListCouponsRequest{}).Coupons[0].RedeemedByOrderId)
	earlier := callOK(f, f.GetOrder, &jorvikv1.GetOrderRequest{OrderId: "o", SnapshotTs: response.Order.StateCommitTs - 1})
	require.Equal(t, jorvikv1.OrderState_ORDER_STATE_HELD, earlier.State)
}

func TestCaptureAndCancelRaceHasOneWinner(t *testing.T) {
	const orderCount = 40
	f := startFixture(t)
	f.createCatalog(orderCount, 10*orderCount)
	orders := newOrders("o", orderCount)
	for _, request := range orders {
		request.Lines[0].PerShopperLimit = orderCount
	}
	require.Equal(t, orderCount, countCommitted(f.placeOrders(orders)))

	var answers [orderCount][4]*jorvikv1.Order
	var group errgroup.Group
	for index, request := range orders {
		for caller := range answers[index] {
			group.Go(func() (err error) {
				var response interface{ GetOrder() *jorvikv1.Order }
				if (caller+index)%2 == 0 {
					response, err = f.CaptureOrder(f.ctx, &jorvikv1.CaptureOrderRequest{OrderId: request.OrderId})
				} else {
					response, err = f.CancelOrder(f.ctx, &jorvikv1.CancelOrderRequest{OrderId: request.OrderId})
				}
				if answers[index][caller] = response.GetOrder(); status.Code(err) == codes.FailedPrecondition {
					return nil
				}
				return err
			})
		}
	}
	require.NoError(t, group.Wait())

	var cancelledCount int64
	for index, request := range orders {
		snapshot := callOK(f, f.ReadSnapshot, &jorvikv1.ReadSnapshotRequest{
			OrderIds: []string{request.OrderId}, HoldKeys: []*jorvikv1.HoldKey{{ShopperId: "alice", OrderId: request.OrderId}},
		})
		successes := slices.DeleteFunc(answers[index][:], func(answer *jorvikv1.Order) bool { return answer == nil })
		require.Len(t, successes, 2)
		requireEqualMessages(t, snapshot.Orders[0], successes[0])
		requireEqualMessages(t, snapshot.Orders[0], successes[1])
		require.Equal(t, snapshot.Orders[0].State, snapshot.Holds[0].State)
		if snapshot.Orders[0].State == jorvikv1.OrderState_ORDER_STATE_CANCELLED {
			cancelledCount++
		}
	}
	f.requireCatalog(cancelledCount, 10*cancelledCount)
}
