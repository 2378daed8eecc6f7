package write

import (
	"math"
	"slices"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"
	"pgregory.net/rapid"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/ordertest"
	"github.com/jorvik-market/jorvik/internal/orders/rules"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// transactionRecorder is a coordinator that finishes no transaction. Every order is held, and
// every initial value is 1.
type transactionRecorder struct {
	Coordinator
	transactions []txn.Transaction
}

func (*transactionRecorder) IsOverloaded(*flow.Caller) bool { return false }

func (r *transactionRecorder) Submit(transactions []txn.Transaction) {
	r.transactions = append(r.transactions, transactions...)
}

func (*transactionRecorder) Inspect(key []byte, done func(txn.Result)) {
	if keyspace.Table(key[0]) != schema.TableOrder {
		done(txn.Result{Status: kv.StatusNotFound})
		return
	}
	done(heldResult)
}

// GetBackupTS makes every order a restored one.
func (*transactionRecorder) GetBackupTS(done func(keyspace.Timestamp, error)) {
	done(math.MaxUint64, nil)
}

func (*transactionRecorder) Fence(_, _ []byte, done func(txn.Result)) { done(heldResult) }

var timedHoldRow = kv.Row{Kind: kv.RowValue, CommitTS: 1, Value: schema.AppendHeldRecord(nil, &jorvikv1.PlaceOrderRequest{
	ShopperId: "shopper", Amount: 1, HoldTimeoutMs: 1000, Lines: []*jorvikv1.OrderLine{{ItemId: "item", Quantity: 1}},
})}

func (*transactionRecorder) Read(_ keyspace.Timestamp, keys [][]byte, done func(txn.ReadResult)) {
	if keyspace.Table(keys[0][0]) == schema.TableOrder {
		done(txn.ReadResult{Rows: []kv.Row{timedHoldRow, {}}})
		return
	}
	done(txn.ReadResult{Rows: slices.Repeat([]kv.Row{{Kind: kv.RowValue, Value: wire.AppendUvarint(nil, 1)}}, len(keys))})
}

func failOnAnswer[Response any](t require.TestingT) func(Response, error) {
	return func(_ Response, err error) { require.Fail(t, "answered without a transaction", "error: %v", err) }
}

// newCapture returns a capture that awaits its lookup.
func newCapture(t require.TestingT, writer *Writer, orderID string) *transition {
	finish := func(_ int, result *transitionResult) { failOnAnswer[any](t)(nil, result.err) }
	return &transition{
		Lookup: txn.Lookup{Key: schema.AppendKey(nil, schema.TableOrder, orderID)}, orderID: orderID,
		call: &transitionCall{writer: writer, target: schema.StateCaptured, finish: finish},
	}
}

func TestRecordImpliesExactlyThePrewrittenKeys(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		request := ordertest.DrawRequest(t)
		if rapid.Bool().Draw(t, "hasUUID") {
			request.OrderId = uuid.UUID(rapid.SliceOfN(rapid.Byte(), 16, 16).Draw(t, "uuid")).String()
		}
		service, recorder := newRecordedService()
		service.PlaceOrder(request, failOnAnswer[*jorvikv1.PlaceOrderResponse](t))
		mutations := recorder.transactions[0].Mutations
		var expected [][]byte
		for _, secondary := range mutations[1:] {
			expected = append(expected, secondary.Key)
			require.False(t, rules.FastLayout.PrimaryTable.Range().Contains(keyspace.GetPosition(secondary.Key)))
		}
		require.True(t, rules.FastLayout.PrimaryTable.Range().Contains(keyspace.GetPosition(mutations[0].Key)))

		actual, err := rules.FastLayout.ListSecondaryKeys(&kv.Lock{Mutation: mutations[0], Attempt: kv.Attempt{LeadingKeyIndex: 1}})
		require.NoError(t, err)
		require.Equal(t, expected, actual)

		holdKey := new(schema.Arena).BuildHoldKey(request.ShopperId, request.OrderId)
		actual, err = rules.FastLayout.ListSecondaryKeys(&kv.Lock{Mutation: mutations[0]})
		require.NoError(t, err)
		require.Equal(t, append(expected, holdKey), actual, "the keys of a lock from directory format 3")
	})
}

func TestCapturedRecordImpliesTheKeysAndTheDeadline(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		request := ordertest.DrawRequest(t)
		key, record := schema.AppendKey(nil, schema.TableOrder, request.OrderId), schema.AppendHeldRecord(nil, request)
		commitTS := keyspace.Timestamp(rapid.Uint64Range(1, 1<<60).Draw(t, "commitTS"))
		service, recorder := newRecordedService()
		capture := newCapture(t, service, request.OrderId)
		capture.HandleLookup(txn.Result{Status: kv.StatusExists, Value: record, CommitTS: commitTS}, service.Coordinator)
		submitted := recorder.transactions[0]
		require.Len(t, submitted.Mutations, 2)

		actualKeys, err := rules.FastLayout.ListSecondaryKeys(&kv.Lock{Mutation: submitted.Mutations[0]})
		require.NoError(t, err)
		require.Equal(t, [][]byte{submitted.Mutations[1].Key}, actualKeys)
		expectedDeadline, _ := schema.GetExpiry(key, record, commitTS)
		require.Equal(t, expectedDeadline, submitted.CommitDeadline)
		require.Equal(t, expectedDeadline, rules.FastLayout.GetCommitDeadline(submitted.Mutations[0].Value))
		require.Zero(t, rules.FastLayout.GetCommitDeadline(record))
	})
}

// Each of the others can make a failed condition true again, or has keys that its primary does not imply (S16).
func TestOnlyPlacementsAndTimelyCapturesMayCommitFast(t *testing.T) {
	s, recorder := newRecordedService()
	s.PlaceOrder(ordertest.NewRequest("a", 1), failOnAnswer[*jorvikv1.PlaceOrderResponse](t))
	s.CaptureOrder(&jorvikv1.CaptureOrderRequest{OrderId: "a"}, failOnAnswer[*jorvikv1.CaptureOrderResponse](t))
	require.True(t, recorder.transactions[0].MayCommitFast)
	require.True(t, recorder.transactions[1].MayCommitFast)

	for name, call := range map[string]func(){
		"late capture": func() {
			late := newCapture(t, s, "a")
			late.snapshotTS = math.MaxInt64
			late.HandleLookup(txn.Result{Status: kv.StatusExists, Value: timedHoldRow.Value, CommitTS: 1}, s.Coordinator)
		},
		"extension": func() {
			request := &jorvikv1.ExtendHoldRequest{OrderId: "a", ExpiresAt: &timestamppb.Timestamp{Seconds: 2}}
			s.ExtendHold(request, failOnAnswer[*jorvikv1.ExtendHoldResponse](t))
		},
		"release": func() {
			request := &jorvikv1.ReleaseOrderRequest{RequestId: "r", OrderId: "a", Amount: 1}
			s.NewAuthor("").ReleaseOrder(request, failOnAnswer[*jorvikv1.ReleaseOrderResponse](t))
		},
		"cancellation": func() {
			s.CancelOrder(&jorvikv1.CancelOrderRequest{OrderId: "a"}, failOnAnswer[*jorvikv1.CancelOrderResponse](t))
		},
		"restock": func() {
			s.NewAuthor("").AdjustStock(&jorvikv1.AdjustStockRequest{RequestId: "r", ItemId: "item", Delta: 1}, failOnAnswer[*jorvikv1.AdjustStockResponse](t))
		},
		"funding": func() {
			s.NewAuthor("").AdjustBalance(&jorvikv1.AdjustBalanceRequest{RequestId: "r", ShopperId: "shopper", Delta: 1}, failOnAnswer[*jorvikv1.AdjustBalanceResponse](t))
		},
		"availability": func() {
			s.NewAuthor("").SetAvailability(&jorvikv1.SetAvailabilityRequest{RequestId: "r", ItemIds: []string{"item"}, Paused: new(true)}, failOnAnswer[*jorvikv1.SetAvailabilityResponse](t))
		},
		"block": func() {
			request := &jorvikv1.SetAccountsBlockedRequest{RequestId: "r", ShopperIds: []string{"shopper"}}
			s.NewAuthor("").SetAccountsBlocked(request, failOnAnswer[*jorvikv1.SetAccountsBlockedResponse](t))
		},
		"revocation": func() {
			s.RevokeCoupons(&jorvikv1.RevokeCouponsRequest{CouponCodes: []string{"coupon"}}, failOnAnswer[*jorvikv1.RevokeCouponsResponse](t))
		},
		"creation": func() {
			s.CreateCoupons(&jorvikv1.CreateCouponsRequest{CouponCodes: []string{"coupon"}}, failOnAnswer[*jorvikv1.CreateCouponsResponse](t))
		},
	} {
		recorder.transactions = nil
		call()
		require.Len(t, recorder.transactions, 1, name)
		require.False(t, recorder.transactions[0].MayCommitFast, name)
	}
}

func TestAdjustmentsAndAvailabilityLockTheirPrimaryFirst(t *testing.T) {
	service, recorder := newRecordedService()
	service.NewAuthor("").AdjustStock(&jorvikv1.AdjustStockRequest{RequestId: "a", ItemId: "lamp", Delta: 1}, failOnAnswer[*jorvikv1.AdjustStockResponse](t))
	service.NewAuthor("").SetAvailability(&jorvikv1.SetAvailabilityRequest{RequestId: "b", ItemIds: []string{"lamp"}, Paused: new(true)}, failOnAnswer[*jorvikv1.SetAvailabilityResponse](t))
	require.Len(t, recorder.transactions, 2)
	for _, transaction := range recorder.transactions {
		require.True(t, transaction.LocksPrimaryFirst)
	}
}

func newRecordedService() (*Writer, *transactionRecorder) {
	recorder := &transactionRecorder{}
	writer := newSimulatedWriter(simenv.New(1, simenv.Config{}), recorder)
	writer.Restores = recorder
	return writer, recorder
}

// An extension can roll a capture's lock back, and commit, before that capture gets its timestamp.
func TestCaptureThatMissedAnEarlierDeadlineTriesAgain(t *testing.T) {
	service, recorder := newRecordedService()
	capture := newCapture(t, service, "a")
	capture.HandleLookup(txn.Result{Status: kv.StatusExists, Value: timedHoldRow.Value, CommitTS: timedHoldRow.CommitTS}, recorder)
	firstDeadline := recorder.transactions[0].CommitDeadline
	capture.recordFailure(service, timedHoldRow.CommitTS)

	order, err := schema.DecodeOrder("a", timedHoldRow.Value, timedHoldRow.CommitTS)
	require.NoError(t, err)
	order.OriginalExpiresAt, order.ExpiresAt = order.ExpiresAt, &timestamppb.Timestamp{Seconds: 2}
	extended := kv.Row{Kind: kv.RowValue, Value: schema.EncodeChangedRecord(timedHoldRow.Value, order), CommitTS: firstDeadline - 1}
	capture.handleLateRead(txn.ReadResult{SnapshotTS: firstDeadline, Rows: []kv.Row{extended}})
	require.Len(t, recorder.transactions, 2)
	require.Equal(t, 2*firstDeadline, recorder.transactions[1].CommitDeadline)
}
