package write

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/rules"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// cartStore has record for every order, and commits each transaction after 20 ms.
type cartStore struct {
	Coordinator
	*simenv.Simulator
	record                                  []byte
	openCount, maxOpenCount, committedCount int
}

func (*cartStore) IsOverloaded(*flow.Caller) bool { return false }

func (c *cartStore) Fence(_, _ []byte, done func(txn.Result)) {
	c.After(time.Millisecond, func() { done(txn.Result{Status: kv.StatusExists, Value: c.record, CommitTS: 1}) })
}

func (c *cartStore) Submit(transactions []txn.Transaction) {
	c.openCount++
	c.maxOpenCount = max(c.maxOpenCount, c.openCount)
	c.After(20*time.Millisecond, func() {
		c.openCount, c.committedCount = c.openCount-1, c.committedCount+1
		transactions[0].Handler.Finish(txn.Result{Status: kv.StatusCommitted, CommitTS: 2})
	})
}

func TestBatchCancelsTheLargestOrdersWithinItsReservation(t *testing.T) {
	identifier := strings.Repeat("i", jorvikv1.MaxIdentifierSize)
	request := &jorvikv1.PlaceOrderRequest{
		ShopperId: identifier, CouponCode: identifier, SaleId: identifier, Metadata: map[string]string{"k": strings.Repeat("v", jorvikv1.MaxMetadataSize)},
	}
	for index := range jorvikv1.MaxLineCount {
		itemID := fmt.Sprintf("%0*d", jorvikv1.MaxIdentifierSize, index)
		request.Lines = append(request.Lines, &jorvikv1.OrderLine{ItemId: itemID, Quantity: 1 << 40, PerShopperLimit: 1 << 40, Amount: new(int64(1 << 40))})
	}
	record := schema.AppendHeldRecord(nil, request)
	cost := rules.EstimateTransitionCost(record)
	require.InEpsilon(t, MaxCancellationCost, cost, 0.05)

	for _, orderCount := range []int{1, 3, 2 * MaxBatchConcurrency} {
		store, batch := &cartStore{Simulator: simenv.New(1, simenv.Config{}), record: record}, new(jorvikv1.BatchCancelOrdersRequest)
		for index := range orderCount {
			batch.OrderIds = append(batch.OrderIds, fmt.Sprint(index))
		}
		var results []*jorvikv1.BatchResult
		Batches{newSimulatedWriter(store.Simulator, store), math.MaxInt}.CancelOrders(batch, func(reply *BatchReply, err error) {
			require.NoError(t, err)
			for _, slot := range reply.slots {
				require.Empty(t, slot.result.record)
			}
			results = reply.ListResults()
		})
		store.RunFor(time.Second)
		require.Len(t, results, orderCount)
		for _, result := range results {
			require.Equal(t, schema.StateCancelled, result.State, result.ErrorMessage)
		}
		require.Equal(t, orderCount, store.committedCount)
		require.LessOrEqual(t, int64(store.maxOpenCount)*cost, int64(usualCancellationCost*min(orderCount, MaxBatchConcurrency)+MaxCancellationCost))
	}
}
