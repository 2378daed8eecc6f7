package client

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// ResolveOrder returns the final outcome of orderID. If there is none, it records the outcome
// aborted, so that a delayed PlaceOrder can never commit.
func (c *Client) ResolveOrder(ctx context.Context, orderID string) (*jorvikv1.Outcome, error) {
	response, err := c.orderService.ResolveOrder(ctx, &jorvikv1.ResolveOrderRequest{OrderId: orderID}, writeCall{})
	return response.GetOutcome(), err
}

// GetOutcome returns the final outcome of orderID and decides nothing. codes.NotFound means that there
// is none yet: the order may still commit.
func (c *Client) GetOutcome(ctx context.Context, orderID string) (*jorvikv1.Outcome, error) {
	response, err := c.orderService.GetOutcome(ctx, &jorvikv1.GetOutcomeRequest{OrderId: orderID})
	return response.GetOutcome(), err
}

// ResolveOrderWithState is ResolveOrder, and also returns the state that a committed order had at some
// moment during the call.
func (c *Client) ResolveOrderWithState(ctx context.Context, orderID string) (*jorvikv1.Outcome, jorvikv1.OrderState, error) {
	response, err := c.orderService.ResolveOrder(ctx, &jorvikv1.ResolveOrderRequest{OrderId: orderID}, writeCall{})
	return response.GetOutcome(), response.GetState(), err
}

// GetOutcomeWithState is GetOutcome, and also returns the state that a committed order had at some
// moment during the call.
func (c *Client) GetOutcomeWithState(ctx context.Context, orderID string) (*jorvikv1.Outcome, jorvikv1.OrderState, error) {
	response, err := c.orderService.GetOutcome(ctx, &jorvikv1.GetOutcomeRequest{OrderId: orderID})
	return response.GetOutcome(), response.GetState(), err
}

// CaptureOrder consumes the payment hold of a committed order. One that is cancelled or past its ExpiresAt gives
// codes.FailedPrecondition, and one that has not committed gives codes.NotFound. After a send without an answer,
// codes.NotFound also matches ErrUnknown, because that send may yet capture the order.
func (c *Client) CaptureOrder(ctx context.Context, orderID string) (*jorvikv1.Order, error) {
	return c.captures.call(ctx, orderID)
}

// CaptureOrderAsync is CaptureOrder without a waiting goroutine. It never blocks, and calls done once, within
// Config.Timeout, on a goroutine of the client. done must not block. Close ends the call, and does not wait for done.
func (c *Client) CaptureOrderAsync(orderID string, done func(*jorvikv1.Order, error)) {
	c.captures.start(orderID, done)
}

func (c *Client) captureAlone(ctx context.Context, orderID string) (*jorvikv1.Order, error) {
	response, err := c.orderService.CaptureOrder(ctx, &jorvikv1.CaptureOrderRequest{OrderId: orderID}, writeCall{})
	return response.GetOrder(), err
}

// CancelOrder resolves orderID and, if the order committed, returns its stock, funds and purchase
// allowance. The coupon stays redeemed. A captured order gives codes.FailedPrecondition.
func (c *Client) CancelOrder(ctx context.Context, orderID string) (*jorvikv1.CancelOrderResponse, error) {
	return c.cancellations.call(ctx, orderID)
}

// CancelOrderAsync is CaptureOrderAsync for CancelOrder.
func (c *Client) CancelOrderAsync(orderID string, done func(*jorvikv1.CancelOrderResponse, error)) {
	c.cancellations.start(orderID, done)
}

func (c *Client) cancelAlone(ctx context.Context, orderID string) (*jorvikv1.CancelOrderResponse, error) {
	return c.orderService.CancelOrder(ctx, &jorvikv1.CancelOrderRequest{OrderId: orderID}, writeCall{})
}

// RefundOrder returns funds and units of a captured order, atomically and once per request ID, and returns
// the current order. codes.NotFound and codes.FailedPrecondition are final for that request ID.
func (c *Client) RefundOrder(ctx context.Context, request *jorvikv1.RefundOrderRequest) (*jorvikv1.RefundOrderResponse, error) {
	return c.orderService.RefundOrder(ctx, request, writeCall{})
}

// ReleaseOrder is RefundOrder for a held order. A later capture, cancellation or expiry covers the rest.
func (c *Client) ReleaseOrder(ctx context.Context, request *jorvikv1.ReleaseOrderRequest) (*jorvikv1.ReleaseOrderResponse, error) {
	return c.orderService.ReleaseOrder(ctx, request, writeCall{})
}

// ExtendHold moves a held order's ExpiresAt to expiresAt, unless it is as late already, and returns the order.
// One that is not held, has no timeout or is past its ExpiresAt gives codes.FailedPrecondition.
func (c *Client) ExtendHold(ctx context.Context, orderID string, expiresAt time.Time) (*jorvikv1.Order, error) {
	request := &jorvikv1.ExtendHoldRequest{OrderId: orderID, ExpiresAt: timestamppb.New(expiresAt)}
	response, err := c.orderService.ExtendHold(ctx, request, writeCall{})
	return response.GetOrder(), err
}

// ReadSnapshot reads up to 10,000 keys at one snapshot, and omits those that do not exist.
func (c *Client) ReadSnapshot(ctx context.Context, request *jorvikv1.ReadSnapshotRequest) (*jorvikv1.ReadSnapshotResponse, error) {
	if isSharable(request) {
		// A cancelled call returns before the shared send, and its caller may then modify request.
		return c.reads.call(ctx, &jorvikv1.ReadSnapshotRequest{
			ItemIds: slices.Clone(request.ItemIds), ShopperIds: slices.Clone(request.ShopperIds),
			CouponCodes: slices.Clone(request.CouponCodes), OrderIds: slices.Clone(request.OrderIds),
		})
	}
	return c.readAlone(ctx, request)
}

func (c *Client) readAlone(ctx context.Context, request *jorvikv1.ReadSnapshotRequest) (*jorvikv1.ReadSnapshotResponse, error) {
	return c.orderService.ReadSnapshot(ctx, request)
}

// GetSnapshotTimestamp returns a timestamp whose snapshot includes every acknowledged commit. Pass it
// as SnapshotTs to make several reads and lists consistent with one another.
func (c *Client) GetSnapshotTimestamp(ctx context.Context) (uint64, error) {
	response, err := c.ReadSnapshot(ctx, &jorvikv1.ReadSnapshotRequest{})
	if status.Code(err) == codes.PermissionDenied { // The role stock gets one only with items, which needs their shard.
		page, err := c.catalogService.ListItems(ctx, &jorvikv1.ListItemsRequest{PageSize: 1})
		return page.GetSnapshotTs(), err
	}
	return response.GetSnapshotTs(), err
}
