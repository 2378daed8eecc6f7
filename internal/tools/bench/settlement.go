package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/serving/apicodec"
	"github.com/jorvik-market/jorvik/internal/tools/gatewaypool"
)

// maxTimestampError bounds how far the date of a timestamp is from the time of its call (docs/protocol.md).
const maxTimestampError = 3 * time.Second

// settlement is a call that ends a hold.
type settlement uint8

const (
	settlementCapture settlement = iota
	settlementCancel
	settlementNone // The order stays held, or expires.
)

var settlementKinds = [settlementNone]struct {
	name string
	flag orderStatus
}{{"capture", flagCaptured}, {"cancel", flagCancelled}}

// newSettlements returns the operation that settles the order of each call.
func (r *run) newSettlements(kind settlement, batchSize int) operation {
	op := operation{name: settlementKinds[kind].name, batchSize: batchSize, usesClient: r.callClient != nil}
	op.beginWrite = func(each *call) error {
		r.getSender(each.order.index).setFlag(each.order.index, settlementKinds[kind].flag, true)
		if kind == settlementCancel {
			var o order
			r.generate(each.order.index, &o)
			r.ledger.recordCancellationSend(&o)
		}
		return nil
	}
	op.send = sendEach(func(ctx context.Context, gateway *gatewaypool.Gateway, each *call) error {
		record, err := r.sendSettlement(ctx, gateway, kind, r.getOrderID(each.order.index))
		return r.checkSettlement(kind, each, &order{}, record, err, r.getElapsed())
	})
	if batchSize > 1 {
		op.send = func(ctx context.Context, gateway *gatewaypool.Gateway, calls []call) {
			if r.callClient != nil {
				r.sendSettlementsAsync(kind, calls)
			} else {
				r.sendSettlementBatch(ctx, gateway, kind, calls)
			}
		}
	}
	return op
}

// newRecentSettlements returns the operation of capture_rate or cancel_rate, which takes the most recent commits.
func (r *run) newRecentSettlements(kind settlement) operation {
	op := r.newSettlements(kind, 1)
	beginWrite := op.beginWrite
	op.beginWrite = func(each *call) error {
		for offset := range int64(len(r.senders)) {
			if held, exists := r.getSender(each.number + offset).takeHeld(); exists {
				each.order = held
				return beginWrite(each)
			}
		}
		return fmt.Errorf("%w: no committed order was left", errSkipped)
	}
	return op
}

func (r *run) sendSettlement(ctx context.Context, gateway *gatewaypool.Gateway, kind settlement, orderID string) (*jorvikv1.Order, error) {
	switch {
	case kind == settlementCapture && r.callClient != nil:
		return r.callClient.CaptureOrder(ctx, orderID)
	case kind == settlementCapture:
		response, err := gateway.CaptureOrder(ctx, &jorvikv1.CaptureOrderRequest{OrderId: orderID})
		return response.GetOrder(), err
	case r.callClient != nil:
		response, err := r.callClient.CancelOrder(ctx, orderID)
		return response.GetOrder(), err
	default:
		response, err := gateway.CancelOrder(ctx, &jorvikv1.CancelOrderRequest{OrderId: orderID})
		return response.GetOrder(), err
	}
}

// sendSettlementsAsync makes each call through the Go client, and waits for all. Each counts as answered with the last.
func (r *run) sendSettlementsAsync(kind settlement, calls []call) {
	records := make([]*jorvikv1.Order, len(calls))
	var pending sync.WaitGroup
	pending.Add(len(calls))
	for index := range calls {
		done := func(record *jorvikv1.Order, err error) {
			records[index], calls[index].err = record, err
			pending.Done()
		}
		if orderID := r.getOrderID(calls[index].order.index); kind == settlementCapture {
			r.callClient.CaptureOrderAsync(orderID, done)
		} else {
			r.callClient.CancelOrderAsync(orderID, func(response *jorvikv1.CancelOrderResponse, err error) { done(response.GetOrder(), err) })
		}
	}
	pending.Wait()
	var o order
	now := r.getElapsed()
	for index, record := range records {
		calls[index].err = r.checkSettlement(kind, &calls[index], &o, record, calls[index].err, now)
	}
}

func (r *run) sendSettlementBatch(ctx context.Context, gateway *gatewaypool.Gateway, kind settlement, calls []call) {
	orderIDs := buildStrings(len(calls), func(buffer []byte, index int) []byte { return r.appendOrderID(buffer, calls[index].order.index) })
	var results apicodec.BatchResults
	var err error
	if kind == settlementCapture {
		request := &jorvikv1.BatchCaptureOrdersRequest{OrderIds: orderIDs, IncludeOrders: true}
		err = gateway.Invoke(ctx, jorvikv1.OrderService_BatchCaptureOrders_FullMethodName, request, &results)
	} else {
		request := &jorvikv1.BatchCancelOrdersRequest{OrderIds: orderIDs, IncludeOrders: true}
		err = gateway.Invoke(ctx, jorvikv1.OrderService_BatchCancelOrders_FullMethodName, request, &results)
	}
	now := r.getElapsed()
	if err == nil && len(results) != len(calls) {
		err = fmt.Errorf("a batch of %d orders has %d results", len(calls), len(results))
	}
	var o order
	for index := range calls {
		if calls[index].err = err; err == nil {
			result := results[index]
			calls[index].err = r.checkSettlement(kind, &calls[index], &o, result.Order, status.Error(codes.Code(result.ErrorCode), result.ErrorMessage), now)
		}
	}
}

// checkSettlement checks and records the answer to a call, which arrived at now. It overwrites o.
func (r *run) checkSettlement(kind settlement, each *call, o *order, record *jorvikv1.Order, err error, now time.Duration) error {
	if isTransient(err) {
		return err
	}
	r.generate(each.order.index, o)
	isExpired := kind == settlementCapture && status.Code(err) == codes.FailedPrecondition ||
		kind == settlementCancel && record.GetState() == jorvikv1.OrderState_ORDER_STATE_EXPIRED
	expected := settlementKinds[kind].flag.getOrderState()
	switch {
	case isExpired && o.holdTimeoutMs > 0 && now+maxTimestampError >= r.getDue(o.original)+o.getHoldTimeout():
		r.getSender(o.index).setFlag(o.index, settlementKinds[kind].flag, false)
		return errHoldExpired
	case err != nil:
	case record.GetState() != expected || record.CommitTs != each.order.commitTS || record.Amount != o.amount:
		err = fmt.Errorf("actual {%v}, expected %s, commit_ts %d and amount %d", record, expected, each.order.commitTS, o.amount)
	default:
		r.ledger.recordSettlement(kind, o, now)
		err = r.checkWriteTS(each, record.StateCommitTs)
	}
	if err != nil {
		return fmt.Errorf("order %s: %w", r.getOrderID(o.index), err)
	}
	return nil
}
