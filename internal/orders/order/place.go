package order

import (
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
)

// PlacementHandler receives the results of PlaceOrders.
type PlacementHandler interface {
	// FinishPlacement is called once for each index of requests, concurrently and
	// in any order. It must not block.
	FinishPlacement(index int, outcome Outcome, err error)
}

// PlacementFunc adapts a function to PlacementHandler.
type PlacementFunc func(index int, outcome Outcome, err error)

// FinishPlacement calls f.
func (f PlacementFunc) FinishPlacement(index int, outcome Outcome, err error) { f(index, outcome, err) }

// PlaceOrder implements OrderService.PlaceOrder.
func (s *Service) PlaceOrder(request *jorvikv1.PlaceOrderRequest, done func(*jorvikv1.PlaceOrderResponse, error)) {
	s.PlaceOrders([]*jorvikv1.PlaceOrderRequest{request}, PlacementFunc(func(_ int, outcome Outcome, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(outcome.BuildPlacementResponse(), nil)
	}))
}

// PlaceOrders places each request in its own transaction, unless it is a copy (copies.go).
// The number of its allocations does not depend on the number of valid, new requests.
func (s *Service) PlaceOrders(requests []*jorvikv1.PlaceOrderRequest, handler PlacementHandler) {
	if s.Coordinator.IsOverloaded() {
		for index := range requests {
			handler.FinishPlacement(index, Outcome{}, ErrOverloaded)
		}
		return
	}
	placements := make([]placement, 0, len(requests))
	for index, request := range requests {
		if err := validatePlacement(request); err != nil {
			handler.FinishPlacement(index, Outcome{}, err)
			continue
		}
		placements = append(placements, placement{service: s, request: request, handler: handler, index: index, hash: xxhash.Sum64String(request.OrderId)})
	}
	submitted := make([]*placement, 0, len(placements))
	for index := range placements {
		if ahead := index + prefetch.GroupSize; ahead < len(placements) {
			prefetch.Object(s.copies.getBucket(placements[ahead].hash))
		}
		if p := &placements[index]; s.registerPlacement(p) {
			submitted = append(submitted, p)
		}
	}
	if len(submitted) > 0 {
		s.submitPlacements(submitted)
	}
}

func (s *Service) submitPlacements(placements []*placement) {
	var mutationCount, byteCount int
	for _, p := range placements {
		requestMutationCount, requestByteCount := measurePlacement(p.request)
		mutationCount += requestMutationCount
		byteCount += requestByteCount
	}
	transactions := make([]txn.Transaction, len(placements))
	mutations := make([]kv.Mutation, 0, mutationCount)
	keys := arena{buffer: make([]byte, 0, byteCount)}
	for index := range placements {
		start := len(mutations)
		mutations = appendPlacementMutations(mutations, &keys, placements[index].request)
		transactions[index] = txn.Transaction{
			Mutations:     slices.Clip(mutations[start:]),
			MayCommitFast: true,
			Class:         txn.ClassFaultInjected,
			Handler:       placements[index],
		}
	}
	s.Coordinator.Submit(transactions)
}

// measurePlacement returns the number of mutations of request, and an upper
// bound on the size of their keys and values.
func measurePlacement(request *jorvikv1.PlaceOrderRequest) (mutationCount, byteCount int) {
	const (
		keyOverhead    = keyspace.PrefixSize + 2
		recordOverhead = 1 + 5 + 3*2 + 9
		holdSize       = 1 + 9
		lineOverhead   = 2 + 2*9
	)
	mutationCount = 3 + len(request.Lines)
	if request.CouponCode != "" {
		mutationCount++
	}
	byteCount = recordOverhead + holdSize + 2*len(request.OrderId) + 3*len(request.ShopperId) + 2*len(request.CouponCode) + len(request.SaleId)
	for _, line := range request.Lines {
		byteCount += lineOverhead + 2*len(line.ItemId)
		if line.PerShopperLimit > 0 {
			mutationCount++
			byteCount += len(request.ShopperId) + len(request.SaleId) + len(line.ItemId)
		}
	}
	return mutationCount, byteCount + mutationCount*keyOverhead
}

// appendPlacementMutations appends, in this order: the record, each line's
// stock, the coupon if any, the balance, the hold, and the purchased counter of
// each line with a limit. classifyRejection depends on the order.
func appendPlacementMutations(mutations []kv.Mutation, a *arena, request *jorvikv1.PlaceOrderRequest) []kv.Mutation {
	orderKey := a.buildKey(TableOrder, request.OrderId)
	record := a.commit(appendHeldRecord(a.buffer, request))
	hold := a.commit(appendHold(a.buffer, stateHeld, request.Amount))
	mutations = append(mutations, kv.Mutation{Kind: kv.Insert, Key: orderKey, Value: record})
	for _, line := range request.Lines {
		stock := newAddition(a.buildKey(TableStock, line.ItemId), -line.Quantity)
		stock.MayExhaust = true
		mutations = append(mutations, stock)
	}
	if request.CouponCode != "" {
		mutations = append(mutations, kv.Mutation{
			Kind:  kv.CompareAndPut,
			Key:   a.buildKey(TableCoupon, request.CouponCode),
			Value: orderKey[keyspace.PrefixSize:],
		})
	}
	mutations = append(mutations,
		newAddition(a.buildKey(TableShopper, request.ShopperId), -request.Amount),
		kv.Mutation{Kind: kv.InsertDependent, Key: a.buildHoldKey(request.ShopperId, request.OrderId), Value: hold})
	for _, line := range request.Lines {
		if line.PerShopperLimit > 0 {
			key := a.buildPurchasedKey(request.ShopperId, request.SaleId, line.ItemId)
			mutations = append(mutations, kv.Mutation{Kind: kv.AddOrCreate, Key: key, Delta: line.Quantity, Bound: line.PerShopperLimit})
		}
	}
	return mutations
}

// newAddition returns an Add that keeps its counter within [0, MaxInt64].
func newAddition(key []byte, delta int64) kv.Mutation {
	if delta < 0 {
		return kv.Mutation{Kind: kv.Add, Key: key, Delta: delta}
	}
	return kv.Mutation{Kind: kv.Add, Key: key, Delta: delta, Bound: math.MaxInt64}
}

// placement is the txn.Handler of one order.
type placement struct {
	service *Service
	request *jorvikv1.PlaceOrderRequest
	handler PlacementHandler
	index   int
	hash    uint64     // Of the order ID.
	next    *placement // In copyBucket.submitted.
}

func (p *placement) BuildFence(mutationIndex int, failure kv.Status) []byte {
	reason, itemID := classifyRejection(p.request, mutationIndex, failure)
	if reason == jorvikv1.RejectReason_REJECT_REASON_UNSPECIFIED {
		return nil
	}
	return encodeRejectionFence(reason, p.request, itemID)
}

// classifyRejection returns the business rule behind a failed mutation, or
// UNSPECIFIED for the record and the hold, which have none.
func classifyRejection(request *jorvikv1.PlaceOrderRequest, mutationIndex int, failure kv.Status) (reason jorvikv1.RejectReason, itemID string) {
	selectReason := func(ifAbsent, otherwise jorvikv1.RejectReason) jorvikv1.RejectReason {
		switch failure {
		case kv.StatusNotFound:
			return ifAbsent
		case kv.StatusReserved:
			return jorvikv1.RejectReason_REJECT_REASON_STOCK_RESERVED
		case kv.StatusClosed:
			return jorvikv1.RejectReason_REJECT_REASON_NOT_ON_SALE
		default:
			return otherwise
		}
	}
	balanceIndex := 1 + len(request.Lines)
	if request.CouponCode != "" {
		balanceIndex++
	}
	switch {
	case mutationIndex == 0:
		return jorvikv1.RejectReason_REJECT_REASON_UNSPECIFIED, ""
	case mutationIndex <= len(request.Lines):
		return selectReason(jorvikv1.RejectReason_REJECT_REASON_ITEM_NOT_FOUND, jorvikv1.RejectReason_REJECT_REASON_SOLD_OUT), request.Lines[mutationIndex-1].ItemId
	case mutationIndex < balanceIndex:
		return selectReason(jorvikv1.RejectReason_REJECT_REASON_COUPON_NOT_FOUND, jorvikv1.RejectReason_REJECT_REASON_COUPON_REDEEMED), ""
	case mutationIndex == balanceIndex:
		return selectReason(jorvikv1.RejectReason_REJECT_REASON_ACCOUNT_NOT_FOUND, jorvikv1.RejectReason_REJECT_REASON_INSUFFICIENT_FUNDS), ""
	}
	purchasedIndex := balanceIndex + 1
	for _, line := range request.Lines {
		if line.PerShopperLimit > 0 {
			if purchasedIndex++; purchasedIndex == mutationIndex {
				return jorvikv1.RejectReason_REJECT_REASON_LIMIT_EXCEEDED, line.ItemId
			}
		}
	}
	return jorvikv1.RejectReason_REJECT_REASON_UNSPECIFIED, ""
}

func (p *placement) Finish(result txn.Result) {
	p.service.unregisterPlacement(p, result)
	decided := decodeDecision(p.request.OrderId, result)
	p.answer(&decided)
}

func (p *placement) answer(decided *decision) {
	outcome, err := decided.getAnswer(p.request)
	p.handler.FinishPlacement(p.index, outcome, err)
}

func newReusedIdentifierError(field, identifier string) error {
	return status.Errorf(codes.AlreadyExists, "%s %q belongs to a request with different contents", field, identifier)
}
