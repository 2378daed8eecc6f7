package query

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

const testStalenessMs = 200

func newSteadyStore() *clockStore {
	return newClockStore(func() time.Duration { return 30 * time.Millisecond })
}

// readCached requires an immediate answer, and items within the limit.
func (c *clockStore) readCached(t *testing.T, itemIDs ...string) (uncachedIDs []string) {
	var response *jorvikv1.BatchGetItemsResponse
	request := &jorvikv1.BatchGetItemsRequest{ItemIds: itemIDs, MaxStalenessMs: testStalenessMs, CachedOnly: true}
	c.service.BatchGetRecentItems(request, func(actual *jorvikv1.BatchGetItemsResponse, err error) {
		require.NoError(t, err)
		response = actual
	})
	require.Len(t, response.GetItems(), len(itemIDs)-len(response.GetUncachedItemIds()))
	for _, item := range response.Items {
		require.GreaterOrEqual(t, time.Duration(item.Stock), c.Now()-testStalenessMs*time.Millisecond)
	}
	return response.UncachedItemIds
}

func TestBatchOfRecentItemsKeepsTheOrderAndTheLimit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	c := newClockStore(func() time.Duration { return time.Duration(random.Int64N(int64(300 * time.Millisecond))) })
	const callCount = 5000
	answeredCount, failedCount := 0, 0
	for range callCount {
		if c.failure = nil; random.IntN(20) == 0 {
			c.failure = txn.ErrUnavailable
		}
		request := &jorvikv1.BatchGetItemsRequest{MaxStalenessMs: 1 + random.Uint32N(400)}
		for range random.IntN(5) {
			request.ItemIds = append(request.ItemIds, fmt.Sprint("item", random.IntN(20)))
		}
		oldestTime := c.Now() - time.Duration(request.MaxStalenessMs)*time.Millisecond
		c.service.BatchGetRecentItems(request, func(response *jorvikv1.BatchGetItemsResponse, err error) {
			if answeredCount++; err != nil {
				require.Equal(t, codes.Unavailable, status.Code(err))
				failedCount++
				return
			}
			require.Len(t, response.Items, len(request.ItemIds))
			for index, item := range response.Items {
				require.Equal(t, request.ItemIds[index], item.ItemId)
				require.GreaterOrEqual(t, time.Duration(item.Stock), oldestTime)
			}
		})
		c.RunFor(time.Duration(random.Int64N(int64(20 * time.Millisecond))))
	}
	c.RunFor(time.Second)
	require.Equal(t, callCount, answeredCount)
	require.Positive(t, failedCount)
}

func TestPopularItemStaysCachedBetweenCallsAndIsThenForgotten(t *testing.T) {
	c := newSteadyStore()
	for callIndex := range 20 {
		require.Equal(t, callIndex < 2, len(c.readCached(t, "lamp")) == 1, "call %d", callIndex)
		c.RunFor(900 * time.Millisecond)
	}
	require.LessOrEqual(t, c.readCount, int(c.Now()/(90*time.Millisecond)), "reads")
	c.RunFor(maxRefreshCount * testStalenessMs / 2 * time.Millisecond)
	readCount := c.readCount
	c.RunFor(time.Minute)
	require.Equal(t, readCount, c.readCount)
	require.Empty(t, c.service.items.refreshes.ticks)
}

func TestItemsThatAreAskedForOnceAreNotRefreshedAndEvictNoPopularOne(t *testing.T) {
	const itemCount, batchSize = 100_000, 5000
	c := newSteadyStore()
	c.readCached(t, "lamp", "lamp")
	for first := 0; first < itemCount; first += batchSize {
		c.RunFor(50 * time.Millisecond)
		itemIDs := []string{"lamp"}
		for index := range batchSize {
			itemIDs = append(itemIDs, fmt.Sprint("item", first+index))
		}
		require.Len(t, c.readCached(t, itemIDs...), batchSize)
	}
	c.RunFor(time.Second)
	require.Less(t, c.readCount, itemCount+30)
}

func TestRefreshesShareReadsWithinAShard(t *testing.T) {
	c := newSteadyStore()
	var itemIDs, unavailableIDs []string
	for index := range 200 {
		itemID := fmt.Sprint("item", index)
		if itemIDs = append(itemIDs, itemID); schema.GetStockPosition(itemID) >= secondShardStart {
			unavailableIDs = append(unavailableIDs, itemID)
		}
	}
	c.readCached(t, itemIDs...)
	c.readCached(t, itemIDs...)
	c.callCount, c.readCount = 0, 0
	c.RunFor(500 * time.Millisecond)
	require.Less(t, 10*c.callCount, c.readCount)
	c.unavailableFrom = secondShardStart
	c.RunFor(500 * time.Millisecond)
	require.Equal(t, unavailableIDs, c.readCached(t, itemIDs...))
}

func TestRefreshesHaveALimitAndEndWithAFailure(t *testing.T) {
	c := newSteadyStore()
	var itemIDs []string
	for index := range 3 * maxRefreshesPerTick {
		itemIDs = append(itemIDs, fmt.Sprint("item", index))
	}
	c.readCached(t, itemIDs...)
	c.readCached(t, itemIDs...)
	c.RunFor(500 * time.Millisecond)
	c.failure = txn.ErrOverloaded
	readCount := c.readCount
	c.RunFor(time.Second)
	require.Positive(t, c.readCount-readCount)
	require.LessOrEqual(t, c.readCount-readCount, maxRefreshesPerTick)
	require.Len(t, c.readCached(t, itemIDs...), len(itemIDs))
}

func TestLockedItemStaysCachedAndDelaysNoOther(t *testing.T) {
	c := newSteadyStore()
	for _, lockAge := range []time.Duration{60 * time.Millisecond, -1} {
		c.lockAges["lamp"] = lockAge
		for step := range 200 {
			c.RunFor(7 * time.Millisecond)
			if uncachedIDs := c.readCached(t, "lamp", "rug"); step >= 100 {
				require.Empty(t, uncachedIDs, "lock age %v", lockAge)
			}
		}
	}
	c.unansweredItemID, c.lockAges["lamp"] = "lamp", 500*time.Millisecond
	c.RunFor(time.Second)
	require.Equal(t, []string{"lamp"}, c.readCached(t, "lamp", "rug"))
}

// A refresh's latency and the lock's age together are below the limit of 200 ms, but a second latency would exceed it.
func TestSlowRefreshesMakeNoCallWaitWithinTheLimit(t *testing.T) {
	for _, each := range []struct{ latency, lockAge time.Duration }{{140 * time.Millisecond, 0}, {60 * time.Millisecond, 90 * time.Millisecond}} {
		c := newClockStore(func() time.Duration { return each.latency })
		c.lockAges["lamp"] = each.lockAge
		for callIndex := range 1000 {
			isAnswered := false
			request := &jorvikv1.GetItemRequest{ItemId: "lamp", MaxStalenessMs: 200}
			c.service.GetRecentItem(request, func(*jorvikv1.Item, time.Duration, error) { isAnswered = true })
			require.True(t, isAnswered || callIndex < 300, "call %d with %+v", callIndex, each)
			c.RunFor(3 * time.Millisecond)
		}
	}
}

func TestReadsForWhichNoCallWaitsAreBounded(t *testing.T) {
	c := newSteadyStore()
	var itemIDs []string
	for index := range 3 * jorvikv1.MaxBatchSize {
		itemIDs = append(itemIDs, fmt.Sprint("item", index))
	}
	countUncached := func() (count int) {
		for part := range slices.Chunk(itemIDs, jorvikv1.MaxBatchSize) {
			count += len(c.readCached(t, part...))
		}
		return count
	}
	require.Equal(t, len(itemIDs), countUncached())
	require.Equal(t, jorvikv1.MaxBatchSize, c.readCount)

	isAnswered := false
	c.service.GetRecentItem(&jorvikv1.GetItemRequest{ItemId: itemIDs[len(itemIDs)-1], MaxStalenessMs: testStalenessMs},
		func(_ *jorvikv1.Item, _ time.Duration, err error) { isAnswered = err == nil })
	c.RunFor(40 * time.Millisecond)
	require.True(t, isAnswered, "a call that waits")
	require.Equal(t, 2*jorvikv1.MaxBatchSize-1, countUncached())
	c.RunFor(40 * time.Millisecond)
	require.Equal(t, jorvikv1.MaxBatchSize-1, countUncached())
}
