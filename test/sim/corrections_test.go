package sim

import (
	"slices"
	"time"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/orders/order"
)

var (
	pathCouponRevoked  = coverage.NewPath("sim_rejected_as_revoked")
	pathAccountBlocked = coverage.NewPath("sim_rejected_as_blocked")
	pathShortfallRead  = coverage.NewPath("sim_shortfall_read")
	pathLedgerListed   = coverage.NewPath("sim_ledger_entries_listed")
)

// revokeCoupons often races with an order for the coupon, and is followed by another.
func (w *workload) revokeCoupons() {
	request := &jorvikv1.RevokeCouponsRequest{CouponCodes: drawDistinct(1+w.Random().IntN(2), w.drawCouponCode)}
	redeem := func() {
		w.placeChangedOrder(func(placement *jorvikv1.PlaceOrderRequest) { placement.CouponCode = request.CouponCodes[0] })
	}
	if w.DrawBool(0.5) {
		redeem()
	}
	sendCall(w, (*order.Service).RevokeCoupons, request, func(*jorvikv1.RevokeCouponsResponse, error) { redeem() })
}

// blockAccounts blocks shoppers between two of their orders. It then unblocks them, so that most orders of a run can still commit.
func (w *workload) blockAccounts() {
	shopperIDs := drawDistinct(1+w.Random().IntN(3), w.drawShopperID)
	for index, isBlocked := range []bool{true, false} {
		w.After(time.Duration(index)*w.DrawDuration(0, drawElement(w.Random(), 10*time.Millisecond, 500*time.Millisecond)), func() {
			if !w.isRunning {
				return
			}
			startAdjustment(w, (*order.Service).SetAccountsBlocked, &jorvikv1.SetAccountsBlockedRequest{
				RequestId: formatID("adjustment", len(w.adjustments)), ShopperIds: shopperIDs, Blocked: isBlocked, Reason: "a reason",
			})
			w.After(w.DrawDuration(0, 20*time.Millisecond), func() {
				w.placeChangedOrder(func(placement *jorvikv1.PlaceOrderRequest) {
					if placement.ShopperId = shopperIDs[0]; w.DrawBool(0.3) {
						placement.Amount, placement.IsFree = 0, true
						for _, line := range placement.Lines {
							line.Amount = nil
						}
					}
				})
			})
		})
	}
}

// reduceStock removes about as many units as an item has, beside an order for it. It later returns them.
func (w *workload) reduceStock() {
	itemID, units := w.drawItemID(), 1+w.Random().Int64N(w.scenario.maxStock+1)>>w.Random().IntN(2)
	adjust := func(delta int64) {
		w.placeChangedOrder(func(placement *jorvikv1.PlaceOrderRequest) {
			placement.Lines = []*jorvikv1.OrderLine{{ItemId: itemID, Quantity: 1}}
		})
		startAdjustment(w, (*order.Service).AdjustStock, &jorvikv1.AdjustStockRequest{
			RequestId: formatID("adjustment", len(w.adjustments)), ItemId: itemID, Delta: delta, AllowShortfall: true,
		})
	}
	adjust(-units)
	w.After(w.DrawDuration(0, 500*time.Millisecond), func() {
		if w.isRunning {
			sendRead(w, (*order.Service).ReadSnapshot, &jorvikv1.ReadSnapshotRequest{ItemIds: []string{itemID}})
			adjust(units)
		}
	})
}

func (w *workload) placeChangedOrder(change func(*jorvikv1.PlaceOrderRequest)) {
	if w.isRunning {
		request := w.drawContents(w.drawNewOrderID())
		change(request)
		w.orders = append(w.orders, request)
		w.placeOrder(request)
	}
}

func (w *workload) listLedger() {
	request := &jorvikv1.ListLedgerEntriesRequest{
		SnapshotTs: w.drawSnapshotTS(), PageSize: drawElement[int32](w.Random(), 3, 0),
		ShopperId: drawElement(w.Random(), "", "", w.drawShopperID()),
		ItemId:    drawElement(w.Random(), "", "", w.drawItemID()),
		OrderId:   drawElement(w.Random(), "", "", "", w.drawOrder().OrderId),
	}
	if request.SnapshotTs == 0 && w.DrawBool(0.3) {
		request.ChangedAfterTs = w.drawCursor()
	}
	sendRead(w, concatenatePages((*order.Service).ListLedgerEntries), request)
}

// recordCorrectionPaths takes the response of any call.
func recordCorrectionPaths(response any) {
	switch response := response.(type) {
	case *jorvikv1.PlaceOrderResponse:
		if reason := response.GetOutcome().GetRejectReason(); reason == jorvikv1.RejectReason_REJECT_REASON_COUPON_REVOKED {
			pathCouponRevoked.Record()
		} else if reason == jorvikv1.RejectReason_REJECT_REASON_ACCOUNT_BLOCKED {
			pathAccountBlocked.Record()
		}
	case *jorvikv1.ReadSnapshotResponse:
		if slices.ContainsFunc(response.GetItems(), func(item *jorvikv1.Item) bool { return item.Shortfall > 0 }) {
			pathShortfallRead.Record()
		}
	case *jorvikv1.ListLedgerEntriesResponse:
		if len(response.GetEntries()) > 0 {
			pathLedgerListed.Record()
		}
	}
}
