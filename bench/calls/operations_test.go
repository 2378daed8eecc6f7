package calls

import (
	"context"
	"fmt"
	"math/rand/v2"

	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
)

// call is one request in the form of each interface.
type call struct {
	grpcMethod        string
	request, response proto.Message
	// httpRoute is a method and a path. A POST has request as its body.
	httpRoute string
	// callClient and arguments are nil if the Go client or the command line lacks the call.
	callClient func(context.Context, *client.Client) error
	arguments  []string
}

type operation struct {
	name    string
	newCall func(*dataset) call
}

var operations = []operation{
	{"place", newPlaceCall},
	{"get-outcome", newOutcomeCall},
	{"resolve", newResolveCall},
	{"capture", newCaptureCall},
	{"cancel", newCancelCall},
	{"adjust", newAdjustCall},
	{"read-1", func(d *dataset) call { return newReadCall(d, 1) }},
	{"read-10000", func(d *dataset) call { return newReadCall(d, 10_000) }},
	{"list-shopper", newShopperListCall},
	{"list-100", func(*dataset) call { return newListCall(100) }},
	{"list-5000", func(*dataset) call { return newListCall(5000) }},
	{"create-1", func(d *dataset) call { return newCreateCall(d, 1) }},
	{"create-10000", func(d *dataset) call { return newCreateCall(d, 10_000) }},
}

func discardValue[Value any](_ Value, err error) error { return err }

func newPlaceCall(d *dataset) call {
	order := d.newOrder(d.newID(), rand.N(d.orderCount))
	return call{
		jorvikv1.OrderService_PlaceOrder_FullMethodName, order, &jorvikv1.PlaceOrderResponse{}, "POST /v1/orders",
		func(ctx context.Context, store *client.Client) error { return store.PlaceOrder(ctx, order).Err },
		[]string{"order", "place", "--order-id", order.OrderId, "--shopper-id", order.ShopperId, "--item", itemID, "--amount", "1"},
	}
}

func newOutcomeCall(d *dataset) call {
	id := d.takeOrderID()
	return call{
		jorvikv1.OrderService_GetOutcome_FullMethodName, &jorvikv1.GetOutcomeRequest{OrderId: id}, &jorvikv1.GetOutcomeResponse{}, "GET /v1/outcomes/" + id,
		func(ctx context.Context, store *client.Client) error { return discardValue(store.GetOutcome(ctx, id)) },
		[]string{"order", "get", "--order-id", id},
	}
}

func newResolveCall(d *dataset) call {
	id := d.takeOrderID()
	return call{
		jorvikv1.OrderService_ResolveOrder_FullMethodName, &jorvikv1.ResolveOrderRequest{OrderId: id}, &jorvikv1.ResolveOrderResponse{}, "POST /v1/orders:resolve",
		func(ctx context.Context, store *client.Client) error {
			return discardValue(store.ResolveOrder(ctx, id))
		},
		[]string{"order", "resolve", "--order-id", id},
	}
}

func newCaptureCall(d *dataset) call {
	id := d.takeOrderID()
	return call{
		jorvikv1.OrderService_CaptureOrder_FullMethodName, &jorvikv1.CaptureOrderRequest{OrderId: id}, &jorvikv1.CaptureOrderResponse{}, "POST /v1/orders:capture",
		func(ctx context.Context, store *client.Client) error {
			return discardValue(store.CaptureOrder(ctx, id))
		},
		[]string{"order", "capture", "--order-id", id},
	}
}

func newCancelCall(d *dataset) call {
	id := d.takeOrderID()
	return call{
		jorvikv1.OrderService_CancelOrder_FullMethodName, &jorvikv1.CancelOrderRequest{OrderId: id}, &jorvikv1.CancelOrderResponse{}, "POST /v1/orders:cancel",
		func(ctx context.Context, store *client.Client) error { return discardValue(store.CancelOrder(ctx, id)) },
		[]string{"order", "cancel", "--order-id", id},
	}
}

func newAdjustCall(d *dataset) call {
	request := &jorvikv1.AdjustStockRequest{RequestId: d.newID(), ItemId: itemID, Delta: 1}
	return call{
		jorvikv1.CatalogService_AdjustStock_FullMethodName, request, &jorvikv1.AdjustStockResponse{}, "POST /v1/items:adjust",
		func(ctx context.Context, store *client.Client) error {
			return discardValue(store.AdjustStock(ctx, request))
		},
		[]string{"item", "adjust", "--request-id", request.RequestId, "--item-id", itemID, "--delta", "1"},
	}
}

func newReadCall(d *dataset, keyCount int) call {
	request := &jorvikv1.ReadSnapshotRequest{}
	for index, first := 0, rand.N(d.orderCount); index < keyCount; index++ {
		request.ShopperIds = append(request.ShopperIds, getShopperID((first+index)%d.orderCount))
	}
	c := call{
		jorvikv1.OrderService_ReadSnapshot_FullMethodName, request, &jorvikv1.ReadSnapshotResponse{}, "POST /v1/snapshot:read",
		func(ctx context.Context, store *client.Client) error {
			return discardValue(store.ReadSnapshot(ctx, request))
		},
		nil,
	}
	if keyCount == 1 {
		c.arguments = []string{"account", "get", "--shopper-id", request.ShopperIds[0]}
	}
	return c
}

func newShopperListCall(d *dataset) call {
	id := getShopperID(rand.N(d.orderCount))
	return call{
		jorvikv1.OrderService_ListOrders_FullMethodName, &jorvikv1.ListOrdersRequest{ShopperId: id}, &jorvikv1.ListOrdersResponse{}, "GET /v1/orders?shopper_id=" + id,
		func(ctx context.Context, store *client.Client) error {
			return readOrders(ctx, store, client.OrderFilter{ShopperID: id}, 1)
		},
		[]string{"order", "list", "--shopper-id", id},
	}
}

func newListCall(rowCount int) call {
	return call{
		jorvikv1.OrderService_ListOrders_FullMethodName, &jorvikv1.ListOrdersRequest{PageSize: int32(rowCount)}, &jorvikv1.ListOrdersResponse{},
		fmt.Sprint("GET /v1/orders?page_size=", rowCount),
		func(ctx context.Context, store *client.Client) error {
			return readOrders(ctx, store, client.OrderFilter{}, rowCount)
		},
		[]string{"order", "list", "--limit", fmt.Sprint(rowCount)},
	}
}

func readOrders(ctx context.Context, store *client.Client, filter client.OrderFilter, rowCount int) error {
	for _, err := range store.ListOrders(ctx, 0, filter) {
		if rowCount--; err != nil || rowCount == 0 {
			return err
		}
	}
	return fmt.Errorf("the list lacks %d orders", rowCount)
}

func newCreateCall(d *dataset, rowCount int) call {
	request := &jorvikv1.CreateAccountsRequest{}
	for range rowCount {
		request.Accounts = append(request.Accounts, &jorvikv1.Account{ShopperId: d.newID(), Balance: 1})
	}
	return call{
		jorvikv1.CatalogService_CreateAccounts_FullMethodName, request, &jorvikv1.CreateAccountsResponse{}, "POST /v1/accounts",
		func(ctx context.Context, store *client.Client) error {
			return discardValue(store.CreateAccounts(ctx, request.Accounts))
		},
		nil,
	}
}
