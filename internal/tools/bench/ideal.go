package bench

import "time"

// idealStore answers the orders of all workers at their due times, one after another. Its own commits
// are captured, cancelled or left to expire as the workload says, and their units return without delay.
type idealStore struct {
	spec     *Spec
	workers  []idealWorker
	stock    []int64
	returns  map[int64][]int64 // The global indexes of the orders that return their units, by millisecond.
	nextMs   int64             // The first millisecond whose returns have not been applied.
	restocks int64             // The global number of the next restock.

	committedCount int64
	sold           []int64 // Units by item, including those that returned.
	isSoldOut      []bool  // The item has rejected an order.
}

// idealWorker has the accounts and coupons of one worker. A table that the workload cannot exhaust is nil.
type idealWorker struct {
	*generator
	spent      []int64
	isRedeemed []bool
	purchased  map[purchase]int32
}

type purchase struct{ shopper, item int32 }

// hasIdealStore reports whether the schedule alone determines the returns. The orders of capture_rate
// and cancel_rate depend on the timing of the answers.
func (s Spec) hasIdealStore() bool {
	return s.CancelRate == 0 && (s.CaptureRate == 0 || !s.awaitsExpiry())
}

func runIdealStore(run RunIdentity) *idealStore {
	first := newGenerator(Config{Spec: run.Spec, Prefix: run.Prefix, Seed: run.Seed, FirstOrder: run.FirstOrder, WorkerCount: run.WorkerCount})
	itemCount := run.Spec.Items
	s := &idealStore{
		spec: &run.Spec, returns: map[int64][]int64{},
		stock: make([]int64, itemCount), sold: make([]int64, itemCount), isSoldOut: make([]bool, itemCount),
	}
	for item := range s.stock {
		s.stock[item] = first.initialStock
	}
	for index := range run.WorkerCount {
		worker := idealWorker{generator: first.selectWorker(index)}
		if s.spec.Balance != nil {
			worker.spent = make([]int64, worker.accountCount)
		}
		if s.spec.sharesCoupons() {
			worker.isRedeemed = make([]bool, worker.couponCount)
		}
		if s.spec.PerShopperLimit > 0 {
			worker.purchased = map[purchase]int32{}
		}
		s.workers = append(s.workers, worker)
	}
	var o, returned order
	for global := range first.schedule.orderCount {
		if worker := s.generate(global, &o); o.original == o.index {
			s.applyReturns(o.due, &returned)
			s.placeOrder(worker, &o)
		}
	}
	return s
}

func (s *idealStore) locate(global int64) (worker *idealWorker, index int64) {
	return &s.workers[global%int64(len(s.workers))], global / int64(len(s.workers))
}

func (s *idealStore) generate(global int64, o *order) *idealWorker {
	worker, index := s.locate(global)
	worker.generate(index, o)
	return worker
}

// applyReturns applies the returns and restocks that are due at now. It overwrites scratch.
func (s *idealStore) applyReturns(now time.Duration, scratch *order) {
	for ; s.nextMs <= now.Milliseconds(); s.nextMs++ {
		for _, global := range s.returns[s.nextMs] {
			s.moveUnits(s.generate(global, scratch), scratch, -1)
		}
		delete(s.returns, s.nextMs)
	}
	for ; s.spec.RestockRate > 0; s.restocks++ {
		worker, number := s.locate(s.restocks)
		due := worker.getCallDue(s.spec.RestockRate, number)
		if due > now {
			return
		}
		s.stock[worker.pickItemAt(number, due)] += s.spec.RestockUnits
	}
}

func (s *idealStore) placeOrder(worker *idealWorker, o *order) {
	if !s.hasStock(o) || !worker.allowsOrder(o) {
		return
	}
	s.committedCount++
	s.moveUnits(worker, o, 1)
	for _, line := range o.lines {
		s.sold[line.item] += line.quantity
	}
	if worker.isRedeemed != nil {
		worker.isRedeemed[o.coupon] = true
	}
	kind, delay := worker.getPayment(o.index)
	if o.holdTimeoutMs > 0 && (kind == settlementNone || delay >= o.getHoldTimeout()) {
		kind, delay = settlementCancel, o.getHoldTimeout()
	}
	if kind == settlementCancel && o.due+delay < worker.schedule.duration {
		returnMs := max((o.due + delay).Milliseconds(), s.nextMs)
		s.returns[returnMs] = append(s.returns[returnMs], worker.toGlobal(o.index))
	}
}

func (s *idealStore) hasStock(o *order) bool {
	for _, line := range o.lines {
		if s.stock[line.item] < line.quantity {
			s.isSoldOut[line.item] = true
			return false
		}
	}
	return true
}

// allowsOrder checks the coupon, the funds and the purchase limits.
func (w *idealWorker) allowsOrder(o *order) bool {
	balance := w.getInitialBalance(o.shopper)
	if w.spent != nil {
		balance -= w.spent[o.shopper]
	}
	if balance < o.amount || w.isRedeemed != nil && w.isRedeemed[o.coupon] {
		return false
	}
	for _, line := range o.lines {
		if w.purchased != nil && int64(w.purchased[purchase{int32(o.shopper), int32(line.item)}])+line.quantity > w.Spec.PerShopperLimit {
			return false
		}
	}
	return true
}

// moveUnits applies o with sign 1, and undoes it with sign -1.
func (s *idealStore) moveUnits(worker *idealWorker, o *order, sign int64) {
	if worker.spent != nil {
		worker.spent[o.shopper] += sign * o.amount
	}
	for _, line := range o.lines {
		s.stock[line.item] -= sign * line.quantity
		if key := (purchase{int32(o.shopper), int32(line.item)}); worker.purchased != nil {
			if worker.purchased[key] += int32(sign * line.quantity); worker.purchased[key] == 0 {
				delete(worker.purchased, key)
			}
		}
	}
}
