package bench

import (
	"slices"
	"sync"
	"time"
)

// paymentTick is the resolution of payment delays. The payments of one tick share their messages.
const paymentTick = 2 * time.Millisecond

// getPayment returns how an order ends if it commits, and the time from its answer to that call.
func (g *generator) getPayment(original int64) (settlement, time.Duration) {
	source := random(mixBits(^g.Seed) ^ mixBits(uint64(g.FirstOrder+g.toGlobal(original))))
	kind := settlementNone
	if fraction := source.nextFraction(); fraction < g.Spec.CaptureFraction {
		kind = settlementCapture
	} else if fraction < g.Spec.CaptureFraction+g.Spec.CancelFraction {
		kind = settlementCancel
	}
	low, high := g.Spec.getPaymentDelays()
	return kind, low + time.Duration(source.nextBelow(int64(high-low)+1))
}

// payment is a settlement that is not due yet.
type payment struct {
	order committedOrder
	kind  settlement
	due   time.Duration
}

// paymentQueue holds the orders of capture_fraction and cancel_fraction until their calls are due.
type paymentQueue struct {
	mutex    sync.Mutex
	byTick   map[int64]*[settlementNone][]committedOrder
	nextTick int64 // The first that has not been taken.
	isClosed bool  // No payment will be added.
}

func (q *paymentQueue) add(payments []payment) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, each := range payments {
		tick := max(int64((each.due+paymentTick-1)/paymentTick), q.nextTick)
		orders := q.byTick[tick]
		if orders == nil {
			orders = new([settlementNone][]committedOrder)
			q.byTick[tick] = orders
		}
		orders[each.kind] = append(orders[each.kind], each.order)
	}
}

func (q *paymentQueue) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isClosed = true
}

// take removes the orders of tick, which must be q.nextTick.
func (q *paymentQueue) take(tick int64) (orders [settlementNone][]committedOrder, isLast bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if stored := q.byTick[tick]; stored != nil {
		orders = *stored
		delete(q.byTick, tick)
	}
	q.nextTick = tick + 1
	return orders, q.isClosed && len(q.byTick) == 0
}

// sendPayments sends each payment once it is due, until the queue is closed and empty.
func (r *run) sendPayments() {
	batchSize := 1
	if r.Interface == InterfaceStream || r.callClient != nil {
		batchSize = maxCallsPerBatch
	}
	var callers [settlementNone]*caller
	for kind := range callers {
		callers[kind] = r.newCaller(r.newSettlements(settlement(kind), batchSize))
		defer callers[kind].finish()
	}
	var gathered [settlementNone][]call
	for tick := int64(0); ; tick++ {
		due := time.Duration(tick) * paymentTick
		r.sleepUntil(due)
		ordersByKind, isLast := r.payments.take(tick)
		for kind, orders := range ordersByKind {
			calls := slices.Grow(gathered[kind], len(orders))
			for _, held := range orders {
				calls = append(calls, call{number: held.index, due: due, order: held})
			}
			// As in the Go client, slow calls gather for longer. They count from their own tick.
			if r.Interface == InterfaceStream && !isLast && len(calls) > 0 && len(calls) < maxCallsPerBatch/2 &&
				due+paymentTick-calls[0].due <= callers[kind].latency.GetGatherTime() {
				gathered[kind] = calls
				continue
			}
			gathered[kind] = nil
			callers[kind].submit(calls)
		}
		if isLast {
			return
		}
	}
}
