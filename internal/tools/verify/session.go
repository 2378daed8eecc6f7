package verify

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/tools/gatewaypool"
)

const (
	sessionCallTimeout = 5 * time.Second
	// maxRepeatedReadAge limits the snapshots that sessions read. Reading an older one would extend its
	// lifetime, and keep the garbage collector away from the recording.
	maxRepeatedReadAge = 50 * time.Second
	// futureTS is a snapshot_ts that the oracle has not reached.
	futureTS = math.MaxInt64
)

// session is one simulated client, which makes a few calls. Only its own goroutine uses random.
type session struct {
	*Recording
	random *rand.Rand
}

// behaviors has what a session may do, with weights in parts per thousand.
var behaviors = []struct {
	weight int
	run    func(*session)
}{
	{158, (*session).placeWithRetries},
	{15, restrictToVersion4((*session).revokeCoupon)},
	{5, restrictToVersion4((*session).blockAccount)},
	{40, restrictToVersion4((*session).changeHold)},
	{2, restrictToVersion4((*session).summarizeSale)},
	{50, (*session).placeBatch},
	{80, (*session).placeAndRead},
	{60, (*session).placeTwice},
	{20, (*session).placeWithDifferentContents},
	{70, (*session).placeDuringOtherCall},
	{120, (*session).revisitOrder},
	{30, (*session).captureAndCancel},
	{80, (*session).adjust},
	{130, (*session).readFresh},
	{29, (*session).readOneRow},
	{1, (*session).listItems},
	{70, (*session).readOldSnapshot},
	{20, (*session).repeatRead},
	{3, (*session).readFutureSnapshot},
	{10, (*session).listOrders},
	{7, (*session).createExistingRow},
}

// restrictToVersion4 replaces run with an order until the cluster has version 4.
func restrictToVersion4(run func(*session)) func(*session) {
	return func(s *session) {
		if s.hasVersion4.Load() {
			run(s)
		} else {
			s.placeWithRetries()
		}
	}
}

func (s *session) run() {
	remainder := s.random.IntN(1000)
	for _, behavior := range behaviors {
		if remainder -= behavior.weight; remainder < 0 {
			behavior.run(s)
			return
		}
	}
}

func (s *session) pickGateway() int { return s.random.IntN(len(s.config.Connection.Addresses)) }

// pickTimeout is sometimes so short that the client leaves in the middle of the protocol.
func (s *session) pickTimeout() time.Duration {
	if s.random.IntN(20) == 0 {
		return s.pickDelay()
	}
	return sessionCallTimeout
}

// pickDelay spans the duration of a transaction on fast and on slow machines.
func (s *session) pickDelay() time.Duration {
	return time.Duration(s.random.Int64N(int64(time.Millisecond) << s.random.IntN(6)))
}

func (s *session) send(request proto.Message) *Call {
	return s.sendThrough(s.pickGateway(), s.pickTimeout(), request)
}

func (r *Recording) sendThrough(gateway int, timeout time.Duration, request proto.Message) *Call {
	ctx, cancel := context.WithTimeout(r.ctx, timeout)
	defer cancel()
	call := r.invoke(ctx, gateway, request)
	if ts := max(call.getOutcome().GetCommitTs(), call.getRecord().GetChangeTS(), call.getAdjustmentTS()); ts > r.catalogTS {
		// The commit must be absent from the first snapshot and present in the second.
		r.timestamps.add(func(int) uint64 { return ts - 1 })
		r.timestamps.add(func(int) uint64 { return ts })
	}
	return call
}

// sendConcurrently sends two requests through different gateways, with a short delay between them.
func (s *session) sendConcurrently(first, second proto.Message) {
	gateway, timeout := s.pickGateway(), s.pickTimeout()
	var group sync.WaitGroup
	group.Go(func() { s.sendThrough(gateway, timeout, first) })
	if s.random.IntN(2) == 0 {
		time.Sleep(s.pickDelay())
	}
	s.sendThrough((gateway+1)%len(s.config.Connection.Addresses), s.pickTimeout(), second)
	group.Wait()
}

func (s *session) placeWithRetries() {
	order := s.newOrder(s.random)
	for range 2 {
		if !gatewaypool.IsTransient(s.send(order).Code) {
			return
		}
	}
	s.send(&jorvikv1.ResolveOrderRequest{OrderId: order.OrderId})
}

func (s *session) placeBatch() {
	var orders []*jorvikv1.PlaceOrderRequest
	for range 2 + s.random.IntN(14) {
		orders = append(orders, s.newOrder(s.random))
	}
	orders = append(orders, s.orders.pick(s.random)) // Often a duplicate within the batch.
	ctx, cancel := context.WithTimeout(s.ctx, s.pickTimeout())
	defer cancel()
	s.placeOnStream(ctx, s.pickGateway(), orders)
}

func (s *session) placeAndRead() {
	order := s.newOrder(s.random)
	s.send(order)
	s.send(newRead(order))
}

func (s *session) placeTwice() {
	order := s.newOrder(s.random)
	reordered := proto.CloneOf(order)
	slices.Reverse(reordered.Lines)
	s.sendConcurrently(order, reordered)
}

func (s *session) placeWithDifferentContents() {
	order := s.newOrder(s.random)
	other := proto.CloneOf(order)
	switch s.random.IntN(5) {
	case 0:
		if other.Amount, other.IsFree = other.Amount+1, false; other.Lines[0].Amount != nil {
			*other.Lines[0].Amount++
		}
	case 1:
		other.Lines[0].Quantity++
	case 2:
		other.SaleId += "-other"
	case 3:
		if s.hasVersion4.Load() {
			other.Metadata = map[string]string{"channel": "other"}
		}
	default:
		other.CouponCode = s.formatID("coupon", s.random.IntN(s.couponCount))
	}
	s.sendConcurrently(order, other)
}

func (s *session) placeDuringOtherCall() {
	order := s.newOrder(s.random)
	s.sendConcurrently(order, s.pickOrderCall(order))
	s.send(s.pickOrderCall(order))
}

func (s *session) pickOrderCall(order *jorvikv1.PlaceOrderRequest) proto.Message {
	calls := [...]proto.Message{
		order,
		&jorvikv1.ResolveOrderRequest{OrderId: order.OrderId},
		&jorvikv1.GetOutcomeRequest{OrderId: order.OrderId},
		&jorvikv1.CaptureOrderRequest{OrderId: order.OrderId},
		&jorvikv1.CancelOrderRequest{OrderId: order.OrderId},
	}
	return calls[s.random.IntN(len(calls))]
}

func (s *session) revisitOrder() { s.send(s.pickOrderCall(s.orders.pick(s.random))) }

func (s *session) captureAndCancel() {
	order := s.orders.pick(s.random)
	calls := [...]proto.Message{&jorvikv1.CaptureOrderRequest{OrderId: order.OrderId}, &jorvikv1.CancelOrderRequest{OrderId: order.OrderId}}
	s.sendConcurrently(calls[s.random.IntN(2)], calls[s.random.IntN(2)])
	s.send(newRead(order))
}

func (s *session) adjust() {
	request := s.newAdjustment(s.random)
	if s.random.IntN(3) == 0 {
		s.sendConcurrently(request, request)
	} else {
		s.send(request)
	}
}

func (s *session) newRecentRead() *jorvikv1.ReadSnapshotRequest {
	return newRead(s.orders.pick(s.random), s.orders.pick(s.random), s.orders.pick(s.random))
}

func (s *session) readFresh() {
	call := s.send(s.newRecentRead())
	if ts := call.getSnapshotTS(); ts != 0 {
		s.timestamps.add(func(int) uint64 { return ts })
		s.freshReads.add(call)
	}
}

func (s *session) readOneRow() {
	order := s.orders.pick(s.random)
	if s.random.IntN(2) == 0 {
		s.send(&jorvikv1.GetOrderRequest{OrderId: order.OrderId})
	} else {
		s.send(&jorvikv1.GetItemRequest{ItemId: order.Lines[0].ItemId})
	}
}

// listItems scans a whole table, across the boundaries of its shards.
func (s *session) listItems() {
	s.send(&jorvikv1.ListItemsRequest{PageSize: 500 + s.random.Int32N(5000), PartitionCount: 1 + s.random.Uint32N(3)})
}

func (s *session) readOldSnapshot() {
	read := s.newRecentRead()
	if read.SnapshotTs = s.timestamps.pick(s.random); time.Since(s.epoch) < maxRepeatedReadAge && s.random.IntN(20) == 0 {
		read.SnapshotTs = s.catalogTS
	}
	s.send(read)
}

func (s *session) repeatRead() {
	if read := s.freshReads.pickSince(s.random, time.Since(s.epoch)-maxRepeatedReadAge); read != nil {
		s.send(read)
	}
}

func (s *session) readFutureSnapshot() {
	read := s.newRecentRead()
	read.SnapshotTs = futureTS
	s.send(read)
}

// pickOrdinaryShopper returns one with few orders and ledger entries, whose listings keep the history small.
func (s *session) pickOrdinaryShopper() string {
	return s.formatID("shopper", underfundedCount+limitedCount+s.random.IntN(accountCount-underfundedCount-limitedCount))
}

func (s *session) listOrders() {
	s.send(&jorvikv1.ListOrdersRequest{ShopperId: s.pickOrdinaryShopper(), PageSize: 1 + s.random.Int32N(20)})
}

func (s *session) summarizeSale() {
	for range 10 {
		if saleID := s.orders.pick(s.random).SaleId; saleID != "" {
			s.send(&jorvikv1.GetSaleSummaryRequest{SaleId: saleID})
			return
		}
	}
}

// createExistingRow must change nothing.
func (s *session) createExistingRow() {
	order := s.orders.pick(s.random)
	_, hasItem := s.catalog.Stock[order.Lines[0].ItemId]
	_, hasAccount := s.catalog.Balances[order.ShopperId]
	switch {
	case s.catalog.Coupons[order.CouponCode]:
		s.send(&jorvikv1.CreateCouponsRequest{CouponCodes: []string{order.CouponCode}})
	case hasItem && s.random.IntN(2) == 0:
		s.send(&jorvikv1.CreateItemsRequest{Items: []*jorvikv1.Item{{ItemId: order.Lines[0].ItemId, Stock: 777}}})
	case hasAccount:
		s.send(&jorvikv1.CreateAccountsRequest{Accounts: []*jorvikv1.Account{{ShopperId: order.ShopperId, Balance: 777}}})
	}
}
