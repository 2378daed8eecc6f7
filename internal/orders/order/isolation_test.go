package order

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
)

// holdIgnoringMetadata accepts holds of snapshots, and never answers them.
type holdIgnoringMetadata struct{ upgradedMetadata }

func (holdIgnoringMetadata) HoldSnapshot(keyspace.Timestamp, func(error)) {}

func newPromptStore() *clockStore {
	c := newClockStore(func() time.Duration { return time.Millisecond })
	c.service.Metadata = holdIgnoringMetadata{}
	return c
}

// partialStore never answers a read of the item "unavailable".
type partialStore struct{ *clockStore }

func (p partialStore) Read(snapshotTS keyspace.Timestamp, keys [][]byte, done func(txn.ReadResult)) {
	if !bytes.Contains(bytes.Join(keys, nil), []byte("unavailable")) {
		p.clockStore.Read(snapshotTS, keys, done)
	}
}

// refusingStore refuses a read of a key that contains "unavailable" after delay, and finds no order.
type refusingStore struct {
	*clockStore
	delay time.Duration
}

func (refusingStore) IsOverloaded() bool { return false }

func (r refusingStore) Read(snapshotTS keyspace.Timestamp, keys [][]byte, done func(txn.ReadResult)) {
	if bytes.Contains(bytes.Join(keys, nil), []byte("unavailable")) {
		r.After(r.delay, func() { done(txn.ReadResult{Err: ErrOverloaded}) })
	} else {
		r.clockStore.Read(snapshotTS, keys, done)
	}
}

func (r refusingStore) Inspect(key []byte, done func(txn.Result)) {
	r.Read(0, [][]byte{key}, func(read txn.ReadResult) {
		if read.Err != nil {
			done(txn.Result{Err: read.Err})
		} else {
			done(txn.Result{Status: kv.StatusNotFound})
		}
	})
}

func TestRepeatedBatchReachesEveryHealthyOrder(t *testing.T) {
	const unavailableCount, healthyCount = 4 * MaxBatchConcurrency, 100
	c := newPromptStore()
	c.service.Coordinator = refusingStore{c, 2 * time.Second}
	var openIDs []string
	for index := range unavailableCount {
		openIDs = append(openIDs, fmt.Sprint("unavailable-", index))
	}
	for index := range healthyCount {
		openIDs = append(openIDs, fmt.Sprint("order-", index))
	}
	for range 10 {
		request := &jorvikv1.BatchCaptureOrdersRequest{OrderIds: openIDs}
		Batches{c.service, math.MaxInt}.CaptureOrders(request, func(response *jorvikv1.BatchCaptureOrdersResponse, err error) {
			require.NoError(t, err)
			openIDs = nil
			for index, result := range response.Results {
				if codes.Code(result.ErrorCode) != codes.NotFound {
					openIDs = append(openIDs, request.OrderIds[index])
				}
			}
		})
		c.RunFor(10 * time.Second)
	}
	require.Equal(t, unavailableCount, len(openIDs))
}

func TestWatcherDoesNotWaitForAnotherWatchersItem(t *testing.T) {
	c := newPromptStore()
	c.service.Coordinator = partialStore{c}
	requireHealthyWatcherIsAnswered(t, c)
}

func TestWatcherDoesNotFailForAnotherWatchersItem(t *testing.T) {
	c := newPromptStore()
	c.service.Coordinator = refusingStore{c, sharedPollTimeout / 2}
	requireHealthyWatcherIsAnswered(t, c)
}

func requireHealthyWatcherIsAnswered(t *testing.T, c *clockStore) {
	var answered [][]string
	for _, itemIDs := range [][]string{{"lamp", "unavailable"}, {"rug", "lamp"}} {
		c.service.PollItems(&jorvikv1.WatchItemsRequest{ItemIds: itemIDs}, func(response *jorvikv1.WatchItemsResponse, err error) {
			if slices.Contains(itemIDs, "unavailable") {
				require.Error(t, err)
				return
			}
			require.NoError(t, err)
			require.Len(t, response.Items, 2)
			answered = append(answered, []string{response.Items[0].ItemId, response.Items[1].ItemId})
		})
	}
	c.RunFor(time.Second)
	require.Equal(t, [][]string{{"rug", "lamp"}}, answered)
}

// contendedOrderStore has one captured order, which another refund changes before each transaction.
type contendedOrderStore struct{ *clockStore }

func (c contendedOrderStore) Read(_ keyspace.Timestamp, _ [][]byte, done func(txn.ReadResult)) {
	record := appendFinalRecord(nil, kv.Row{CommitTS: 1, Value: heldResult.Value}, stateCaptured)
	c.After(time.Millisecond, func() {
		done(txn.ReadResult{Rows: []kv.Row{{Kind: kv.RowValue, Value: record, CommitTS: keyspace.Timestamp(c.Now())}, {}}})
	})
}

func (contendedOrderStore) Submit(transactions []txn.Transaction) {
	transactions[0].Handler.Finish(txn.Result{Status: kv.StatusMismatch})
}

func TestContendedRefundIsRefusedWithinTheTimeout(t *testing.T) {
	c := newPromptStore()
	c.service.Coordinator = contendedOrderStore{c}
	var failure error
	c.service.RefundOrder(&jorvikv1.RefundOrderRequest{RequestId: "r", OrderId: "a", Amount: 1}, func(_ *jorvikv1.RefundOrderResponse, err error) { failure = err })
	c.RunFor(flow.TransactionTimeout)
	require.ErrorIs(t, failure, ErrOverloaded)
}

// heldOrderStore has held orders that were placed at its start, and records how late each is read for its expiry.
type heldOrderStore struct {
	*clockStore
	rows   []kv.Row // Sorted by key.
	delays map[string]time.Duration
}

func (h heldOrderStore) findIndex(key []byte) int {
	index, _ := slices.BinarySearchFunc(h.rows, key, func(row kv.Row, key []byte) int { return bytes.Compare(row.Key, key) })
	return index
}

func (h heldOrderStore) Read(_ keyspace.Timestamp, keys [][]byte, done func(txn.ReadResult)) {
	result := txn.ReadResult{SnapshotTS: keyspace.NewTimestamp(h.GetTrueTime())}
	for _, key := range keys {
		row := h.rows[h.findIndex(key)]
		expiry, _ := GetExpiry(key, row.Value, row.CommitTS)
		h.delays[string(key)] = h.GetTrueTime().Sub(expiry.Time())
		result.Rows = append(result.Rows, kv.Row{Key: key})
	}
	h.After(time.Millisecond, func() { done(result) })
}

func (heldOrderStore) Submit([]txn.Transaction) {}

func (h heldOrderStore) Scan(request txn.ScanRequest, done func(txn.ReadResult)) {
	page := txn.ReadResult{NextExpiry: math.MaxUint64}
	for index := h.findIndex(request.Start); index < len(h.rows) && request.Filter.ChangedAfter == 0 && page.Resume == nil; index++ {
		row := h.rows[index]
		switch expiry, _ := GetExpiry(row.Key, row.Value, row.CommitTS); {
		case len(page.Rows) == request.Limit:
			page.Resume = row.Key
		case expiry > request.Filter.ExpiresBy:
			page.NextExpiry = min(page.NextExpiry, expiry)
		case expiry > request.Filter.ExpiresAfter:
			page.Rows = append(page.Rows, row)
		}
	}
	h.After(time.Millisecond, func() { done(page) })
}

func TestLaterHoldsThatFillTheQueueDelayNoEarlierOne(t *testing.T) {
	const keySize = 4 << 10 // Few such keys fill the queue.
	const orderCount = 2 * maxQueuedKeyBytes / keySize
	store := heldOrderStore{clockStore: newPromptStore(), delays: map[string]time.Duration{}}
	for index := range orderCount {
		request := newRequest("", 1)
		if request.HoldTimeoutMs = uint32(8000 + index%1000); index == orderCount-1 {
			request.HoldTimeoutMs = 1000
		}
		key := append(fmt.Appendf(TableOrder.Range().Start.Key(), "%08d", index), make([]byte, keySize)...)
		store.rows = append(store.rows, kv.Row{Key: key, Value: appendHeldRecord(nil, request), CommitTS: keyspace.NewTimestamp(store.GetTrueTime())})
	}
	store.service.Coordinator = store
	e := &Expirer{Service: store.service, isOpen: true, shards: map[keyspace.Range]*shardExpiry{}, setCursor: func(keyspace.Range, keyspace.Timestamp, func(error)) {}}
	e.SetPending(TableOrder.Range(), true)
	store.RunFor(12 * time.Second)
	require.Equal(t, orderCount, len(store.delays))
	for _, delay := range store.delays {
		require.True(t, 0 <= delay && delay < 2*time.Second, delay)
	}
}

func TestAdjustmentsAndAvailabilityLockTheirPrimaryFirst(t *testing.T) {
	service, recorder := newRecordedService()
	service.AdjustStock(&jorvikv1.AdjustStockRequest{RequestId: "a", ItemId: "lamp", Delta: 1}, failOnAnswer[*jorvikv1.AdjustStockResponse](t))
	service.SetAvailability(&jorvikv1.SetAvailabilityRequest{RequestId: "b", ItemIds: []string{"lamp"}, Paused: new(true)}, failOnAnswer[*jorvikv1.SetAvailabilityResponse](t))
	require.Len(t, recorder.transactions, 2)
	for _, transaction := range recorder.transactions {
		require.True(t, transaction.LocksPrimaryFirst)
	}
}

// outageStore fails every read of the orders before firstHealthyKey until endsAt.
type outageStore struct {
	heldOrderStore
	firstHealthyKey []byte
	endsAt          time.Duration
}

func (o outageStore) Read(snapshotTS keyspace.Timestamp, keys [][]byte, done func(txn.ReadResult)) {
	if o.Now() < o.endsAt && slices.ContainsFunc(keys, func(key []byte) bool { return bytes.Compare(key, o.firstHealthyKey) < 0 }) {
		o.After(time.Millisecond, func() { done(txn.ReadResult{Err: ErrOverloaded}) })
	} else {
		o.heldOrderStore.Read(snapshotTS, keys, done)
	}
}

// Scan omits the orders that have been read, as it would once they had expired.
func (o outageStore) Scan(request txn.ScanRequest, done func(txn.ReadResult)) {
	o.heldOrderStore.Scan(request, func(page txn.ReadResult) {
		page.Rows = slices.DeleteFunc(page.Rows, func(row kv.Row) bool {
			_, isExpired := o.delays[string(row.Key)]
			return isExpired
		})
		done(page)
	})
}

func TestRetriesThatExceedTheQueueDelayNoOtherHold(t *testing.T) {
	const keySize, outage = 4 << 10, 30 * time.Second
	const failingCount = 2 * maxQueuedKeyBytes / keySize
	store := outageStore{heldOrderStore: heldOrderStore{clockStore: newPromptStore(), delays: map[string]time.Duration{}}}
	placedAt := store.GetTrueTime()
	for index := range failingCount + 1 {
		request, key := newRequest("", 1), append(fmt.Appendf(TableOrder.Range().Start.Key(), "%08d", index), make([]byte, keySize)...)
		if request.HoldTimeoutMs = uint32(1000 + index%1000); index == failingCount {
			request.HoldTimeoutMs, store.firstHealthyKey = 20_000, key
		}
		store.rows = append(store.rows, kv.Row{Key: key, Value: appendHeldRecord(nil, request), CommitTS: keyspace.NewTimestamp(placedAt)})
	}
	store.endsAt = store.Now() + outage
	store.service.Coordinator = store
	e := &Expirer{Service: store.service, isOpen: true, shards: map[keyspace.Range]*shardExpiry{}}
	var cursor keyspace.Timestamp
	e.setCursor = func(_ keyspace.Range, raised keyspace.Timestamp, _ func(error)) {
		cursor = raised
		require.True(t, len(store.delays) > failingCount || cursor.Time().Before(placedAt.Add(time.Second)), "cursor %v has passed a held order", cursor.Time())
	}
	e.SetPending(TableOrder.Range(), true)
	store.RunFor(outage - time.Second)
	require.Equal(t, 1, len(store.delays), "holds that expired in the outage")
	require.Less(t, store.delays[string(store.firstHealthyKey)], 2*time.Second)
	store.RunFor(15 * time.Second)
	require.Equal(t, failingCount+1, len(store.delays), "holds that expired in all")
	require.True(t, cursor.Time().After(placedAt.Add(outage)), "cursor %v", cursor.Time())
}
