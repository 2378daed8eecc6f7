package write

import (
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/ordertest"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
	"github.com/jorvik-market/jorvik/internal/testkit/testruntime"
)

var (
	committedResult = txn.Result{Status: kv.StatusCommitted, CommitTS: 5}
	heldResult      = txn.Result{Status: kv.StatusExists, CommitTS: 5, Value: schema.AppendHeldRecord(nil, ordertest.NewRequest("a", 1))}
	cancelledResult = txn.Result{Status: kv.StatusExists, CommitTS: 7, Value: schema.AppendFinalRecord(nil, kv.Row{CommitTS: 5, Value: heldResult.Value}, schema.StateCancelled)}
	notFoundResult  = txn.Result{Status: kv.StatusNotFound}
)

// copyFixture is a coordinator whose transactions and lookups finish when the test says so.
type copyFixture struct {
	Coordinator
	t            *testing.T
	simulator    *simenv.Simulator
	service      *Writer
	transactions []txn.Transaction
	lookups      []func(txn.Result)
	// answers has a state, a reject reason or an error code for each request, or "" while it waits.
	answers []string
}

func newCopyFixture(t *testing.T) *copyFixture {
	f := &copyFixture{t: t, simulator: simenv.New(1, simenv.Config{})}
	f.service = newSimulatedWriter(f.simulator, f)
	return f
}

func (f *copyFixture) IsOverloaded(*flow.Caller) bool { return false }

func (f *copyFixture) Submit(transactions []txn.Transaction) {
	f.transactions = append(f.transactions, transactions...)
}

func (f *copyFixture) Inspect(_ []byte, done func(txn.Result)) { f.lookups = append(f.lookups, done) }

func (f *copyFixture) placeOrder(orderID string, amount int64) {
	index := len(f.answers)
	f.answers = append(f.answers, "")
	f.service.PlaceOrder(ordertest.NewRequest(orderID, amount), func(response *jorvikv1.PlaceOrderResponse, err error) {
		require.Empty(f.t, f.answers[index])
		switch {
		case err != nil:
			f.answers[index] = status.Code(err).String()
		case response.Outcome.CommitTs == 5:
			f.answers[index] = response.State.String()
		default:
			f.answers[index] = response.Outcome.RejectReason.String()
		}
	})
}

// finishTransaction requires that one transaction is all that is in progress.
func (f *copyFixture) finishTransaction(result txn.Result) {
	require.Len(f.t, f.transactions, 1)
	require.Empty(f.t, f.lookups)
	handler := f.transactions[0].Handler
	f.transactions = nil
	handler.Finish(result)
}

// finishLookup requires that one lookup is all that is in progress.
func (f *copyFixture) finishLookup(result txn.Result) {
	require.Len(f.t, f.lookups, 1)
	require.Empty(f.t, f.transactions)
	done := f.lookups[0]
	f.lookups = nil
	done(result)
}

func (f *copyFixture) requireFinished(expected ...string) {
	require.Equal(f.t, expected, f.answers)
	require.Zero(f.t, len(f.transactions)+len(f.lookups))
	require.Zero(f.t, f.service.copies.copyCount.Load())
	require.Zero(f.t, f.service.copies.lookupCount.Load())
}

const (
	answerHeld      = "ORDER_STATE_HELD"
	answerCancelled = "ORDER_STATE_CANCELLED"
	answerSoldOut   = "REJECT_REASON_SOLD_OUT"
	answerReused    = "AlreadyExists"
	answerRefused   = "ResourceExhausted"
	answerUnknown   = "Unavailable"
)

func TestCopiesShareOneTransactionAndOneLookup(t *testing.T) {
	f := newCopyFixture(t)
	for _, amount := range []int64{1, 1, 2, 1} {
		f.placeOrder("a", amount)
	}
	f.finishTransaction(committedResult)
	f.finishLookup(cancelledResult)
	f.requireFinished(answerHeld, answerCancelled, answerReused, answerCancelled)
}

func TestRepeatTakesStateFromLookupSentAfterItsArrival(t *testing.T) {
	f := newCopyFixture(t)
	f.placeOrder("a", 1)
	f.finishTransaction(committedResult)
	f.placeOrder("a", 1)
	f.placeOrder("a", 1)
	f.placeOrder("a", 1)
	f.finishLookup(heldResult)
	f.finishLookup(cancelledResult)
	f.requireFinished(answerHeld, answerHeld, answerCancelled, answerCancelled)
}

func TestRejectionAnswersCopiesWithSameContents(t *testing.T) {
	f := newCopyFixture(t)
	for _, amount := range []int64{1, 2, 1} {
		f.placeOrder("a", amount)
	}
	f.finishTransaction(txn.Result{Status: kv.StatusFenced, Value: f.transactions[0].Handler.BuildFence(1, kv.StatusOutOfBounds)})
	f.requireFinished(answerSoldOut, answerReused, answerSoldOut)
}

func TestOldestCopyIsSubmittedIfTheOrderHasNoOutcome(t *testing.T) {
	f := newCopyFixture(t)
	for _, amount := range []int64{2, 1, 2} {
		f.placeOrder("a", amount)
	}
	f.finishTransaction(txn.Result{Err: txn.ErrUnavailable})
	f.finishLookup(notFoundResult)
	require.Equal(t, heldResult.Value, f.transactions[0].Mutations[0].Value)
	f.finishTransaction(committedResult)
	f.finishLookup(heldResult)
	f.requireFinished(answerUnknown, answerHeld, answerReused)
}

func TestRefusalCoversCopiesAndIsNotRemembered(t *testing.T) {
	f := newCopyFixture(t)
	f.placeOrder("a", 1)
	f.placeOrder("a", 1)
	f.finishTransaction(txn.Result{Err: txn.ErrOverloaded})
	f.placeOrder("a", 1)
	f.finishTransaction(committedResult)
	f.requireFinished(answerRefused, answerRefused, answerHeld)
}

func TestExpiredCopyIsRefusedAndNeverSubmitted(t *testing.T) {
	f := newCopyFixture(t)
	f.placeOrder("a", 1)
	f.placeOrder("a", 1)
	f.simulator.RunFor(copyTimeout / 2)
	f.placeOrder("a", 1)
	f.simulator.RunFor(copyTimeout/2 + 2*copyExpiryInterval)
	require.Equal(t, []string{"", answerRefused, ""}, f.answers)
	f.finishTransaction(txn.Result{Err: txn.ErrUnavailable})
	f.simulator.RunFor(copyTimeout / 2)
	f.finishLookup(notFoundResult)
	f.requireFinished(answerUnknown, answerRefused, answerRefused)
}

func TestLookupOfExpiredCopyAnswersNoLaterCopy(t *testing.T) {
	f := newCopyFixture(t)
	f.placeOrder("a", 1)
	f.finishTransaction(committedResult)
	f.placeOrder("a", 1)
	f.simulator.RunFor(copyTimeout + time.Second)
	f.placeOrder("a", 1)
	f.finishLookup(heldResult)
	f.finishLookup(cancelledResult)
	f.requireFinished(answerHeld, answerRefused, answerCancelled)
}

func TestWaitingCopiesAreBounded(t *testing.T) {
	f := newCopyFixture(t)
	const orderCount = maxCopyCount / maxCopiesPerOrder
	for order := range orderCount {
		for range 1 + maxCopiesPerOrder + 1 {
			f.placeOrder(fmt.Sprint(order), 1)
		}
		require.Equal(t, []string{"", answerRefused}, f.answers[len(f.answers)-2:])
	}
	f.placeOrder("a", 1)
	f.placeOrder("a", 1)
	require.Equal(t, []string{"", answerRefused}, f.answers[len(f.answers)-2:])
	require.Len(t, f.transactions, orderCount+1)
}

func TestRepeatsBeyondTheLookupLimitAreRefused(t *testing.T) {
	f := newCopyFixture(t)
	for order := range maxLookupCount + 1 {
		f.placeOrder(fmt.Sprint(order), 1)
		f.finishTransaction(committedResult)
	}
	for order := range maxLookupCount + 1 {
		f.placeOrder(fmt.Sprint(order), 1)
	}
	require.Len(t, f.lookups, maxLookupCount)
	require.Equal(t, []string{"", answerRefused}, f.answers[len(f.answers)-2:])
	f.placeOrder("new", 1)
	require.Len(t, f.transactions, 1)
}

// concurrentCoordinator commits every transaction, and answers on other goroutines.
type concurrentCoordinator struct {
	Coordinator
	transactionCount atomic.Int64
}

func (*concurrentCoordinator) IsOverloaded(*flow.Caller) bool { return false }

func (c *concurrentCoordinator) Submit(transactions []txn.Transaction) {
	c.transactionCount.Add(int64(len(transactions)))
	for _, transaction := range transactions {
		go transaction.Handler.Finish(committedResult)
	}
}

func (*concurrentCoordinator) Inspect(_ []byte, done func(txn.Result)) { go done(heldResult) }

func TestConcurrentCopiesStartOneTransactionPerOrder(t *testing.T) {
	const orderCount, senderCount, roundCount = 5, 8, 200
	coordinator := &concurrentCoordinator{}
	service := newRealTimeWriter(t, unbatchedCoordinator{coordinator})
	var unanswered sync.WaitGroup
	unanswered.Add(senderCount * roundCount)
	for range senderCount {
		go func() {
			for round := range roundCount {
				service.PlaceOrder(ordertest.NewRequest(fmt.Sprint(round%orderCount), 1), func(_ *jorvikv1.PlaceOrderResponse, err error) {
					// A starved process may exceed copyTimeout.
					assert.Contains(t, []codes.Code{codes.OK, codes.ResourceExhausted}, status.Code(err))
					unanswered.Done()
				})
			}
		}()
	}
	unanswered.Wait()
	require.EqualValues(t, orderCount, coordinator.transactionCount.Load())
}

// immediateCoordinator commits every transaction before SubmitSequence returns.
type immediateCoordinator struct{ Coordinator }

func (immediateCoordinator) IsOverloaded(*flow.Caller) bool { return false }

func (immediateCoordinator) SubmitSequence(_ int, transactions iter.Seq[*txn.Transaction]) {
	for transaction := range transactions {
		transaction.Handler.Finish(committedResult)
	}
}

// newBatchPlacer returns a function that places batchSize orders. It cycles through orderCount IDs.
func newBatchPlacer(service *Writer, name string, batchSize, orderCount int) func() {
	const idSize = 36
	var text []byte
	for order := range orderCount {
		text = fmt.Appendf(text, "%16s%20d", name, order)
	}
	orderIDs, offset := string(text), 0
	requests := make([]*jorvikv1.PlaceOrderRequest, batchSize)
	for index := range requests {
		requests[index] = ordertest.NewRequest("", 1)
	}
	batch := &DecodedPlacements{Requests: requests, Finish: func(int, schema.Outcome, error) {}}
	return func() {
		for _, request := range requests {
			request.OrderId, offset = orderIDs[offset:offset+idSize], (offset+idSize)%len(orderIDs)
		}
		service.PlaceOrders(batch, Quota{})
	}
}

func TestAllocationCountIsIndependentOfBatchSize(t *testing.T) {
	service := newRealTimeWriter(t, immediateCoordinator{})
	const maxAllocationCount = 5.0
	if !testruntime.HasRaceDetector {
		require.LessOrEqual(t, testing.AllocsPerRun(10, newBatchPlacer(service, "test", 1000, 11_000)), maxAllocationCount)
		return
	}
	// With the race detector, a sync.Pool drops a quarter of its items at random, so only the lowest count is stable.
	const maxRunCount = 300
	placeBatch, lowestCount := newBatchPlacer(service, "test", 1000, 2*maxRunCount*1000), math.Inf(1)
	for run := 0; run < maxRunCount && lowestCount > maxAllocationCount; run++ {
		lowestCount = min(lowestCount, testing.AllocsPerRun(1, placeBatch))
	}
	require.LessOrEqual(t, lowestCount, maxAllocationCount)
}

// BenchmarkPlaceOrders measures validation, the copy table and the mutations. With -cpu above 1,
// the goroutines share the table.
func BenchmarkPlaceOrders(b *testing.B) {
	const batchSize = 1000
	service := newRealTimeWriter(b, immediateCoordinator{})
	placers := make(chan func(), runtime.GOMAXPROCS(0))
	for number := range cap(placers) {
		// The table forgets an ID before it is used again.
		placers <- newBatchPlacer(service, fmt.Sprint(number), batchSize, 8*copyBucketCount*recentTagCount)
	}
	b.ReportAllocs()
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		for placeBatch := <-placers; iterations.Next(); {
			placeBatch()
		}
	})
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())*float64(cap(placers))/float64(b.N*batchSize), "ns/order")
}

// BenchmarkCopyTable measures what the table adds to an order that is no copy, with 10,000 in
// progress for each goroutine, and without the prefetching of a batch.
func BenchmarkCopyTable(b *testing.B) {
	service := newRealTimeWriter(b, nil)
	b.ReportAllocs()
	b.RunParallel(func(iterations *testing.PB) {
		placements := make([]placement, 10_000)
		for index := 0; iterations.Next(); index++ {
			p := &placements[index%len(placements)]
			if p.hash != 0 {
				service.unregisterPlacement(p, committedResult)
			}
			if p.hash = rand.Uint64(); !service.registerPlacement(p) {
				b.Error("a new order was taken for a copy")
				return
			}
		}
	})
}
