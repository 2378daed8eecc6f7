package expiry

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/ordertest"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// slowCommitStore commits each transaction after 100 ms.
type slowCommitStore struct {
	heldOrderStore
	openMutationCount, maxOpenMutationCount, committedCount int
}

func (s *slowCommitStore) Read(_ keyspace.Timestamp, keys [][]byte, done func(txn.ReadResult)) {
	result := txn.ReadResult{SnapshotTS: keyspace.NewTimestamp(s.GetTrueTime())}
	for _, key := range keys {
		result.Rows = append(result.Rows, s.rows[s.findIndex(key)])
	}
	s.After(time.Millisecond, func() { done(result) })
}

func (s *slowCommitStore) Submit(transactions []txn.Transaction) {
	for _, transaction := range transactions {
		s.openMutationCount += len(transaction.Mutations)
		s.maxOpenMutationCount = max(s.maxOpenMutationCount, s.openMutationCount)
		s.After(100*time.Millisecond, func() {
			s.openMutationCount, s.committedCount = s.openMutationCount-len(transaction.Mutations), s.committedCount+1
			transaction.Handler.Finish(txn.Result{Status: kv.StatusCommitted})
		})
	}
}

func newLargestCart() *jorvikv1.PlaceOrderRequest {
	request := ordertest.NewRequest("", 1)
	request.HoldTimeoutMs, request.Lines, request.Metadata = 1000, nil, map[string]string{"key": "value"}
	for index := range jorvikv1.MaxLineCount {
		request.Lines = append(request.Lines, &jorvikv1.OrderLine{ItemId: fmt.Sprint(index), Quantity: 1, PerShopperLimit: 1, Amount: new(int64(0))})
	}
	return request
}

func TestOpenExpiriesOfLargeCartsStayWithinTheMemoryBudget(t *testing.T) {
	const orderCount, memoryBudget, minMutationSize = 2000, 256 << 20, 400
	store := &slowCommitStore{heldOrderStore: heldOrderStore{Simulator: simenv.New(1, simenv.Config{})}}
	record := schema.AppendHeldRecord(nil, newLargestCart())
	for index := range orderCount {
		key := fmt.Appendf(schema.TableOrder.Range().Start.Key(), "%08d", index)
		store.rows = append(store.rows, kv.Row{Key: key, Value: record, CommitTS: keyspace.NewTimestamp(store.GetTrueTime())})
	}
	expirer := newOpenExpirer(store.Simulator, store)
	expirer.memoryBudget = memoryBudget
	expirer.SetPending(schema.TableOrder.Range(), true)
	store.RunFor(3 * time.Second)
	require.Equal(t, orderCount, store.committedCount)
	require.Less(t, store.maxOpenMutationCount*minMutationSize, memoryBudget/memoryShare)
}

// A finished order must leave the queue under the key with which it has entered.
func TestEveryVersionOfAnOrderHasTheSameQueueKey(t *testing.T) {
	held := kv.Row{Key: []byte("key"), Value: schema.AppendHeldRecord(nil, newLargestCart()), CommitTS: 1}
	order, err := schema.DecodeOrder("key", held.Value, held.CommitTS)
	require.NoError(t, err)
	order.ReleasedLines = []*jorvikv1.ReturnedLine{{ItemId: "1", Quantity: 1}}
	lineCount, size := schema.MeasureContents(held.Value)
	require.Equal(t, jorvikv1.MaxLineCount, lineCount)
	for _, record := range [][]byte{schema.AppendFinalRecord(nil, held, schema.StateCaptured), schema.EncodeChangedRecord(held.Value, order)} {
		actualLineCount, actualSize := schema.MeasureContents(record)
		require.Equal(t, []int{lineCount, size}, []int{actualLineCount, actualSize})
		require.Equal(t, appendQueueKey(nil, held), appendQueueKey(nil, kv.Row{Key: held.Key, Value: record}))
	}
}
