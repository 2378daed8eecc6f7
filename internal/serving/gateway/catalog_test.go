package gateway

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

func TestCreateNeverModifiesAnExistingRow(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(5, 100)
	request := newOrder("o")
	request.CouponCode = "coupon"
	f.placeOrder(request)

	items := []*jorvikv1.Item{{ItemId: "desk", Stock: 1, TotalSupplied: 99}, {ItemId: "lamp", Stock: 50}, {ItemId: "desk", Stock: 2}}
	require.Equal(t, []string{"lamp", "desk"}, callOK(f, f.CreateItems, &jorvikv1.CreateItemsRequest{Items: items}).ExistingItemIds)
	require.Equal(t, []string{"alice"}, callOK(f, f.CreateAccounts, &jorvikv1.CreateAccountsRequest{Accounts: []*jorvikv1.Account{{ShopperId: "alice"}}}).ExistingShopperIds)
	require.Equal(t, []string{"coupon"}, callOK(f, f.CreateCoupons, &jorvikv1.CreateCouponsRequest{CouponCodes: []string{"new", "coupon"}}).ExistingCouponCodes)
	f.requireCatalog(4, 90)
	requireEqualMessages(t, &jorvikv1.Item{ItemId: "desk", Stock: 1, TotalSupplied: 1}, callOK(f, f.GetItem, &jorvikv1.GetItemRequest{ItemId: "desk"}))
	require.Equal(t, "o", callOK(f, f.ReadSnapshot, &jorvikv1.ReadSnapshotRequest{CouponCodes: []string{"coupon"}}).Coupons[0].RedeemedByOrderId)

	requireCode(f, codes.InvalidArgument, f.CreateItems, &jorvikv1.CreateItemsRequest{Items: []*jorvikv1.Item{{ItemId: "valid"}, {ItemId: "negative", Stock: -1}}})
	requireCode(f, codes.NotFound, f.GetItem, &jorvikv1.GetItemRequest{ItemId: "valid"})
	requireCode(f, codes.InvalidArgument, f.CreateCoupons, &jorvikv1.CreateCouponsRequest{CouponCodes: slices.Repeat([]string{"c"}, jorvikv1.MaxBatchSize+1)})
}

func TestAdjustmentHasOneResultPerRequestID(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(5, 100)
	adjust := func(requestID, itemID string, delta int64) *jorvikv1.AdjustStockRequest {
		return &jorvikv1.AdjustStockRequest{RequestId: requestID, ItemId: itemID, Delta: delta}
	}
	requireFailures := func() {
		requireCode(f, codes.FailedPrecondition, f.AdjustStock, adjust("negative", "lamp", -6))
		requireCode(f, codes.FailedPrecondition, f.AdjustStock, adjust("minimum", "lamp", math.MinInt64))
		requireCode(f, codes.NotFound, f.AdjustStock, adjust("absent", "desk", 1))
	}
	requireFailures()
	response := callOK(f, f.AdjustStock, adjust("restock", "lamp", 10))
	requireEqualMessages(t, response, callOK(f, f.AdjustStock, adjust("restock", "lamp", 10)))
	f.createItem("desk", 0)
	requireFailures()

	requireCode(f, codes.AlreadyExists, f.AdjustStock, adjust("restock", "lamp", 11))
	requireCode(f, codes.AlreadyExists, f.AdjustStock, adjust("restock", "absent", 10))
	requireCode(f, codes.AlreadyExists, f.AdjustStock, adjust("negative", "lamp", -1))
	requireCode(f, codes.AlreadyExists, f.AdjustBalance, &jorvikv1.AdjustBalanceRequest{RequestId: "restock", ShopperId: "lamp", Delta: 10})
	callOK(f, f.AdjustBalance, &jorvikv1.AdjustBalanceRequest{RequestId: "withdrawal", ShopperId: "alice", Delta: -100})
	requireEqualMessages(t, &jorvikv1.Item{ItemId: "lamp", Stock: 15, TotalSupplied: 15}, callOK(f, f.GetItem, &jorvikv1.GetItemRequest{ItemId: "lamp"}))
	requireEqualMessages(t, &jorvikv1.Account{ShopperId: "alice"}, callOK(f, f.ListAccounts, &jorvikv1.ListAccountsRequest{}).Accounts[0])
}

func TestAdjustmentLeavesRoomForCancellations(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(math.MaxInt64-1, 100)
	f.placeOrder(newOrder("o"))
	requireCode(f, codes.FailedPrecondition, f.AdjustStock, &jorvikv1.AdjustStockRequest{RequestId: "two", ItemId: "lamp", Delta: 2})
	callOK(f, f.AdjustStock, &jorvikv1.AdjustStockRequest{RequestId: "one", ItemId: "lamp", Delta: 1})
	callOK(f, f.CancelOrder, &jorvikv1.CancelOrderRequest{OrderId: "o"})
	f.requireCatalog(math.MaxInt64, 100)
}

// listOrderIDs follows request's page tokens, and calls afterPage between pages.
func (f *fixture) listOrderIDs(request *jorvikv1.ListOrdersRequest, afterPage func()) (orderIDs []string) {
	for {
		response := callOK(f, f.ListOrders, request)
		for _, listed := range response.Orders {
			orderIDs = append(orderIDs, listed.OrderId)
		}
		if request.PageToken = response.NextPageToken; request.PageToken == "" {
			return orderIDs
		}
		afterPage()
	}
}

func TestListOrdersFiltersOneSnapshot(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(1000, 10_000)
	f.createAccount("bob", 10_000)
	f.createItem("desk", 1000)
	expected := map[string][]string{}
	orders := newOrders("o", 60)
	for index, request := range orders {
		request.ShopperId, request.Lines[0].ItemId, request.SaleId = []string{"alice", "bob"}[index%2], []string{"lamp", "lamp", "desk"}[index%3], fmt.Sprint("sale-", index%5)
		for _, filter := range []string{"all", request.ShopperId, request.SaleId, request.ShopperId + request.Lines[0].ItemId} {
			expected[filter] = append(expected[filter], request.OrderId)
		}
	}
	require.Equal(t, len(orders), countCommitted(f.placeOrders(orders)))
	callOK(f, f.CaptureOrder, &jorvikv1.CaptureOrderRequest{OrderId: "o7"})
	expected["captured"], expected["captured of bob"] = []string{"o7"}, []string{"o7"}

	snapshotTS := callOK(f, f.ReadSnapshot, &jorvikv1.ReadSnapshotRequest{}).SnapshotTs
	laterCount := 0
	captured := jorvikv1.OrderState_ORDER_STATE_CAPTURED
	for filter, request := range map[string]*jorvikv1.ListOrdersRequest{
		"all": {}, "alice": {ShopperId: "alice"}, "sale-1": {SaleId: "sale-1"}, "bobdesk": {ShopperId: "bob", ItemId: "desk"},
		"captured": {State: captured}, "captured of bob": {State: captured, ShopperId: "bob"}, "none": {ShopperId: "ali"},
	} {
		request.SnapshotTs, request.PageSize = snapshotTS, 7
		require.ElementsMatch(t, expected[filter], f.listOrderIDs(request, func() {
			request.SnapshotTs = 0
			laterCount++
			f.placeOrder(newOrder(fmt.Sprint("later-", laterCount)))
		}), filter)
	}

	token := callOK(f, f.ListOrders, &jorvikv1.ListOrdersRequest{PageSize: 1}).NextPageToken
	requireCode(f, codes.InvalidArgument, f.ListOrders, &jorvikv1.ListOrdersRequest{PageToken: token[:len(token)-4]})
	requireCode(f, codes.InvalidArgument, f.ListOrders, &jorvikv1.ListOrdersRequest{PageToken: token, SaleId: "sale-1"})
	requireCode(f, codes.InvalidArgument, f.ListItems, &jorvikv1.ListItemsRequest{PageToken: token})
	requireCode(f, codes.InvalidArgument, f.ListItems, &jorvikv1.ListItemsRequest{PageSize: -1})
	requireCode(f, codes.InvalidArgument, f.ListItems, &jorvikv1.ListItemsRequest{PartitionIndex: 2, PartitionCount: 2})
}

func TestPagesOfLargestOrdersFitTheDefaultMessageSize(t *testing.T) {
	const orderCount = 320 // More than 4 MiB in all.
	f := startFixture(t)
	f.createAccount("alice", 10*orderCount)
	var items []*jorvikv1.Item
	var lines []*jorvikv1.OrderLine
	for index := range jorvikv1.MaxLineCount {
		itemID := fmt.Sprintf("%03d", index) + strings.Repeat("x", jorvikv1.MaxIdentifierSize-3)
		items, lines = append(items, &jorvikv1.Item{ItemId: itemID, Stock: orderCount}), append(lines, &jorvikv1.OrderLine{ItemId: itemID, Quantity: 1})
	}
	callOK(f, f.CreateItems, &jorvikv1.CreateItemsRequest{Items: items})
	orders := newOrders("o", orderCount)
	for _, request := range orders {
		request.Lines = lines
	}
	require.Equal(t, orderCount, countCommitted(f.placeOrders(orders)))
	for _, shopperID := range []string{"", "alice"} {
		require.Len(t, f.listOrderIDs(&jorvikv1.ListOrdersRequest{PageSize: math.MaxInt32, ShopperId: shopperID}, func() {}), orderCount)
	}
}
