package bench

import (
	"context"
	"fmt"
	"maps"
	"slices"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/tools/gatewaypool"
)

func (r *run) newStockReads() operation {
	op := operation{name: "stock_read", batchSize: 1, send: r.readItems}
	if r.Spec.BatchStockReads && r.Interface == InterfaceStream {
		op.batchSize = maxCallsPerBatch
	}
	return op
}

// readItems reads each distinct item of calls once, at one fresh snapshot.
func (r *run) readItems(ctx context.Context, gateway *gatewaypool.Gateway, calls []call) {
	items := make([]int, len(calls))
	for index, each := range calls {
		items[index] = r.pickItemAt(each.number, each.due)
	}
	slices.Sort(items)
	items = slices.Compact(items)
	request, baselines := &jorvikv1.ReadSnapshotRequest{ItemIds: make([]string, len(items))}, make([]stockBaseline, len(items))
	floorTS := r.ledger.acknowledgedTS.Load()
	for index, item := range items {
		request.ItemIds[index], baselines[index] = r.itemIDs[item], r.ledger.getBaseline(item)
	}
	response, err := r.sendRead(ctx, gateway, request)
	for index := range calls {
		calls[index].err = err
	}
	if err != nil {
		return
	}
	if len(response.Items) != len(items) || response.SnapshotTs < floorTS {
		calls[0].err = fmt.Errorf("a read of %v returned {%v}, expected each item at snapshot_ts %d or later", request.ItemIds, response, floorTS)
		return
	}
	if !slices.EqualFunc(response.Items, request.ItemIds, func(item *jorvikv1.Item, itemID string) bool { return item.ItemId == itemID }) {
		slices.SortFunc(response.Items, func(a, b *jorvikv1.Item) int { return r.parseItemID(a.ItemId) - r.parseItemID(b.ItemId) })
	}
	for index, item := range response.Items {
		if err := r.ledger.checkStock(&baselines[index], item); err != nil {
			calls[index].err = fmt.Errorf("at snapshot_ts %d, %w", response.SnapshotTs, err)
		}
	}
}

func (r *run) sendRead(ctx context.Context, gateway *gatewaypool.Gateway, request *jorvikv1.ReadSnapshotRequest) (*jorvikv1.ReadSnapshotResponse, error) {
	if r.callClient != nil {
		// Thousands of calls that wait on one context would contend for its channel. The client's timeout ends each.
		return r.callClient.ReadSnapshot(context.WithoutCancel(ctx), request)
	}
	return gateway.ReadSnapshot(ctx, request)
}

// readOrder checks that the record, hold and coupon of a just acknowledged order are visible.
func (r *run) readOrder(ctx context.Context, gateway *gatewaypool.Gateway, read *call) error {
	latest, exists := r.getSender(read.number).getLatest()
	if !exists {
		return errNothingToCheck
	}
	expected := r.newRequest(latest.index)
	response, err := r.sendRead(ctx, gateway, newEffectsRequest(expected))
	if err != nil {
		return err
	}
	if !containsEffects(response, expected) || response.Orders[0].CommitTs != latest.commitTS {
		return fmt.Errorf("order {%v} was acknowledged with commit_ts %d, but a later read returned {%v}", expected, latest.commitTS, response)
	}
	return nil
}

// listOrders reads the first page of the shopper of a random order, and checks that it has that order if it must.
func (r *run) listOrders(ctx context.Context, gateway *gatewaypool.Gateway, list *call) error {
	source := random(mixBits(r.Seed) + uint64(r.toGlobal(list.number)))
	index := source.nextBelow(r.orderCount)
	placed, isCommitted := r.newRequest(index), r.getSender(index).isCommitted(index)
	floorTS := r.ledger.acknowledgedTS.Load()
	page, err := gateway.ListOrders(ctx, &jorvikv1.ListOrdersRequest{ShopperId: placed.ShopperId})
	if err != nil {
		return err
	}
	isForeign := func(record *jorvikv1.Order) bool {
		return record.ShopperId != placed.ShopperId || record.CommitTs > page.SnapshotTs
	}
	if page.SnapshotTs < floorTS || slices.ContainsFunc(page.Orders, isForeign) {
		return fmt.Errorf("the first page of %s is {%v}, expected that shopper's orders at snapshot_ts %d or later", placed.ShopperId, page, floorTS)
	}
	isPlaced := func(record *jorvikv1.Order) bool { return MatchesRequest(record, placed) }
	if isCommitted && page.NextPageToken == "" && !slices.ContainsFunc(page.Orders, isPlaced) {
		return fmt.Errorf("order {%v} was acknowledged, but its shopper's only page is {%v}", placed, page)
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
		if !slices.ContainsFunc(record.GetLines(), expected.IsEqual) {
			return false
		}
	}
	return len(record.GetLines()) == len(placed.Lines) && record.OrderId == placed.OrderId && record.ShopperId == placed.ShopperId &&
		record.CouponCode == placed.CouponCode && record.Amount == placed.Amount && record.SaleId == placed.SaleId &&
		record.ComputeHoldTimeoutMs() == placed.HoldTimeoutMs && maps.Equal(record.Metadata, placed.Metadata)
}
