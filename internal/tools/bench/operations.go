package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/tools/gatewaypool"
)

// errNoOrder means that an operation was skipped because no committed order was available.
var errNoOrder = errors.New("no committed order")

// operation is a call other than placing an order, repeated at a constant rate.
type operation struct {
	name    string
	rate    int64 // Over all workers.
	execute func(number int64, due time.Duration) error
}

func (r *run) listOperations() []operation {
	return []operation{
		{"stock_read", r.Spec.StockReadRate, r.readStock},
		{"order_read", r.Spec.OrderReadRate, r.readOrder},
		{"restock", r.Spec.RestockRate, r.restockItem},
		{"capture", r.Spec.CaptureRate, r.captureOrder},
		{"cancel", r.Spec.CancelRate, r.cancelOrder},
	}
}

// repeatOperation runs this worker's share of op in an open loop and waits for the calls.
func (r *run) repeatOperation(op operation) {
	if op.rate == 0 {
		return
	}
	getDue := func(number int64) time.Duration {
		return time.Duration(float64(r.toGlobal(number)) / float64(op.rate) * float64(time.Second))
	}
	var group sync.WaitGroup
	answered := intervalBuffers{recorder: r.recorder, name: op.name}
	defer answered.flush()
	// The bound delays no call while each takes less than 125 ms.
	calls := newPool(r.ctx, &group, max(maxCallsInFlight, int(op.rate/r.WorkerCount/8)), func(number int64) {
		due := getDue(number)
		if r.getElapsed() > r.schedule.duration+lateSendLimit {
			r.recorder.recordFailure(op.name, due)
			return
		}
		err := op.execute(number, due)
		if errors.Is(err, errNoOrder) {
			return
		}
		if err == nil {
			answered.add(number, interval{due, r.getElapsed()})
			return
		}
		r.recorder.recordFailure(op.name, due)
		if !gatewaypool.IsTransient(status.Code(err)) {
			r.violations.add("%s: %v", op.name, err)
		}
	})
	var now time.Duration
	for number := int64(0); getDue(number) < r.schedule.duration && r.ctx.Err() == nil; number++ {
		if due := getDue(number); due > now {
			now = r.sleepUntil(max(due, now+sendInterval/4))
		}
		calls.submit(number)
	}
	calls.close()
	group.Wait()
}

// pickItemAt returns an item with the distribution that orders have at the given time.
func (r *run) pickItemAt(number int64, due time.Duration) int {
	source := random(mixBits(^uint64(r.toGlobal(number))))
	next := slices.IndexFunc(r.schedule.phases, func(phase scheduledPhase) bool { return phase.start > due })
	if next < 0 {
		next = len(r.schedule.phases)
	}
	return r.pickItem(&source, due, &r.schedule.phases[next-1])
}

func (r *run) readStock(number int64, due time.Duration) error {
	before := r.ledger.getBaseline(r.pickItemAt(number, due))
	response, err := r.sendRead(&jorvikv1.ReadSnapshotRequest{ItemIds: r.itemIDs[before.item : before.item+1]})
	if err == nil {
		r.ledger.checkStockRead(before, response)
	}
	return err
}

func (r *run) sendRead(request *jorvikv1.ReadSnapshotRequest) (*jorvikv1.ReadSnapshotResponse, error) {
	if r.callClient != nil {
		// Thousands of calls that wait on one context would contend for its channel. The client's timeout ends each.
		return r.callClient.ReadSnapshot(context.WithoutCancel(r.ctx), request)
	}
	return r.gateways.Pick().ReadSnapshot(r.ctx, request)
}

func (r *run) sendCapture(ctx context.Context, gateway *gatewaypool.Gateway, orderID string) (*jorvikv1.Order, error) {
	if r.callClient != nil {
		return r.callClient.CaptureOrder(ctx, orderID)
	}
	response, err := gateway.CaptureOrder(ctx, &jorvikv1.CaptureOrderRequest{OrderId: orderID})
	return response.GetOrder(), err
}

// readOrder checks that the record, hold and coupon of a just acknowledged order are visible.
func (r *run) readOrder(number int64, _ time.Duration) error {
	latest, exists := r.getSender(number).getLatest()
	if !exists {
		return errNoOrder
	}
	expected := r.newRequest(latest.index)
	response, err := r.sendRead(newEffectsRequest(expected))
	if err != nil {
		return err
	}
	if !containsEffects(response, expected) || response.Orders[0].CommitTs != latest.commitTS {
		return fmt.Errorf("order {%v} was acknowledged with commit_ts %d, but a later read returned {%v}", expected, latest.commitTS, response)
	}
	return nil
}

func (r *run) newRequest(index int64) *jorvikv1.PlaceOrderRequest {
	var o order
	request := &jorvikv1.PlaceOrderRequest{}
	r.generate(index, &o)
	r.fillRequest(&o, request)
	return request
}

func newEffectsRequest(placed *jorvikv1.PlaceOrderRequest) *jorvikv1.ReadSnapshotRequest {
	return &jorvikv1.ReadSnapshotRequest{
		OrderIds:    []string{placed.OrderId},
		CouponCodes: []string{placed.CouponCode},
		HoldKeys:    []*jorvikv1.HoldKey{{ShopperId: placed.ShopperId, OrderId: placed.OrderId}},
	}
}

// containsEffects reports whether the response to newEffectsRequest shows the order as committed.
func containsEffects(response *jorvikv1.ReadSnapshotResponse, placed *jorvikv1.PlaceOrderRequest) bool {
	if len(response.Orders) != 1 || len(response.Holds) != 1 || len(response.Coupons) != 1 {
		return false
	}
	record, hold := response.Orders[0], response.Holds[0]
	return MatchesRequest(record, placed) && hold.Amount == placed.Amount && hold.State == record.State &&
		response.Coupons[0].RedeemedByOrderId == placed.OrderId
}

// MatchesRequest reports whether record has the contents of placed, with its lines in any order.
func MatchesRequest(record *jorvikv1.Order, placed *jorvikv1.PlaceOrderRequest) bool {
	for _, expected := range placed.Lines {
		if !slices.ContainsFunc(record.GetLines(), func(actual *jorvikv1.OrderLine) bool {
			return actual.ItemId == expected.ItemId && actual.Quantity == expected.Quantity && actual.PerShopperLimit == expected.PerShopperLimit
		}) {
			return false
		}
	}
	return len(record.GetLines()) == len(placed.Lines) && record.OrderId == placed.OrderId && record.ShopperId == placed.ShopperId &&
		record.CouponCode == placed.CouponCode && record.Amount == placed.Amount && record.SaleId == placed.SaleId &&
		record.ComputeHoldTimeoutMs() == placed.HoldTimeoutMs
}

// write retries call to completion, because reconciliation needs its result, and checks the
// commit_ts that it returns.
func (r *run) write(identifier string, call func(context.Context, *gatewaypool.Gateway) (uint64, error)) error {
	floorTS := r.ledger.acknowledgedTS.Load()
	var commitTS uint64
	err := r.gateways.Retry(r.parent, func(ctx context.Context, gateway *gatewaypool.Gateway) (err error) {
		commitTS, err = call(ctx, gateway)
		return err
	})
	if errors.Is(err, errNoOrder) {
		return err
	}
	if err != nil {
		return fmt.Errorf("%s has no result: %s", identifier, err.Error()) // Not wrapped: it is not transient.
	}
	if !r.ledger.checkCommitTS(commitTS, floorTS) {
		return fmt.Errorf("%s has commit_ts %d, but %d was acknowledged before it was sent", identifier, commitTS, floorTS)
	}
	return nil
}

func (r *run) restockItem(number int64, due time.Duration) error {
	item, units := r.pickItemAt(number, due), r.Spec.RestockUnits
	request := &jorvikv1.AdjustStockRequest{RequestId: fmt.Sprintf("%s-restock-%d", r.saleID, r.toGlobal(number)), ItemId: r.itemIDs[item], Delta: units}
	totals := &r.ledger.items[item]
	totals.returnsSent.Add(units)
	err := r.write(request.RequestId, func(ctx context.Context, gateway *gatewaypool.Gateway) (uint64, error) {
		response, err := gateway.AdjustStock(ctx, request)
		return response.GetCommitTs(), err
	})
	if err == nil {
		totals.returnsAcknowledged.Add(units)
		totals.restocked.Add(units)
	}
	return err
}

func (r *run) captureOrder(number int64, _ time.Duration) error {
	held, exists := r.getSender(number).takeHeld(flagCaptured)
	if !exists {
		return errNoOrder
	}
	orderID := r.getOrderID(held.index)
	return r.write(orderID, func(ctx context.Context, gateway *gatewaypool.Gateway) (uint64, error) {
		record, err := r.sendCapture(ctx, gateway, orderID)
		if status.Code(err) == codes.FailedPrecondition && r.Spec.awaitsExpiry() {
			return 0, r.recordTimeout(held)
		}
		return checkTransition(record, err, held, jorvikv1.OrderState_ORDER_STATE_CAPTURED)
	})
}

func (r *run) cancelOrder(number int64, _ time.Duration) error {
	held, exists := r.getSender(number).takeHeld(flagCancelled)
	if !exists {
		return errNoOrder
	}
	var o order
	r.generate(held.index, &o)
	for _, line := range o.lines {
		r.ledger.items[line.item].returnsSent.Add(line.quantity)
	}
	request := &jorvikv1.CancelOrderRequest{OrderId: r.getOrderID(held.index)}
	err := r.write(request.OrderId, func(ctx context.Context, gateway *gatewaypool.Gateway) (uint64, error) {
		response, err := gateway.CancelOrder(ctx, request)
		if response.GetOrder().GetState() == jorvikv1.OrderState_ORDER_STATE_EXPIRED && r.Spec.awaitsExpiry() {
			return 0, r.recordTimeout(held)
		}
		return checkTransition(response.GetOrder(), err, held, jorvikv1.OrderState_ORDER_STATE_CANCELLED)
	})
	if err != nil {
		return err
	}
	for _, line := range o.lines {
		r.ledger.items[line.item].returnsAcknowledged.Add(line.quantity)
	}
	return nil
}

// recordTimeout leaves an order whose capture or cancellation came too late to its expiry.
func (r *run) recordTimeout(held committedOrder) error {
	s := r.getSender(held.index)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	*s.getStatus(held.index) &^= flagCaptured | flagCancelled
	return errNoOrder
}

// checkTransition returns the commit_ts of a capture or a cancellation.
func checkTransition(record *jorvikv1.Order, err error, held committedOrder, expected jorvikv1.OrderState) (uint64, error) {
	if err == nil && (record.GetState() != expected || record.CommitTs != held.commitTS) {
		err = fmt.Errorf("actual {%v}, expected %s and commit_ts %d", record, expected, held.commitTS)
	}
	return record.GetStateCommitTs(), err
}
