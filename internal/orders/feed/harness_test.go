package feed

import (
	"bytes"
	"fmt"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/query"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// mockCluster is the shards, the oracle and the directory of a Feed, on a simulated clock.
type mockCluster struct {
	query.Coordinator
	*simenv.Simulator
	t      *testing.T
	feed   *Feed
	loop   loop.Loop
	routes []keyspace.Route
	// versions is sorted by key, and then by commit_ts. It includes those of the future.
	versions []kv.Row
	// getDelay returns the round trip of a scan, and getError its error, if any.
	getDelay func(txn.ScanRequest) time.Duration
	getError func(txn.ScanRequest) error
	// bulkFreeAt is when a scan that yields can start. They run one at a time, as beside slow orders.
	bulkFreeAt                  time.Duration
	urgentCount, bulkCount      int
	returnedCount, runningBytes int
}

func newMockCluster(t *testing.T, shardCount int, roundTrip time.Duration) *mockCluster {
	c := &mockCluster{Simulator: simenv.New(1, simenv.Config{}), t: t}
	runtime := c.AddHost("gateway").Start()
	c.loop = runtime.NewLoop("order")
	reader := &query.Reader{Config: query.Config{Runtime: runtime, Loop: c.loop, Coordinator: c, Metadata: c}}
	c.feed = &Feed{Runtime: runtime, Coordinator: c, Metadata: c, Reader: reader}
	c.getDelay = func(txn.ScanRequest) time.Duration { return roundTrip }
	c.getError = func(txn.ScanRequest) error { return nil }
	start, count := schema.TableOrder.Range().Start, keyspace.Position(shardCount)
	for index := range count {
		positions := keyspace.Range{Start: start + index<<32/count, End: start + (index+1)<<32/count}
		c.routes = append(c.routes, keyspace.Route{Descriptor: keyspace.Descriptor{Range: positions}})
	}
	return c
}

func (c *mockCluster) GetClusterID() meta.ClusterID                 { return 1 }
func (c *mockCluster) GetFirstTaggedTS() keyspace.Timestamp         { return 0 }
func (c *mockCluster) HoldSnapshot(keyspace.Timestamp, func(error)) {}
func (c *mockCluster) GetRoutes() ([]keyspace.Route, uint64)        { return c.routes, 1 }
func (c *mockCluster) getTimestamp(offset time.Duration) keyspace.Timestamp {
	return keyspace.NewTimestamp(c.feed.Runtime.WallTime().Add(offset))
}

// addChanges changes one of orderCount orders at each of changeCount even steps, from start to end relative to now.
func (c *mockCluster) addChanges(orderCount, changeCount int, start, end time.Duration) {
	value := schema.AppendHeldRecord(nil, &jorvikv1.PlaceOrderRequest{
		ShopperId: "shopper-12345678", CouponCode: "coupon-123456789012", Lines: []*jorvikv1.OrderLine{{ItemId: "item-1234", Quantity: 1}},
	})
	var arena schema.Arena
	for index := range changeCount {
		c.versions = append(c.versions, kv.Row{
			Kind: kv.RowValue, Key: arena.BuildKey(schema.TableOrder, fmt.Sprint("order-", index%orderCount)), Value: value,
			CommitTS: c.getTimestamp(start+(end-start)*time.Duration(index)/time.Duration(changeCount)) + 1,
		})
	}
	slices.SortStableFunc(c.versions, func(a, b kv.Row) int { return bytes.Compare(a.Key, b.Key) })
}

func (c *mockCluster) Read(_ keyspace.Timestamp, _ [][]byte, done func(txn.ReadResult)) {
	c.loop.After(2*time.Millisecond, func() { done(txn.ReadResult{SnapshotTS: c.getTimestamp(0)}) })
}

func (c *mockCluster) Scan(request txn.ScanRequest, done func(txn.ReadResult)) {
	delay, now := c.getDelay(request), c.feed.Runtime.Now()
	if request.IsUrgent {
		c.urgentCount++
	} else {
		c.bulkCount++
		c.bulkFreeAt = max(c.bulkFreeAt, now) + delay
		delay = c.bulkFreeAt - now
	}
	c.runningBytes += request.Filter.MaxBytes
	c.loop.After(delay, func() {
		c.runningBytes -= request.Filter.MaxBytes
		if err := c.getError(request); err != nil {
			done(txn.ReadResult{Err: err})
			return
		}
		result := c.readPage(request)
		c.returnedCount += len(result.Rows)
		done(result)
	})
}

func (c *mockCluster) readPage(request txn.ScanRequest) (result txn.ReadResult) {
	findIndex := func(key []byte) int {
		return sort.Search(len(c.versions), func(index int) bool { return bytes.Compare(c.versions[index].Key, key) >= 0 })
	}
	byteCount := 0
	for _, row := range c.versions[findIndex(request.Start):findIndex(request.End)] {
		switch count := len(result.Rows); {
		case row.CommitTS <= request.Filter.ChangedAfter || row.CommitTS > request.SnapshotTS:
		case count > 0 && bytes.Equal(result.Rows[count-1].Key, row.Key):
			result.Rows[count-1] = row
		case count == request.Limit || byteCount >= request.Filter.MaxBytes:
			result.Resume = row.Key
			return result
		default:
			result.Rows, byteCount = append(result.Rows, row), byteCount+len(row.Key)+len(row.Value)
		}
	}
	return result
}

// consumer reads a watch as a gateway does, and checks that no order goes backward.
type consumer struct {
	*mockCluster
	watch   *OrderWatch
	afterTS keyspace.Timestamp
	last    *jorvikv1.WatchOrdersResponse
	err     error
	// sendTime is how long each response takes to send.
	sendTime      time.Duration
	canGrow       bool
	sentTS        map[string]keyspace.Timestamp
	receivedCount int
	maxLatency    time.Duration
	// afterResponse may replace watch.
	afterResponse func()
}

func (c *mockCluster) startConsumer(afterTS keyspace.Timestamp) *consumer {
	watch, err := c.feed.WatchOrders(&jorvikv1.WatchOrdersRequest{AfterTs: uint64(afterTS)})
	require.NoError(c.t, err)
	started := &consumer{mockCluster: c, watch: watch, afterTS: afterTS, canGrow: true, sentTS: map[string]keyspace.Timestamp{}, afterResponse: func() {}}
	c.loop.Post(started.readNext)
	return started
}

func (c *consumer) readNext() {
	c.watch.ResizeWindow(func(int) bool { return c.canGrow })
	c.watch.ReadNext(func(response *jorvikv1.WatchOrdersResponse, err error) {
		if c.err = err; err != nil {
			return
		}
		require.GreaterOrEqual(c.t, response.ResolvedTs, c.last.GetResolvedTs())
		now := c.feed.Runtime.WallTime()
		for _, order := range response.Orders {
			changeTS := keyspace.Timestamp(order.CommitTs)
			if changeTS < c.sentTS[order.OrderId] {
				require.Failf(c.t, "an order went backward", "%s: from %d to %d", order.OrderId, c.sentTS[order.OrderId], changeTS)
			}
			c.sentTS[order.OrderId], c.maxLatency = changeTS, max(c.maxLatency, now.Sub(changeTS.Time()))
		}
		c.last, c.receivedCount = response, c.receivedCount+len(response.Orders)
		c.afterResponse()
		c.loop.After(c.sendTime+c.watch.GetDelay(), c.readNext)
	})
}

func (c *consumer) getLag() time.Duration {
	return c.feed.Runtime.WallTime().Sub(max(c.afterTS, keyspace.Timestamp(c.last.GetResolvedTs())).Time())
}

// requireComplete requires every change up to the last resolved_ts, of which there must be one.
func (c *consumer) requireComplete() {
	require.NoError(c.t, c.err)
	resolvedCount := 0
	for _, row := range c.versions {
		if row.CommitTS <= c.afterTS || uint64(row.CommitTS) > c.last.GetResolvedTs() {
			continue
		}
		resolvedCount++
		if orderID, _, _ := schema.SplitKey(row.Key); c.sentTS[string(orderID)] < row.CommitTS {
			require.Failf(c.t, "a change is missing", "%s at %d", orderID, row.CommitTS)
		}
	}
	require.Positive(c.t, resolvedCount)
}
