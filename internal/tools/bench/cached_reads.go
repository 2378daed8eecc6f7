package bench

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/tools/gatewaypool"
)

// cachedReaderRate is the rate at which a connection's goroutines are mostly idle, in the gateway too.
const cachedReaderRate = 50_000

// cachedRead is a GetItem call that allows staleness.
type cachedRead struct {
	due    time.Duration
	before *stockBaseline // From at least max_staleness_ms before the send.
}

// cachedReads sends the calls of cached_read_rate. The API has no batch for them, so each is a unary call.
type cachedReads struct {
	*run
	requests  [][]byte // The encoded request of each item.
	baselines atomic.Pointer[[]stockBaseline]
	log       intervalBuffers
	openCalls sync.WaitGroup
}

func (r *run) repeatCachedReads() {
	c := &cachedReads{run: r, log: intervalBuffers{recorder: r.recorder, name: "cached_read"}}
	for _, itemID := range r.itemIDs {
		c.requests = append(c.requests, appendMessage(nil, &jorvikv1.GetItemRequest{ItemId: itemID, MaxStalenessMs: r.Spec.MaxStalenessMs}))
	}
	initial := make([]stockBaseline, r.Spec.Items)
	for item := range initial {
		initial[item] = stockBaseline{item: item, stockLimit: math.MaxInt64}
	}
	c.baselines.Store(&initial)
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	r.background.Go(func() { c.advanceBaselines(ctx) })
	var readers sync.WaitGroup
	readerCount := int64(r.countConnections(float64(r.Spec.CachedReadRate) / float64(r.WorkerCount) / cachedReaderRate))
	for number := range readerCount {
		readers.Go(func() {
			c.sendScheduled(callSchedule{rate: r.Spec.CachedReadRate, first: number, step: readerCount, minInterval: sendInterval})
		})
	}
	readers.Wait()
	c.openCalls.Wait()
	c.log.flush()
}

// advanceBaselines copies the ledger periodically, and publishes each copy once it is max_staleness_ms old.
func (c *cachedReads) advanceBaselines(ctx context.Context) {
	staleness := time.Duration(c.Spec.MaxStalenessMs) * time.Millisecond
	for gatewaypool.Sleep(ctx, max(staleness/4, 10*time.Millisecond)) {
		baselines := make([]stockBaseline, c.Spec.Items)
		for item := range baselines {
			baselines[item] = c.ledger.getBaseline(item)
		}
		time.AfterFunc(staleness, func() { c.baselines.Store(&baselines) })
	}
}

func (c *cachedReads) sendScheduled(schedule callSchedule) {
	connection := unaryClient[cachedRead]{
		run: c.run, method: jorvikv1.CatalogService_GetItem_FullMethodName, gatewayIndex: int(schedule.first), handle: c.handleResults,
	}
	var reads []cachedRead
	c.followSchedule(schedule, func(calls []call) {
		baselines := *c.baselines.Load()
		reads = reads[:0]
		for _, each := range calls {
			reads = append(reads, cachedRead{due: each.due, before: &baselines[c.pickItemAt(each.number, each.due)]})
		}
		c.openCalls.Add(len(reads))
		connection.startCalls(reads, func(read cachedRead) []byte { return c.requests[read.before.item] })
	}, func(calls []call) { c.skipCalls(&c.log, calls) })
}

func (c *cachedReads) handleResults(results []unaryResult[cachedRead]) {
	defer c.openCalls.Add(-len(results))
	calls := make([]call, len(results))
	var item jorvikv1.Item
	for index := range results {
		result := &results[index]
		item.Reset()
		result.decode(&item)
		calls[index] = call{number: int64(result.tag.due), due: result.tag.due, err: status.Error(result.code, result.message)}
		if calls[index].err == nil {
			calls[index].err = c.ledger.checkStock(result.tag.before, &item)
		}
	}
	c.recordCalls(&c.log, calls)
}
