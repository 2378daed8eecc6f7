package write

import (
	"sync"

	"github.com/cespare/xxhash/v2"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/rules"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// PlacementHandler receives the results of PlaceOrders.
type PlacementHandler interface {
	// FinishPlacement is called once for each index of requests, concurrently and
	// in any order. It must not block.
	FinishPlacement(index int, outcome schema.Outcome, err error)
}

// PlacementFunc adapts a function to PlacementHandler.
type PlacementFunc func(index int, outcome schema.Outcome, err error)

// FinishPlacement calls f.
func (f PlacementFunc) FinishPlacement(index int, outcome schema.Outcome, err error) {
	f(index, outcome, err)
}

// PlaceOrder implements OrderService.PlaceOrder.
func (w *Writer) PlaceOrder(request *jorvikv1.PlaceOrderRequest, done func(*jorvikv1.PlaceOrderResponse, error)) {
	w.PlaceOrders([]*jorvikv1.PlaceOrderRequest{request}, PlacementFunc(func(_ int, outcome schema.Outcome, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(outcome.BuildPlacementResponse(), nil)
	}))
}

// PlaceOrders places each request in its own transaction, unless it is a copy (copies.go).
// The number of its allocations does not depend on the number of valid, new requests.
func (w *Writer) PlaceOrders(requests []*jorvikv1.PlaceOrderRequest, handler PlacementHandler) {
	if w.Coordinator.IsOverloaded() {
		for index := range requests {
			handler.FinishPlacement(index, schema.Outcome{}, apierror.ErrOverloaded)
		}
		return
	}
	placements := make([]placement, 0, len(requests))
	for index, request := range requests {
		if err := rules.ValidatePlacement(request); err != nil {
			handler.FinishPlacement(index, schema.Outcome{}, err)
			continue
		}
		placements = append(placements, placement{
			writer: w, request: request, handler: handler, index: index, hash: xxhash.Sum64String(request.OrderId),
		})
	}
	submitted := make([]*placement, 0, len(placements))
	for index := range placements {
		if ahead := index + prefetch.GroupSize; ahead < len(placements) {
			prefetch.Object(w.copies.getBucket(placements[ahead].hash))
		}
		if p := &placements[index]; w.registerPlacement(p) {
			submitted = append(submitted, p)
		}
	}
	if len(submitted) > 0 {
		w.submitPlacements(submitted)
	}
}

// placementScratch is the memory in which the transactions of one Submit are built. It is reused, and so stays in the CPU cache.
type placementScratch struct {
	transactions []txn.Transaction
	mutations    []kv.Mutation
	keys         schema.Arena
}

var placementScratches sync.Pool

// takePlacementScratch returns a scratch with room for placementCount typical orders.
func takePlacementScratch(placementCount int) *placementScratch {
	const typicalMutationCount, typicalKeyBytes = 5, 512
	if scratch, isPooled := placementScratches.Get().(*placementScratch); isPooled && cap(scratch.transactions) >= placementCount {
		return scratch
	}
	return &placementScratch{
		transactions: make([]txn.Transaction, 0, placementCount),
		mutations:    make([]kv.Mutation, 0, typicalMutationCount*placementCount),
		keys:         schema.Arena{Buffer: make([]byte, 0, typicalKeyBytes*placementCount)},
	}
}

func (w *Writer) submitPlacements(placements []*placement) {
	scratch := takePlacementScratch(len(placements))
	transactions, mutations := scratch.transactions[:0], scratch.mutations[:0]
	scratch.keys.Buffer = scratch.keys.Buffer[:0]
	for _, p := range placements {
		start := len(mutations)
		mutations = rules.AppendPlacementMutations(mutations, &scratch.keys, p.request)
		transactions = append(transactions, txn.Transaction{Mutations: mutations[start:], MayCommitFast: true, Class: txn.ClassFaultInjected, Handler: p})
	}
	w.Coordinator.Submit(transactions)
	clear(transactions) // A handler keeps its whole message in memory.
	scratch.transactions, scratch.mutations = transactions, mutations
	placementScratches.Put(scratch)
}

// placement is the txn.Handler of one order.
type placement struct {
	writer  *Writer
	request *jorvikv1.PlaceOrderRequest
	handler PlacementHandler
	index   int
	hash    uint64     // Of the order ID.
	next    *placement // In copyBucket.submitted.
}

func (p *placement) BuildFence(mutationIndex int, failure kv.Status) []byte {
	return rules.BuildRejectionFence(p.request, mutationIndex, failure)
}

// Prefetch implements txn.Prefetcher.
func (p *placement) Prefetch(depth int) {
	if depth == 0 {
		prefetch.Object(p)
	} else {
		prefetch.Object(p.writer.copies.getBucket(p.hash))
	}
}

func (p *placement) Finish(result txn.Result) {
	p.writer.unregisterPlacement(p, result)
	decided := rules.DecodeDecision(p.request.OrderId, result)
	p.answer(&decided)
}

func (p *placement) answer(decided *rules.Decision) {
	outcome, err := decided.GetAnswer(p.request)
	p.handler.FinishPlacement(p.index, outcome, err)
}
