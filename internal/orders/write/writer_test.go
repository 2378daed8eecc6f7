package write

import (
	"bytes"
	"fmt"
	"iter"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// unbatchedCoordinator passes each transaction and each lookup to a mock by itself. The mock may keep the mutations.
type unbatchedCoordinator struct{ Coordinator }

func (u unbatchedCoordinator) Submit(transactions []txn.Transaction) {
	for _, transaction := range transactions {
		transaction.Mutations = slices.Clone(transaction.Mutations)
		for index := range transaction.Mutations {
			mutation := &transaction.Mutations[index]
			mutation.Key, mutation.Value = bytes.Clone(mutation.Key), bytes.Clone(mutation.Value)
		}
		u.Coordinator.Submit([]txn.Transaction{transaction})
	}
}

func (u unbatchedCoordinator) SubmitSequence(_ int, transactions iter.Seq[*txn.Transaction]) {
	for transaction := range transactions {
		u.Submit([]txn.Transaction{*transaction})
	}
}

func (u unbatchedCoordinator) LookUp(lookups []*txn.Lookup) {
	for _, lookup := range lookups {
		done := func(result txn.Result) { lookup.Handler.HandleLookup(result, u) }
		if lookup.Fence == nil {
			u.Inspect(lookup.Key, done)
		} else {
			u.Fence(lookup.Key, lookup.Fence, done)
		}
	}
}

func newSimulatedWriter(simulator *simenv.Simulator, coordinator Coordinator) *Writer {
	runtime := simulator.AddHost("gateway").Start()
	return NewWriter(Config{Runtime: runtime, Loop: runtime.NewLoop("order"), Coordinator: unbatchedCoordinator{coordinator}})
}

func newRealTimeWriter(t testing.TB, coordinator Coordinator) *Writer {
	runtime := loop.NewSystem()
	writer := NewWriter(Config{Runtime: runtime, Loop: runtime.NewLoop("order"), Coordinator: coordinator})
	t.Cleanup(writer.Loop.Close)
	return writer
}

// refusingStore refuses the lookup of a key that contains "unavailable" after 2 s, and finds no other order.
type refusingStore struct {
	Coordinator
	*simenv.Simulator
}

func (refusingStore) IsOverloaded(*flow.Caller) bool { return false }

func (r refusingStore) Inspect(key []byte, done func(txn.Result)) {
	if bytes.Contains(key, []byte("unavailable")) {
		r.After(2*time.Second, func() { done(txn.Result{Err: apierror.ErrOverloaded}) })
	} else {
		r.After(time.Millisecond, func() { done(txn.Result{Status: kv.StatusNotFound}) })
	}
}

// contendedOrderStore has one captured order, which another refund changes before each transaction.
type contendedOrderStore struct {
	Coordinator
	*simenv.Simulator
}

func (c contendedOrderStore) Read(_ keyspace.Timestamp, _ [][]byte, done func(txn.ReadResult)) {
	record := schema.AppendFinalRecord(nil, kv.Row{CommitTS: 1, Value: heldResult.Value}, schema.StateCaptured)
	c.After(time.Millisecond, func() {
		done(txn.ReadResult{Rows: []kv.Row{{Kind: kv.RowValue, Value: record, CommitTS: keyspace.Timestamp(c.Now())}, {}}})
	})
}

func (contendedOrderStore) Submit(transactions []txn.Transaction) {
	transactions[0].Handler.Finish(txn.Result{Status: kv.StatusMismatch})
}

func TestRepeatedBatchReachesEveryHealthyOrder(t *testing.T) {
	const unavailableCount, healthyCount = 4 * MaxBatchConcurrency, 100
	c := simenv.New(1, simenv.Config{})
	writer := newSimulatedWriter(c, refusingStore{Simulator: c})
	var openIDs []string
	for index := range unavailableCount {
		openIDs = append(openIDs, fmt.Sprint("unavailable-", index))
	}
	for index := range healthyCount {
		openIDs = append(openIDs, fmt.Sprint("order-", index))
	}
	for range 10 {
		request := &jorvikv1.BatchCaptureOrdersRequest{OrderIds: openIDs}
		Batches{writer, math.MaxInt}.CaptureOrders(request, func(reply *BatchReply, err error) {
			require.NoError(t, err)
			openIDs = nil
			for index, result := range reply.ListResults() {
				if codes.Code(result.ErrorCode) != codes.NotFound {
					openIDs = append(openIDs, request.OrderIds[index])
				}
			}
		})
		c.RunFor(10 * time.Second)
	}
	require.Equal(t, unavailableCount, len(openIDs))
}

func TestContendedRefundIsRefusedWithinTheTimeout(t *testing.T) {
	c := simenv.New(1, simenv.Config{})
	writer := newSimulatedWriter(c, contendedOrderStore{Simulator: c})
	var failure error
	writer.NewAuthor("").RefundOrder(&jorvikv1.RefundOrderRequest{RequestId: "r", OrderId: "a", Amount: 1}, func(_ *jorvikv1.RefundOrderResponse, err error) { failure = err })
	c.RunFor(flow.TransactionTimeout)
	require.ErrorIs(t, failure, apierror.ErrOverloaded)
}
