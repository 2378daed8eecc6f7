package verify

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/orders/consistency"
	"github.com/jorvik-market/jorvik/internal/tools/gatewaypool"
)

const (
	// maxHoldTimeoutMs is short enough for the recording's captures and cancellations to race with expiries.
	maxHoldTimeoutMs = 1024
	// expiryTimeout is how long Finish waits for the last expiry.
	expiryTimeout = time.Minute
)

func (c *Call) hasHoldTimeout() bool {
	request, _ := c.Request.(*jorvikv1.PlaceOrderRequest)
	return request.GetHoldTimeoutMs() != 0
}

func isAwaitingExpiry(record *jorvikv1.Order) bool {
	return record.GetState() == jorvikv1.OrderState_ORDER_STATE_HELD && record.ExpiresAt != nil
}

// waitForExpiries reads until no order can change by itself. It leaves those that stay held to checkExpiry.
func (r *Recording) waitForExpiries(ctx context.Context, x *index) error {
	var timedIDs []string
	for _, order := range x.orders {
		if slices.ContainsFunc(order.calls, (*Call).hasHoldTimeout) {
			timedIDs = append(timedIDs, order.id)
		}
	}
	deadline := time.Now().Add(expiryTimeout)
	for orderIDs := range slices.Chunk(timedIDs, keysPerRequest) {
		for len(orderIDs) > 0 && time.Now().Before(deadline) {
			call, err := r.invokeUntilAnswered(ctx, &jorvikv1.ReadSnapshotRequest{OrderIds: orderIDs})
			if err != nil {
				return err
			}
			response, _ := call.Response.(*jorvikv1.ReadSnapshotResponse)
			orderIDs = nil
			for _, record := range response.GetOrders() {
				if isAwaitingExpiry(record) {
					orderIDs = append(orderIDs, record.OrderId)
				}
			}
			if len(orderIDs) > 0 {
				gatewaypool.Sleep(ctx, 100*time.Millisecond)
			}
		}
	}
	return nil
}

// mayRefuseCaptureByTime reports whether call is a refused capture that the timeout of o can explain.
func (o *orderCalls) mayRefuseCaptureByTime(call *Call) bool {
	_, isCapture := call.Request.(*jorvikv1.CaptureOrderRequest)
	return isCapture && call.Code == codes.FailedPrecondition &&
		o.record.GetExpiresAt() != nil && o.record.State != jorvikv1.OrderState_ORDER_STATE_CAPTURED
}

// checkExpiry checks that every hold with a timeout has ended, on the right side of its expires_at,
// and that no capture was refused before that time unless the order was cancelled.
func checkExpiry(a *analysis, result *Result) {
	for _, order := range a.orders {
		record := order.record
		if record != nil && !record.PlacedAt.AsTime().Equal(keyspace.Timestamp(record.CommitTs).Time()) {
			result.expect(false, "placed_at is not the date of commit_ts in {%v}", record)
		}
		if record.GetExpiresAt() == nil && record.GetState() != jorvikv1.OrderState_ORDER_STATE_EXPIRED {
			continue
		}
		result.expect(!isAwaitingExpiry(record) && consistency.HasTimelyState(record), "the final record is {%v}", record)
		for _, call := range order.calls {
			if order.mayRefuseCaptureByTime(call) {
				_, high := a.clock.getBounds(call.Start, call.End)
				result.expect(high >= min(record.StateCommitTs, uint64(keyspace.NewTimestamp(record.ExpiresAt.AsTime()))), "%v is early for {%v}", call, record)
			}
		}
	}
	result.IsUnsupported = result.CheckedCount == 0 && slices.ContainsFunc(a.calls, (*Call).isBeforeUpgrade)
}
