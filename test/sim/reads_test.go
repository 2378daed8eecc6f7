package sim

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/orders/order"
)

var (
	pathSnapshotRead       = coverage.NewPath("sim_snapshot_read")
	pathSnapshotOutOfRange = coverage.NewPath("sim_snapshot_out_of_range")
)

// drawDistinct draws count times and drops the repetitions.
func drawDistinct[T comparable](count int, draw func() T) []T {
	var values []T
	for range count {
		if value := draw(); !slices.Contains(values, value) {
			values = append(values, value)
		}
	}
	return values
}

// drawSnapshotTS returns 0 for a fresh snapshot, a timestamp at or next to an
// earlier commit or snapshot, or one that the oracle may not have reached.
func (w *workload) drawSnapshotTS() uint64 {
	if len(w.timestamps) == 0 || w.DrawBool(0.6) {
		return 0
	}
	if w.DrawBool(0.2) {
		return w.timestamps[len(w.timestamps)-1] + w.Random().Uint64N(100<<keyspace.LogicalBits)
	}
	return drawElement(w.Random(), w.timestamps...) + w.Random().Uint64N(3) - 1
}

func (w *workload) readSnapshot() {
	request := &jorvikv1.ReadSnapshotRequest{
		SnapshotTs:  w.drawSnapshotTS(),
		ItemIds:     drawDistinct(w.Random().IntN(4), w.drawItemID),
		ShopperIds:  drawDistinct(w.Random().IntN(3), w.drawShopperID),
		CouponCodes: drawDistinct(w.Random().IntN(3), w.drawCouponCode),
	}
	for _, placed := range drawDistinct(w.Random().IntN(4), w.drawOrder) {
		if w.DrawBool(0.7) {
			request.OrderIds = append(request.OrderIds, placed.OrderId)
		}
		if w.DrawBool(0.7) {
			request.HoldKeys = append(request.HoldKeys, &jorvikv1.HoldKey{ShopperId: placed.ShopperId, OrderId: placed.OrderId})
		}
	}
	sendRead(w, (*order.Service).ReadSnapshot, request)
}

// readEffects reads the keys of an order while its secondaries may still be locked.
func (w *workload) readEffects(placed *jorvikv1.PlaceOrderRequest) {
	request := &jorvikv1.ReadSnapshotRequest{
		ItemIds:    []string{placed.Lines[0].ItemId},
		ShopperIds: []string{placed.ShopperId},
		OrderIds:   []string{placed.OrderId},
		HoldKeys:   []*jorvikv1.HoldKey{{ShopperId: placed.ShopperId, OrderId: placed.OrderId}},
	}
	if placed.CouponCode != "" {
		request.CouponCodes = []string{placed.CouponCode}
	}
	sendRead(w, (*order.Service).ReadSnapshot, request)
}

func (w *workload) listRows() {
	snapshotTS, pageSize := w.drawSnapshotTS(), drawElement[int32](w.Random(), 3, 20, 0)
	switch w.Random().IntN(6) {
	case 0:
		sendRead(w, concatenatePages((*order.Service).ListItems), &jorvikv1.ListItemsRequest{SnapshotTs: snapshotTS, PageSize: pageSize})
	case 1:
		sendRead(w, concatenatePages((*order.Service).ListAccounts), &jorvikv1.ListAccountsRequest{SnapshotTs: snapshotTS, PageSize: pageSize})
	case 2:
		sendRead(w, concatenatePages((*order.Service).ListCoupons), &jorvikv1.ListCouponsRequest{SnapshotTs: snapshotTS, PageSize: pageSize})
	case 3:
		sendRead(w, concatenatePages((*order.Service).ListHolds), &jorvikv1.ListHoldsRequest{SnapshotTs: snapshotTS, PageSize: pageSize})
	default:
		sendRead(w, concatenatePages((*order.Service).ListOrders), &jorvikv1.ListOrdersRequest{
			SnapshotTs: snapshotTS,
			PageSize:   pageSize,
			ShopperId:  drawElement(w.Random(), "", w.drawShopperID()),
			ItemId:     drawElement(w.Random(), "", "", w.drawItemID()),
			SaleId:     drawElement(w.Random(), "", "", "sale"),
			State:      drawElement(w.Random(), 0, 0, jorvikv1.OrderState_ORDER_STATE_HELD, jorvikv1.OrderState_ORDER_STATE_CANCELLED, jorvikv1.OrderState_ORDER_STATE_EXPIRED),
		})
	}
}

func getSaleSummary(service *order.Service, request *jorvikv1.GetSaleSummaryRequest, done func(*jorvikv1.GetSaleSummaryResponse, error)) {
	service.GetSaleSummary(context.Background(), request, done)
}

func (w *workload) summarizeSale() {
	request := &jorvikv1.GetSaleSummaryRequest{SaleId: drawElement(w.Random(), "sale", w.getCurrentSaleID()), SnapshotTs: w.drawSnapshotTS()}
	sendRead(w, getSaleSummary, request)
}

// getCurrentSaleID changes during a run, so that a sale begins after others' orders are stored.
func (w *workload) getCurrentSaleID() string { return formatID("sale", len(w.orders)/40) }

type snapshotResponse interface {
	proto.Message
	GetSnapshotTs() uint64
}

func sendRead[Request proto.Message, Response snapshotResponse](w *workload, read method[Request, Response], request Request) {
	sendCall(w, read, request, func(response Response, err error) {
		switch status.Code(err) {
		case codes.OK:
			pathSnapshotRead.Record()
			w.timestamps = append(w.timestamps, response.GetSnapshotTs())
		case codes.OutOfRange:
			pathSnapshotOutOfRange.Record()
		}
	})
}

func (w *workload) listEverything() {
	listUntilComplete(w, (*order.Service).ListOrders, &jorvikv1.ListOrdersRequest{})
	listUntilComplete(w, (*order.Service).ListHolds, &jorvikv1.ListHoldsRequest{})
	listUntilComplete(w, (*order.Service).ListItems, &jorvikv1.ListItemsRequest{})
	listUntilComplete(w, (*order.Service).ListAccounts, &jorvikv1.ListAccountsRequest{})
	listUntilComplete(w, (*order.Service).ListCoupons, &jorvikv1.ListCouponsRequest{})
	listUntilComplete(w, (*order.Service).ListLedgerEntries, &jorvikv1.ListLedgerEntriesRequest{})
}

// listOnEveryReplica has each replica lead in turn, so that the checker sees
// the state of followers too.
func (w *workload) listOnEveryReplica() {
	for index := range replicationFactor {
		for _, leader := range w.cluster.findLeaders() {
			leader.requestTransfer(leader.Descriptor.Replicas[index%len(leader.Descriptor.Replicas)])
		}
		w.RunFor(pollInterval)
		w.listEverything()
		w.waitForCalls()
	}
}

// listUntilComplete starts again if a short retention expires the snapshot between pages.
func listUntilComplete[Request proto.Message, Response pageResponse](w *workload, listPage method[Request, Response], request Request) {
	sendUntilFinal(w, concatenatePages(listPage), request, func(_ Response, err error) {
		if status.Code(err) == codes.OutOfRange {
			listUntilComplete(w, listPage, request)
		}
	})
}
