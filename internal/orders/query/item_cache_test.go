package query

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

var secondShardStart = schema.TableStock.Range().Start + 1<<31

// clockStore is a coordinator in which every item's stock is the time at which it was read.
type clockStore struct {
	Coordinator
	Metadata
	*simenv.Simulator
	host      *simenv.Host
	service   *Reader
	drawDelay func() time.Duration
	failure   error
	readCount int
	// callCount counts the calls of Read. Those with a key from unavailableFrom on get no answer, unless it is zero.
	callCount       int
	unavailableFrom keyspace.Position
	// unansweredItemID has a lock for which a Read waits forever.
	unansweredItemID string
	lockAges         map[string]time.Duration
}

func newClockStore(drawDelay func() time.Duration) *clockStore {
	c := &clockStore{Simulator: simenv.New(1, simenv.Config{}), drawDelay: drawDelay, lockAges: map[string]time.Duration{}}
	c.host = c.AddHost("gateway")
	runtime := c.host.Start()
	c.service = &Reader{Config: Config{Runtime: runtime, Loop: runtime.NewLoop("order"), Coordinator: c, Metadata: c}}
	return c
}

// GetRoutes gives the items two shards.
func (c *clockStore) GetRoutes() (routes []keyspace.Route, version uint64) {
	table := schema.TableStock.Range()
	for _, positions := range []keyspace.Range{{Start: table.Start, End: secondShardStart}, {Start: secondShardStart, End: table.End}} {
		routes = append(routes, keyspace.Route{Descriptor: keyspace.Descriptor{Range: positions}})
	}
	return routes, 1
}

func (c *clockStore) Read(_ keyspace.Timestamp, keys [][]byte, done func(txn.ReadResult)) {
	c.callCount++
	if len(keys) > 0 && bytes.Equal(keys[0], schema.AppendKey(nil, schema.TableStock, c.unansweredItemID)) {
		return
	}
	if c.unavailableFrom != 0 && slices.ContainsFunc(keys, func(key []byte) bool { return keyspace.GetPosition(key) >= c.unavailableFrom }) {
		return
	}
	result := txn.ReadResult{SnapshotTS: keyspace.Timestamp(c.Now()), Err: c.failure}
	for _, key := range keys {
		row := kv.Row{Key: key, Kind: kv.RowValue, Value: []byte{0}}
		_, tag, _ := schema.SplitKey(key)
		if tag != schema.TagInitial {
			row = kv.Row{Key: key, Kind: kv.RowCounter, Counter: int64(c.Now())}
		}
		if tag == schema.TagNone {
			c.readCount++
		}
		result.Rows = append(result.Rows, row)
	}
	c.After(c.drawDelay(), func() { done(result) })
}

// ReadSettled reads at a snapshot that is as old as the item's lock. It has no row while that age is negative.
func (c *clockStore) ReadSettled(lists []kv.KeyList, done func(int, txn.SettledResult)) {
	freshTS := keyspace.Timestamp(c.Now())
	for index, list := range lists {
		if c.callCount++; c.unavailableFrom != 0 && keyspace.GetPosition(list.GetFirstKey()) >= c.unavailableFrom {
			continue
		}
		result := txn.SettledResult{FreshTS: freshTS, Err: c.failure}
		for keys := wire.NewReader(list); keys.Len() > 0; keys.Bytes() {
			var row kv.SettledRow
			if identifier, _, _ := schema.SplitKey(keys.Bytes()); c.getLockAge(string(identifier)) >= 0 {
				row.SnapshotTS = keyspace.Timestamp(max(c.Now()-c.getLockAge(string(identifier)), 0))
				row.Kind, row.Counter = kv.RowCounter, int64(row.SnapshotTS)
			}
			c.readCount++
			result.Rows = row.Append(row.Append(result.Rows))
		}
		c.After(c.drawDelay(), func() { done(index, result) })
	}
}

func (c *clockStore) getLockAge(itemID string) time.Duration { return c.lockAges[itemID] }

func TestRecentItemIsNeverOlderThanItsLimit(t *testing.T) {
	t.Run("without locks", func(t *testing.T) { checkItemAges(t, false) })
	t.Run("with locks", func(t *testing.T) { checkItemAges(t, true) })
}

// checkItemAges requires the exact lifetime of every answer, unless hasLocks: a snapshot below a lock has an earlier date.
func checkItemAges(t *testing.T, hasLocks bool) {
	random := rand.New(rand.NewPCG(1, 2))
	c := newClockStore(func() time.Duration { return time.Duration(random.Int64N(int64(300 * time.Millisecond))) })
	const callCount = 20_000
	answeredCount, failedCount, exactCount := 0, 0, 0
	for range callCount {
		if c.failure = nil; random.IntN(20) == 0 {
			c.failure = txn.ErrUnavailable
		}
		request := &jorvikv1.GetItemRequest{ItemId: fmt.Sprint("item", random.IntN(3)), MaxStalenessMs: 1 + random.Uint32N(400)}
		if hasLocks {
			c.lockAges[request.ItemId] = time.Duration(random.IntN(3)*(random.IntN(300)-30)) * time.Millisecond
		}
		sentAt, staleness := c.Now(), time.Duration(request.MaxStalenessMs)*time.Millisecond
		c.service.GetRecentItem(request, func(item *jorvikv1.Item, lifetime time.Duration, err error) {
			if answeredCount++; err != nil {
				failedCount++
				return
			}
			readAt := time.Duration(item.Stock)
			require.Equal(t, request.ItemId, item.ItemId)
			require.GreaterOrEqual(t, readAt, sentAt-staleness)
			require.LessOrEqual(t, lifetime, max(readAt+staleness-c.Now(), 0))
			if !hasLocks {
				require.Equal(t, max(readAt+staleness-c.Now(), 0), lifetime)
			}
			if lifetime > 0 && lifetime == readAt+staleness-c.Now() {
				exactCount++
			}
		})
		c.RunFor(time.Duration(random.Int64N(int64(10 * time.Millisecond))))
	}
	c.RunFor(time.Second)
	require.Equal(t, callCount, answeredCount)
	require.Positive(t, failedCount)
	require.Greater(t, exactCount, callCount/10, "only a snapshot below a lock may have an earlier date")
}

// A suspended machine resumes with a wall clock that has advanced, and a monotonic clock that has not.
func TestItemFromBeforeASuspendIsNotRecent(t *testing.T) {
	const readDelay = 10 * time.Millisecond
	for name, delayBeforeSuspend := range map[string]time.Duration{"cached": 2 * readDelay, "being read": readDelay / 2} {
		t.Run(name, func(t *testing.T) {
			c := newClockStore(func() time.Duration { return readDelay })
			var readTimes []time.Duration
			requestItem := func() {
				c.service.GetRecentItem(&jorvikv1.GetItemRequest{ItemId: "lamp", MaxStalenessMs: 1000}, func(item *jorvikv1.Item, _ time.Duration, err error) {
					require.NoError(t, err)
					readTimes = append(readTimes, time.Duration(item.Stock))
				})
			}
			requestItem()
			c.RunFor(delayBeforeSuspend)
			c.host.JumpClock(5 * time.Second)
			resumedAt := c.Now()
			requestItem()
			// A later correction of the wall clock must not keep the caller waiting.
			c.host.JumpClock(-time.Hour)
			c.RunFor(3 * readDelay)
			require.Len(t, readTimes, 2)
			require.GreaterOrEqual(t, readTimes[1], resumedAt)
		})
	}
}

func TestReadsDoNotGrowWithTheNumberOfCallers(t *testing.T) {
	countReads := func(callerCount int) int {
		c := newClockStore(func() time.Duration { return 10 * time.Millisecond })
		var poll func(*jorvikv1.WatchItemsResponse, error)
		poll = func(response *jorvikv1.WatchItemsResponse, err error) {
			require.NoError(t, err)
			require.True(t, response == nil || len(response.Items) == 2)
			c.service.PollItems(&jorvikv1.WatchItemsRequest{ItemIds: []string{"lamp", "rug"}}, poll)
		}
		for range callerCount {
			poll(nil, nil)
		}
		for step := range 100 {
			for range callerCount {
				isAnswered := false
				c.service.GetRecentItem(&jorvikv1.GetItemRequest{ItemId: "lamp", MaxStalenessMs: 200}, func(*jorvikv1.Item, time.Duration, error) { isAnswered = true })
				require.True(t, isAnswered || step == 0, "only the first callers wait")
			}
			c.RunFor(20 * time.Millisecond)
		}
		return c.readCount
	}
	require.InDelta(t, countReads(1), countReads(300), 1, "many callers make an item popular one read earlier")
}
