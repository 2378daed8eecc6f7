package sim

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/test/sim/history"
)

// reservedID names an item and an account that only probe orders use.
const reservedID = "reserved"

// reservedAmount is their initial stock and balance.
const reservedAmount = 1000

var (
	pathOrderCommitted = coverage.NewPath("sim_order_committed")
	pathOrderRejected  = coverage.NewPath("sim_order_rejected")
	pathOrderAborted   = coverage.NewPath("sim_order_aborted")
	pathOrderUnknown   = coverage.NewPath("sim_order_unknown")
)

// workload is the clients of a run, and their history.
type workload struct {
	*simulation
	cluster *cluster
	history history.History

	mix       []func()
	isRunning bool

	orders []*jorvikv1.PlaceOrderRequest
	// adjustments each repeat one adjustment until its result is final.
	adjustments []func()
	// timestamps are those of commits and snapshots, in the order of their answers.
	timestamps []uint64

	retryingCount int
	lastRetryErr  error
}

func newWorkload(c *cluster) *workload {
	w := &workload{simulation: c.simulation, cluster: c}
	w.history.SnapshotsMayExpire = w.scenario.expiresSnapshots()
	w.history.GetTime = w.Now
	w.mix = append(drawMix(w.Random(), []weightedAction{
		{8, w.placeNewOrder},
		{2, w.placeDuplicateOrder},
		{1, w.placeConflictingOrder},
		{1, w.resolveOrder},
		{1, w.lookUpOutcome},
		{1, w.captureOrder},
		{2, w.cancelOrder},
		{1, w.refundOrder},
		{1, w.releaseOrder},
		{1, w.extendHold},
		{2, w.adjustStock},
		{1, w.adjustBalance},
		{1, w.setAvailability},
		{1, w.revokeCoupons},
		{1, w.blockAccounts},
		{1, w.reduceStock},
		{1, w.listLedger},
		{1, w.createRows},
		{4, w.readSnapshot},
		{1, w.listRows},
		{1, w.summarizeSale},
		{1, w.listChanges},
	}), w.placeNewOrder, w.placeNewOrder, w.placeNewOrder, w.readSnapshot)
	return w
}

// drawID returns an identifier below count, favoring low ones. Index count is
// absent from the initial catalog, and createRows may create it later.
func (w *workload) drawID(prefix string, count int) string {
	index := min(w.Random().IntN(count), w.Random().IntN(count))
	if w.DrawBool(0.03) {
		index = count
	}
	return formatID(prefix, index)
}

func formatID(prefix string, index int) string { return fmt.Sprintf("%s-%d", prefix, index) }

func (w *workload) drawItemID() string     { return w.drawID("item", w.scenario.itemCount) }
func (w *workload) drawShopperID() string  { return w.drawID("shopper", w.scenario.shopperCount) }
func (w *workload) drawCouponCode() string { return w.drawID("coupon", w.scenario.couponCount) }

// drawOrder favors recent orders, whose placement may still be in flight.
func (w *workload) drawOrder() *jorvikv1.PlaceOrderRequest {
	if len(w.orders) == 0 {
		w.placeNewOrder()
	}
	maxAge := min(len(w.orders), drawElement(w.Random(), 1, 5, len(w.orders)))
	return w.orders[len(w.orders)-1-w.Random().IntN(maxAge)]
}

func (w *workload) loadCatalog() {
	w.waitUntil("the open phase, as a gateway's first write does", func() error {
		_, err := waitForResult(w.simulation, w.cluster.gateways[0].service.OpenCluster)
		return err
	})
	items := []*jorvikv1.Item{{ItemId: reservedID, Stock: reservedAmount}}
	accounts := []*jorvikv1.Account{{ShopperId: reservedID, Balance: reservedAmount}}
	var couponCodes []string
	for index := range w.scenario.itemCount {
		items = append(items, &jorvikv1.Item{ItemId: formatID("item", index), Stock: w.Random().Int64N(w.scenario.maxStock + 1)})
	}
	for index := range w.scenario.shopperCount {
		accounts = append(accounts, &jorvikv1.Account{ShopperId: formatID("shopper", index), Balance: w.Random().Int64N(w.scenario.maxBalance + 1)})
	}
	for index := range w.scenario.couponCount {
		couponCodes = append(couponCodes, formatID("coupon", index))
	}
	sendUntilFinal(w, (*order.Service).CreateItems, &jorvikv1.CreateItemsRequest{Items: items}, ignoreAnswer)
	sendUntilFinal(w, (*order.Service).CreateAccounts, &jorvikv1.CreateAccountsRequest{Accounts: accounts}, ignoreAnswer)
	sendUntilFinal(w, (*order.Service).CreateCoupons, &jorvikv1.CreateCouponsRequest{CouponCodes: couponCodes}, ignoreAnswer)
	w.waitForCalls()
}

func (w *workload) startTraffic() {
	w.isRunning = true
	isRunning := func() bool { return w.isRunning }
	w.repeatWhile(isRunning, w.scenario.faultDuration/time.Duration(w.scenario.operationCount), w.startOperation)
	w.repeatWhile(isRunning, w.scenario.faultDuration/4, w.startBurst)
	for range w.Random().IntN(3) {
		w.startConsumer()
	}
}

func (w *workload) stopTraffic() { w.isRunning = false }

func (w *workload) startOperation() {
	if w.isRunning {
		drawElement(w.Random(), w.mix...)()
	}
}

// startBurst starts operations close enough together to contend.
func (w *workload) startBurst() {
	spread := drawElement(w.Random(), 0, 2*time.Millisecond, 20*time.Millisecond)
	for range 1 + w.Random().IntN(w.scenario.maxBurstSize) {
		w.After(w.DrawDuration(0, spread), w.startOperation)
	}
}

func (w *workload) drawContents(orderID string) *jorvikv1.PlaceOrderRequest {
	request := &jorvikv1.PlaceOrderRequest{
		OrderId:   orderID,
		ShopperId: w.drawShopperID(),
		Amount:    w.Random().Int64N(20),
		SaleId:    drawElement(w.Random(), "", "sale", w.getCurrentSaleID()),
	}
	request.IsFree = request.Amount == 0
	if w.scenario.maxHoldTimeout > 0 && w.DrawBool(0.6) {
		request.HoldTimeoutMs = 1 + uint32(w.DrawDuration(0, w.scenario.maxHoldTimeout>>w.Random().IntN(4)).Milliseconds())
	}
	if w.DrawBool(w.scenario.couponRate) {
		request.CouponCode = w.drawCouponCode()
	}
	for _, itemID := range drawDistinct(1+w.Random().IntN(w.scenario.maxLineCount), w.drawItemID) {
		line := &jorvikv1.OrderLine{ItemId: itemID, Quantity: drawElement[int64](w.Random(), 1, 1, 1, 2, 3)}
		if w.DrawBool(w.scenario.limitRate) {
			line.PerShopperLimit = 1 + w.Random().Int64N(5)
		}
		request.Lines = append(request.Lines, line)
	}
	if w.DrawBool(0.3) {
		for _, line := range request.Lines {
			line.Amount = new(request.Amount / int64(len(request.Lines)))
		}
		*request.Lines[0].Amount += request.Amount % int64(len(request.Lines))
	}
	if w.DrawBool(0.2) {
		request.Metadata = map[string]string{"channel": drawElement(w.Random(), "", "app"), drawElement(w.Random(), "a", "z"): "1"}
	}
	return request
}

// drawNewOrderID often returns a UUID, which has its own stored form.
func (w *workload) drawNewOrderID() string {
	if w.DrawBool(0.5) {
		return fmt.Sprintf("%08x-0000-4000-8000-%012d", w.Random().Uint32(), len(w.orders))
	}
	return formatID("order", len(w.orders))
}

func (w *workload) placeNewOrder() {
	request := w.drawContents(w.drawNewOrderID())
	w.orders = append(w.orders, request)
	w.placeOrder(request)
}

// placeDuplicateOrder shuffles the lines, whose order is not part of the contents.
func (w *workload) placeDuplicateOrder() {
	duplicate := proto.CloneOf(w.drawOrder())
	lines := duplicate.Lines
	w.Random().Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
	w.placeOrder(duplicate)
}

// placeConflictingOrder reuses an ID, mostly with only one field changed (S8).
func (w *workload) placeConflictingOrder() {
	request := proto.CloneOf(w.drawOrder())
	other := w.drawContents(request.OrderId)
	drawElement(w.Random(),
		func() { request = other },
		func() { request.ShopperId = other.ShopperId },
		func() { request.CouponCode = other.CouponCode },
		func() { request.SaleId = other.SaleId },
		func() { request.Amount, request.IsFree = other.Amount, other.IsFree; removeLineAmounts(request) },
		func() { removeLineAmounts(request) },
		func() { request.Metadata = other.Metadata },
		func() { request.HoldTimeoutMs = other.HoldTimeoutMs },
		func() { request.Lines = other.Lines; removeLineAmounts(request) },
		func() { request.Lines[0].Quantity++ },
		func() { request.Lines[0].PerShopperLimit++ },
	)()
	w.placeOrder(request)
}

func removeLineAmounts(request *jorvikv1.PlaceOrderRequest) {
	for _, line := range request.Lines {
		line.Amount = nil
	}
}

// placeOrder reacts to an unknown outcome as clients do: by repeating the call,
// by resolving the order, or not at all.
func (w *workload) placeOrder(request *jorvikv1.PlaceOrderRequest) {
	sendCall(w, (*order.Service).PlaceOrder, request, func(response *jorvikv1.PlaceOrderResponse, err error) {
		w.recordOutcome(request, response.GetOutcome())
		if !history.IsRetryable(err) {
			return
		}
		pathOrderUnknown.Record()
		w.After(w.DrawDuration(0, drawElement(w.Random(), time.Millisecond, 300*time.Millisecond)), func() {
			switch {
			case !w.isRunning:
			case w.DrawBool(0.6):
				w.placeOrder(request)
			case w.DrawBool(0.5):
				sendOnce(w, (*order.Service).ResolveOrder, &jorvikv1.ResolveOrderRequest{OrderId: request.OrderId})
			}
		})
	})
}

func (w *workload) recordOutcome(request *jorvikv1.PlaceOrderRequest, outcome *jorvikv1.Outcome) {
	switch outcome.GetStatus() {
	case jorvikv1.OutcomeStatus_OUTCOME_STATUS_COMMITTED:
		pathOrderCommitted.Record()
		w.timestamps = append(w.timestamps, outcome.CommitTs)
		w.closeNearExpiry(request)
		w.changeNearExpiry(request, keyspace.Timestamp(outcome.CommitTs))
		if w.DrawBool(w.scenario.readAfterCommitRate) {
			w.readEffects(request)
		}
	case jorvikv1.OutcomeStatus_OUTCOME_STATUS_REJECTED:
		if pathOrderRejected.Record(); w.isRunning && w.DrawBool(0.1) {
			w.lookUpState(request) // The fence may still be unsent (S35).
		}
	case jorvikv1.OutcomeStatus_OUTCOME_STATUS_ABORTED:
		pathOrderAborted.Record()
	}
}

func (w *workload) resolveOrder() {
	sendOnce(w, (*order.Service).ResolveOrder, &jorvikv1.ResolveOrderRequest{OrderId: w.drawOrder().OrderId})
}

func (w *workload) lookUpOutcome() {
	sendOnce(w, (*order.Service).GetOutcome, &jorvikv1.GetOutcomeRequest{OrderId: w.drawOrder().OrderId})
}

func (w *workload) captureOrder() {
	if placement := w.drawOrder(); w.DrawBool(0.5) {
		w.captureAndLookUp(placement)
	} else {
		w.closeOrder(placement.OrderId, true)
	}
}

func (w *workload) cancelOrder() { w.closeOrder(w.drawOrder().OrderId, false) }

// closeOrder captures or cancels an order, often in a race with another such call.
func (w *workload) closeOrder(orderID string, isCapture bool) {
	if isCapture {
		sendOnce(w, (*order.Service).CaptureOrder, &jorvikv1.CaptureOrderRequest{OrderId: orderID})
	} else {
		sendOnce(w, (*order.Service).CancelOrder, &jorvikv1.CancelOrderRequest{OrderId: orderID})
	}
	if w.DrawBool(0.3) {
		w.closeOrder(orderID, w.DrawBool(0.5))
	}
}

func (w *workload) adjustStock() {
	startAdjustment(w, (*order.Service).AdjustStock, &jorvikv1.AdjustStockRequest{
		RequestId: formatID("adjustment", len(w.adjustments)), ItemId: w.drawItemID(), Delta: w.Random().Int64N(12) - 3,
	})
}

func (w *workload) adjustBalance() {
	startAdjustment(w, (*order.Service).AdjustBalance, &jorvikv1.AdjustBalanceRequest{
		RequestId: formatID("adjustment", len(w.adjustments)), ShopperId: w.drawShopperID(), Delta: w.Random().Int64N(120) - 30,
	})
}

func startAdjustment[Request, Response proto.Message](w *workload, adjust method[Request, Response], request Request) {
	w.adjustments = append(w.adjustments, func() { sendUntilFinal(w, adjust, request, ignoreAnswer) })
	sendOnce(w, adjust, request)
	if w.DrawBool(0.3) {
		sendOnce(w, adjust, request)
	}
}

// createRows creates an existing row, or races to create the one that the catalog lacks.
func (w *workload) createRows() {
	drawIndex := func(count int) int { return drawElement(w.Random(), 0, count) }
	switch w.Random().IntN(3) {
	case 0:
		item := &jorvikv1.Item{ItemId: formatID("item", drawIndex(w.scenario.itemCount)), Stock: w.Random().Int64N(10)}
		sendOnce(w, (*order.Service).CreateItems, &jorvikv1.CreateItemsRequest{Items: []*jorvikv1.Item{item}})
	case 1:
		account := &jorvikv1.Account{ShopperId: formatID("shopper", drawIndex(w.scenario.shopperCount)), Balance: w.Random().Int64N(100)}
		sendOnce(w, (*order.Service).CreateAccounts, &jorvikv1.CreateAccountsRequest{Accounts: []*jorvikv1.Account{account}})
	default:
		code := formatID("coupon", drawIndex(w.scenario.couponCount))
		sendOnce(w, (*order.Service).CreateCoupons, &jorvikv1.CreateCouponsRequest{CouponCodes: []string{code}})
	}
}

// addProbeOrder returns a new order for which the checker accepts no rejection.
func (w *workload) addProbeOrder() *jorvikv1.PlaceOrderRequest {
	probe := &jorvikv1.PlaceOrderRequest{
		OrderId: formatID("order", len(w.orders)), ShopperId: reservedID, Amount: 1,
		Lines: []*jorvikv1.OrderLine{{ItemId: reservedID, Quantity: 1}},
	}
	w.orders = append(w.orders, probe)
	return probe
}

// resolveEverything completes the history on a healed cluster, and requires a new order to commit.
func (w *workload) resolveEverything() {
	for _, request := range w.orders {
		sendUntilFinal(w, (*order.Service).ResolveOrder, &jorvikv1.ResolveOrderRequest{OrderId: request.OrderId}, ignoreAnswer)
	}
	for _, repeatAdjustment := range w.adjustments {
		repeatAdjustment()
	}
	sendUntilFinal(w, (*order.Service).PlaceOrder, w.addProbeOrder(), ignoreAnswer)
	w.waitForCalls()
	w.waitForExpiries()
	w.listEverything()
	// A consumer that was absent for all the faults.
	w.resumeFrom(w.drawCursor())
	w.waitForCalls()
}
