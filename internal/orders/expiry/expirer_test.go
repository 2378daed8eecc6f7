package expiry

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/ordertest"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// heldOrderStore has held orders that were placed at its start, and records how late each is read for its expiry.
type heldOrderStore struct {
	*simenv.Simulator
	setCursor func(keyspace.Timestamp)
	rows      []kv.Row // Sorted by key.
	delays    map[string]time.Duration
}

func (h heldOrderStore) findIndex(key []byte) int {
	index, _ := slices.BinarySearchFunc(h.rows, key, func(row kv.Row, key []byte) int { return bytes.Compare(row.Key, key) })
	return index
}

func (h heldOrderStore) Read(_ keyspace.Timestamp, keys [][]byte, done func(txn.ReadResult)) {
	result := txn.ReadResult{SnapshotTS: keyspace.NewTimestamp(h.GetTrueTime())}
	for _, key := range keys {
		row := h.rows[h.findIndex(key)]
		expiry, _ := schema.GetExpiry(key, row.Value, row.CommitTS)
		h.delays[string(key)] = h.GetTrueTime().Sub(expiry.Time())
		result.Rows = append(result.Rows, kv.Row{Key: key})
	}
	h.After(time.Millisecond, func() { done(result) })
}

func (h heldOrderStore) SetExpiryCursor(_ keyspace.Range, cursor keyspace.Timestamp, _ func(error)) {
	if h.setCursor != nil {
		h.setCursor(cursor)
	}
}

func newOpenExpirer(simulator *simenv.Simulator, coordinator Coordinator) *Expirer {
	runtime := simulator.AddHost("server").Start()
	return &Expirer{runtime: runtime, loop: runtime.NewLoop("expiry"), coordinator: coordinator, isOpen: true, shards: map[keyspace.Range]*shardExpiry{}, memoryBudget: 4 << 30}
}

func (heldOrderStore) Submit([]txn.Transaction) {}

func (h heldOrderStore) Scan(request txn.ScanRequest, done func(txn.ReadResult)) {
	page := txn.ReadResult{NextExpiry: math.MaxUint64}
	for index := h.findIndex(request.Start); index < len(h.rows) && request.Filter.ChangedAfter == 0 && page.Resume == nil; index++ {
		row := h.rows[index]
		switch expiry, _ := schema.GetExpiry(row.Key, row.Value, row.CommitTS); {
		case bytes.Compare(row.Key, request.End) >= 0:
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
	store := heldOrderStore{Simulator: simenv.New(1, simenv.Config{}), delays: map[string]time.Duration{}}
	for index := range orderCount {
		request := ordertest.NewRequest("", 1)
		if request.HoldTimeoutMs = uint32(8000 + index%1000); index == orderCount-1 {
			request.HoldTimeoutMs = 1000
		}
		key := append(fmt.Appendf(schema.TableOrder.Range().Start.Key(), "%08d", index), make([]byte, keySize)...)
		store.rows = append(store.rows, kv.Row{Key: key, Value: schema.AppendHeldRecord(nil, request), CommitTS: keyspace.NewTimestamp(store.GetTrueTime())})
	}
	newOpenExpirer(store.Simulator, store).SetPending(schema.TableOrder.Range(), true)
	store.RunFor(12 * time.Second)
	require.Equal(t, orderCount, len(store.delays))
	for _, delay := range store.delays {
		require.True(t, 0 <= delay && delay < 2*time.Second, delay)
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
		o.After(time.Millisecond, func() { done(txn.ReadResult{Err: apierror.ErrOverloaded}) })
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
	store := outageStore{heldOrderStore: heldOrderStore{Simulator: simenv.New(1, simenv.Config{}), delays: map[string]time.Duration{}}}
	placedAt := store.GetTrueTime()
	for index := range failingCount + 1 {
		request, key := ordertest.NewRequest("", 1), append(fmt.Appendf(schema.TableOrder.Range().Start.Key(), "%08d", index), make([]byte, keySize)...)
		if request.HoldTimeoutMs = uint32(1000 + index%1000); index == failingCount {
			request.HoldTimeoutMs, store.firstHealthyKey = 20_000, key
		}
		store.rows = append(store.rows, kv.Row{Key: key, Value: schema.AppendHeldRecord(nil, request), CommitTS: keyspace.NewTimestamp(placedAt)})
	}
	store.endsAt = store.Now() + outage
	var cursor keyspace.Timestamp
	store.setCursor = func(raised keyspace.Timestamp) {
		cursor = raised
		require.True(t, len(store.delays) > failingCount || cursor.Time().Before(placedAt.Add(time.Second)), "cursor %v has passed a held order", cursor.Time())
	}
	newOpenExpirer(store.Simulator, store).SetPending(schema.TableOrder.Range(), true)
	store.RunFor(outage - time.Second)
	require.Equal(t, 1, len(store.delays), "holds that expired in the outage")
	require.Less(t, store.delays[string(store.firstHealthyKey)], 2*time.Second)
	store.RunFor(15 * time.Second)
	require.Equal(t, failingCount+1, len(store.delays), "holds that expired in all")
	require.True(t, cursor.Time().After(placedAt.Add(outage)), "cursor %v", cursor.Time())
}

type transactionRecorder struct {
	Coordinator
	transactions []txn.Transaction
}

func (r *transactionRecorder) Submit(transactions []txn.Transaction) { r.transactions = transactions }

// An expiry can make a failed condition true again (S16).
func TestExpiryDoesNotCommitFast(t *testing.T) {
	request, recorder := ordertest.NewRequest("a", 1), &transactionRecorder{}
	request.HoldTimeoutMs = 1
	row := kv.Row{Key: schema.AppendKey(nil, schema.TableOrder, "a"), Value: schema.AppendHeldRecord(nil, request), CommitTS: 1}
	batch := &expiryBatch{
		shardExpiry: &shardExpiry{Expirer: &Expirer{coordinator: recorder}}, slot: &expirySlot{usage: new(expiryUsage)},
		keys: [][]byte{row.Key}, expiries: make([]orderExpiry, 1),
	}
	batch.submitExpiries(txn.ReadResult{SnapshotTS: 1 << keyspace.LogicalBits, Rows: []kv.Row{row}})
	require.Len(t, recorder.transactions, 1)
	require.False(t, recorder.transactions[0].MayCommitFast)
}

// saleStore has orders that are placed over time. Each key's versions are in the order of their commits.
type saleStore struct {
	heldOrderStore
	versions    [][]kv.Row
	loadedCount *int
}

func (s saleStore) Scan(request txn.ScanRequest, done func(txn.ReadResult)) {
	page, filter := txn.ReadResult{NextExpiry: math.MaxUint64}, request.Filter
	for _, versions := range s.versions {
		count := len(versions)
		for count > 0 && versions[count-1].CommitTS > request.SnapshotTS {
			count--
		}
		if count == 0 || versions[count-1].CommitTS <= filter.ChangedAfter {
			continue
		}
		row := versions[count-1]
		if filter.ChangedAfter == 0 {
			*s.loadedCount++
		}
		if expiry, isHeld := schema.GetExpiry(row.Key, row.Value, row.CommitTS); expiry > filter.ExpiresBy {
			page.NextExpiry = min(page.NextExpiry, expiry)
		} else if expiry > filter.ExpiresAfter && (isHeld || filter.IncludesFinished) {
			page.Rows = append(page.Rows, row)
		}
	}
	s.After(time.Millisecond, func() { done(page) })
}

func TestSaleReadsNeitherPendingHoldsAgainNorPaidOnes(t *testing.T) {
	const orderCount, burstSize, unpaidSpacing = 4000, 20, 7
	store := saleStore{heldOrderStore{Simulator: simenv.New(1, simenv.Config{}), delays: map[string]time.Duration{}}, nil, new(int)}
	request, unpaidCount := ordertest.NewRequest("", 1), 0
	request.HoldTimeoutMs = 60_000
	for index := range orderCount {
		placedAt := store.GetTrueTime().Add(time.Duration(index/burstSize) * time.Second)
		key := fmt.Appendf(schema.TableOrder.Range().Start.Key(), "%08d", index)
		held := kv.Row{Key: key, Value: schema.AppendHeldRecord(nil, request), CommitTS: keyspace.NewTimestamp(placedAt)}
		versions := []kv.Row{held}
		if index%unpaidSpacing == 0 {
			unpaidCount++
		} else {
			paidTS := keyspace.NewTimestamp(placedAt.Add(time.Duration(5+index%53) * time.Second))
			versions = append(versions, kv.Row{Key: key, Value: schema.AppendFinalRecord(nil, held, schema.StateCaptured), CommitTS: paidTS})
		}
		store.rows, store.versions = append(store.rows, held), append(store.versions, versions)
	}
	expirer := newOpenExpirer(store.Simulator, store)
	expirer.SetPending(schema.TableOrder.Range(), true)
	store.RunFor(270 * time.Second)
	require.Len(t, store.delays, unpaidCount)
	for _, delay := range store.delays {
		require.True(t, 0 <= delay && delay < 2*time.Second, delay)
	}
	require.Less(t, *store.loadedCount, 10*burstSize, "rows that loads have visited")
	queue := &expirer.shards[schema.TableOrder.Range()].expiryQueue
	require.Empty(t, queue.slots)
	require.Zero(t, queue.firstTries.queuedBytes)
}

func TestShardsShareTheMemoryOfDistantDeadlines(t *testing.T) {
	const keySize, shardCount, ordersPerShard = 4 << 10, 8, 6000
	store := heldOrderStore{Simulator: simenv.New(1, simenv.Config{}), delays: map[string]time.Duration{}}
	expirer, table := newOpenExpirer(store.Simulator, &store), schema.TableOrder.Range()
	for shardIndex := range keyspace.Position(shardCount) {
		keys := keyspace.Range{Start: table.Start + shardIndex, End: table.Start + shardIndex + 1}
		for index := range ordersPerShard {
			request := ordertest.NewRequest("", 1)
			request.HoldTimeoutMs = uint32(40_000 + 5*index)
			key := append(fmt.Appendf(keys.Start.Key(), "%08d", index), make([]byte, keySize)...)
			store.rows = append(store.rows, kv.Row{Key: key, Value: schema.AppendHeldRecord(nil, request), CommitTS: keyspace.NewTimestamp(store.GetTrueTime())})
		}
		expirer.SetPending(keys, true)
	}
	store.RunFor(20 * time.Second)
	queuedBytes := 0
	for _, each := range expirer.shards {
		queuedBytes += each.firstTries.queuedBytes
	}
	require.InDelta(t, maxLongLeadKeyBytes*3/4, queuedBytes, maxLongLeadKeyBytes/4)
	store.RunFor(55 * time.Second)
	require.Len(t, store.delays, len(store.rows))
	for _, delay := range store.delays {
		require.True(t, 0 <= delay && delay < 2*time.Second, delay)
	}
}

func TestOrderThatTwoScansFindIsQueuedOnce(t *testing.T) {
	var queue expiryQueue
	for _, key := range []string{"a", "b", "a", "c", "b"} {
		queue.enqueue([]byte(key), 1, 1, &queue.firstTries)
	}
	queue.removeFinished([]byte("c"), 1)
	queue.slots[0].purge()
	require.Equal(t, []string{"a", "b"}, slices.Collect(iterateKeys(queue.slots[0].keys)))
	queue.enqueue([]byte("b"), 1, 1, &queue.firstTries)
	queue.slots[0].purge()
	require.Equal(t, []string{"a", "b"}, slices.Collect(iterateKeys(queue.slots[0].keys)))
	require.Equal(t, 2, queue.firstTries.queuedBytes)
}
