package write

import (
	"sync"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/rules"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// PlacementBatch holds the requests of one call of PlaceOrders in any form, and receives their results.
// Its methods are called concurrently, and must not block.
type PlacementBatch interface {
	GetOrderCount() int
	GetOrderID(index int) string
	// GetRequest returns a request, which it may build in buffer.
	GetRequest(index int, buffer *RequestBuffer) *jorvikv1.PlaceOrderRequest
	// FinishPlacement is called once for each index, in any order.
	FinishPlacement(index int, orderID string, outcome schema.Outcome, err error)
}

// RequestBuffer is the memory of one decoded request at a time.
type RequestBuffer struct {
	Request jorvikv1.PlaceOrderRequest
	// Lines are the messages that Request has used so far.
	Lines []*jorvikv1.OrderLine
}

// DecodedPlacements is a PlacementBatch of messages.
type DecodedPlacements struct {
	Requests []*jorvikv1.PlaceOrderRequest
	Finish   func(index int, outcome schema.Outcome, err error)
}

// GetOrderCount implements PlacementBatch.
func (d *DecodedPlacements) GetOrderCount() int { return len(d.Requests) }

// GetOrderID implements PlacementBatch.
func (d *DecodedPlacements) GetOrderID(index int) string { return d.Requests[index].OrderId }

// GetRequest implements PlacementBatch.
func (d *DecodedPlacements) GetRequest(index int, _ *RequestBuffer) *jorvikv1.PlaceOrderRequest {
	return d.Requests[index]
}

// FinishPlacement implements PlacementBatch.
func (d *DecodedPlacements) FinishPlacement(index int, _ string, outcome schema.Outcome, err error) {
	d.Finish(index, outcome, err)
}

// Quota says what the caller of a batch may use. The zero value has no limit, and shares with all other zero values.
type Quota struct {
	Caller *flow.Caller
	// The last ExcessCount orders are refused with ExcessError.
	ExcessCount int
	ExcessError error
}

// PlaceOrder implements OrderService.PlaceOrder.
func (w *Writer) PlaceOrder(request *jorvikv1.PlaceOrderRequest, done func(*jorvikv1.PlaceOrderResponse, error)) {
	finish := func(_ int, outcome schema.Outcome, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(outcome.BuildPlacementResponse(), nil)
	}
	w.PlaceOrders(&DecodedPlacements{Requests: []*jorvikv1.PlaceOrderRequest{request}, Finish: finish}, Quota{})
}

// FailPlacements finishes the orders of batch from start on with err.
func FailPlacements(batch PlacementBatch, start int, err error) {
	for index := start; index < batch.GetOrderCount(); index++ {
		batch.FinishPlacement(index, batch.GetOrderID(index), schema.Outcome{}, err)
	}
}

// PlaceOrders places each request in its own transaction, unless it is a copy (copies.go).
// It allocates for the batch, and not for each valid, new request.
func (w *Writer) PlaceOrders(batch PlacementBatch, quota Quota) {
	if w.Coordinator.IsOverloaded(quota.Caller) {
		FailPlacements(batch, 0, apierror.ErrOverloaded)
		return
	}
	placements := make([]placement, batch.GetOrderCount()-quota.ExcessCount)
	FailPlacements(batch, len(placements), quota.ExcessError)
	call := &placementCall{writer: w, batch: batch, caller: quota.Caller}
	for index := range placements {
		p := &placements[index]
		p.placementCall, p.index, p.orderID = call, index, batch.GetOrderID(index)
		if p.hash = xxhash.Sum64String(p.orderID); index < prefetch.GroupSize {
			prefetch.Object(w.copies.getBucket(p.hash))
		}
	}
	w.Coordinator.SubmitSequence(len(placements), func(yield func(*txn.Transaction) bool) {
		scratch := takeScratch()
		defer scratches.Put(scratch)
		for index := range placements {
			if ahead := index + prefetch.GroupSize; ahead < len(placements) {
				prefetch.Object(w.copies.getBucket(placements[ahead].hash))
			}
			p, request := &placements[index], batch.GetRequest(index, &scratch.request)
			if err := rules.ValidatePlacement(request); err != nil {
				batch.FinishPlacement(index, p.orderID, schema.Outcome{}, err)
			} else if w.registerPlacement(p) {
				yield(&p.buildTransaction(scratch, request)[0])
			}
		}
	})
}

// scratch is the memory in which one transaction at a time is built. It is reused, and so stays in the CPU cache.
type scratch struct {
	request     RequestBuffer
	order       schema.OrderBuffer
	keys        schema.Arena
	mutations   []kv.Mutation
	transaction [1]txn.Transaction
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

func takeScratch() *scratch { return scratches.Get().(*scratch) }

// placementCall is what the orders of one call of PlaceOrders share.
type placementCall struct {
	writer *Writer
	batch  PlacementBatch
	caller *flow.Caller
}

// placement is the txn.Handler of one order.
type placement struct {
	*placementCall
	index   int
	orderID string
	hash    uint64 // Of the order ID.
	// next follows in copyBucket.submitted, and link is the pointer to this placement there.
	next *placement
	link **placement
}

// buildTransaction returns one transaction, which is valid until scratch is used again.
func (p *placement) buildTransaction(scratch *scratch, request *jorvikv1.PlaceOrderRequest) []txn.Transaction {
	scratch.keys.Buffer = scratch.keys.Buffer[:0]
	scratch.mutations = rules.AppendPlacementMutations(scratch.mutations[:0], &scratch.keys, request)
	scratch.transaction[0] = txn.Transaction{
		Mutations: scratch.mutations, MayCommitFast: true, Class: txn.ClassFaultInjected, Caller: p.caller, Handler: p,
	}
	return scratch.transaction[:]
}

func (p *placement) submit() {
	scratch := takeScratch()
	defer scratches.Put(scratch)
	p.writer.Coordinator.Submit(p.buildTransaction(scratch, p.batch.GetRequest(p.index, &scratch.request)))
}

func (p *placement) BuildFence(mutationIndex int, failure kv.Status) []byte {
	scratch := takeScratch()
	defer scratches.Put(scratch)
	return rules.BuildRejectionFence(p.batch.GetRequest(p.index, &scratch.request), mutationIndex, failure)
}

// Prefetch implements txn.Prefetcher.
func (p *placement) Prefetch(depth int) {
	if depth == 0 {
		prefetch.Object(p)
		return
	}
	prefetch.Object(p.writer.copies.getBucket(p.hash))
	const typicalRequestSize = 96 // An encoded request usually starts with its ID.
	prefetch.Range(uintptr(unsafe.Pointer(unsafe.StringData(p.orderID))), typicalRequestSize)
}

func (p *placement) Finish(result txn.Result) {
	p.writer.unregisterPlacement(p, result)
	decided := rules.DecodeDecision(p.orderID, result)
	if result.IsOwnFence { // It has the fingerprint of the request.
		p.batch.FinishPlacement(p.index, p.orderID, decided.Outcome, decided.Err)
		return
	}
	p.answer(&decided)
}

func (p *placement) answer(decided *rules.Decision) {
	outcome, err := decided.Outcome, decided.Err
	if decided.HasContents() {
		scratch := takeScratch()
		outcome, err = decided.GetAnswer(p.batch.GetRequest(p.index, &scratch.request))
		scratches.Put(scratch)
	}
	p.batch.FinishPlacement(p.index, p.orderID, outcome, err)
}
