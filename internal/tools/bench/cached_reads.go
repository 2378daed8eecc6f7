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

// At these rates of reads a connection's goroutines are mostly idle, in the gateway too.
const unaryReaderRate, batchReaderRate = 50_000, 250_000

// batchInterval is the time between two batches of stale reads, unless they would be split.
const batchInterval = 2 * time.Millisecond

// cachedRead is a GetItem call that allows staleness.
type cachedRead struct {
	due    time.Duration
	before *stockBaseline // From at least max_staleness_ms before the send.
}

func (r cachedRead) newCall(err error) call { return call{number: int64(r.due), due: r.due, err: err} }

// cachedReads sends the calls of cached_read_rate, as the interface does: in batches, through the Go client, or each alone.
type cachedReads struct {
	*run
	baselines atomic.Pointer[[]stockBaseline]
	log       intervalBuffers
	openCalls sync.WaitGroup
}

func (r *run) repeatCachedReads() {
	c := &cachedReads{run: r, log: intervalBuffers{recorder: r.recorder, name: "cached_read"}}
	initial := make([]stockBaseline, r.Spec.Items)
	for item := range initial {
		initial[item] = stockBaseline{item: item, stockLimit: math.MaxInt64}
	}
	c.baselines.Store(&initial)
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	r.background.Go(func() { c.advanceBaselines(ctx) })
	rate := float64(r.Spec.CachedReadRate) / float64(r.WorkerCount)
	minInterval := sendInterval
	sendScheduled, readerCount := c.sendUnaryCalls, int64(r.countConnections(rate/unaryReaderRate))
	switch {
	case r.callClient != nil:
		r.repeatOperation(operation{name: c.log.name, batchSize: 1, send: sendEach(c.readThroughClient)}, r.Spec.CachedReadRate)
		return
	case r.Spec.BatchStockReads && r.Interface == InterfaceStream:
		// Each batch chooses its gateway, so these readers need not be a multiple of them.
		sendScheduled, readerCount = c.sendBatches, int64(math.Ceil(rate/batchReaderRate))
		if rate*batchInterval.Seconds() <= maxCallsPerBatch*float64(readerCount) {
			minInterval = batchInterval
		}
	}
	var readers sync.WaitGroup
	for number := range readerCount {
		readers.Go(func() {
			sendScheduled(callSchedule{rate: r.Spec.CachedReadRate, first: number, step: readerCount, minInterval: minInterval})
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

// followReads passes the reads of schedule to send, which may retain them, once they are due.
func (c *cachedReads) followReads(schedule callSchedule, send func([]cachedRead)) {
	c.followSchedule(schedule, func(calls []call) {
		reads := make([]cachedRead, len(calls))
		for index := range calls {
			reads[index] = c.newRead(&calls[index])
		}
		c.openCalls.Add(len(reads))
		send(reads)
	}, func(calls []call) { c.skipCalls(&c.log, calls) })
}

func (c *cachedReads) newRead(each *call) cachedRead {
	return cachedRead{due: each.due, before: &(*c.baselines.Load())[c.pickItemAt(each.number, each.due)]}
}

func (c *cachedReads) newRequest(item int) *jorvikv1.GetItemRequest {
	return &jorvikv1.GetItemRequest{ItemId: c.itemIDs[item], MaxStalenessMs: c.Spec.MaxStalenessMs}
}

func (c *cachedReads) readThroughClient(ctx context.Context, _ *gatewaypool.Gateway, each *call) error {
	read := c.newRead(each)
	item, err := c.callClient.GetItem(context.WithoutCancel(ctx), c.newRequest(read.before.item)) // See sendRead.
	if err != nil {
		return err
	}
	return c.ledger.checkStock(read.before, item)
}

func (c *cachedReads) sendUnaryCalls(schedule callSchedule) {
	connection := unaryClient[cachedRead]{
		run: c.run, method: jorvikv1.CatalogService_GetItem_FullMethodName, gatewayIndex: int(schedule.first), handle: c.handleResults,
	}
	requests := make([][]byte, len(c.itemIDs))
	for item := range requests {
		requests[item] = appendMessage(nil, c.newRequest(item))
	}
	c.followReads(schedule, func(reads []cachedRead) {
		connection.startCalls(reads, func(read cachedRead) []byte { return requests[read.before.item] })
	})
}

func (c *cachedReads) handleResults(results []unaryResult[cachedRead]) {
	defer c.openCalls.Add(-len(results))
	calls := make([]call, len(results))
	var item jorvikv1.Item
	for index := range results {
		result := &results[index]
		item.Reset()
		result.decode(&item)
		calls[index] = result.tag.newCall(status.Error(result.code, result.message))
		if calls[index].err == nil {
			calls[index].err = c.ledger.checkStock(result.tag.before, &item)
		}
	}
	c.recordCalls(&c.log, calls)
}
