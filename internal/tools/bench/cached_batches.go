package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/tools/gatewaypool"
)

// sendBatches sends the reads of schedule as the Go client does: those that are due together share a BatchGetItems
// call with cached_only, and the ones that it leaves out share a second call.
func (c *cachedReads) sendBatches(schedule callSchedule) {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	var senders sync.WaitGroup
	batches := newPool(c.ctx, &senders, maxCallsInFlight, func(reads []cachedRead) {
		defer c.openCalls.Add(-len(reads))
		c.callGateway(func(gateway *gatewaypool.Gateway) bool {
			uncached, err := c.sendBatch(ctx, gateway, reads, true)
			if len(uncached) > 0 {
				_, err = c.sendBatch(ctx, gateway, uncached, false)
			}
			return err == nil
		})
	})
	c.followReads(schedule, func(reads []cachedRead) {
		for batch := range slices.Chunk(reads, maxCallsPerBatch) {
			if c.ctx.Err() != nil || !batches.trySubmit(batch) {
				c.skipReads(batch)
			}
		}
	})
	batches.close()
	senders.Wait()
}

func (c *cachedReads) skipReads(reads []cachedRead) {
	defer c.openCalls.Add(-len(reads))
	calls := make([]call, len(reads))
	for index, read := range reads {
		calls[index] = read.newCall(errSkipped)
	}
	c.recordCalls(&c.log, calls)
}

// sendBatch reads each distinct item once. It checks and records every read but those that it returns.
func (c *cachedReads) sendBatch(ctx context.Context, gateway *gatewaypool.Gateway, reads []cachedRead, isCachedOnly bool,
) (uncached []cachedRead, err error) {
	slices.SortFunc(reads, func(a, b cachedRead) int { return a.before.item - b.before.item })
	request := &jorvikv1.BatchGetItemsRequest{
		ItemIds: make([]string, 0, len(reads)), MaxStalenessMs: c.Spec.MaxStalenessMs, CachedOnly: isCachedOnly,
	}
	for index, read := range reads {
		if index == 0 || reads[index-1].before.item != read.before.item {
			request.ItemIds = append(request.ItemIds, c.itemIDs[read.before.item])
		}
	}
	response, err := gateway.BatchGetItems(ctx, request)
	items, uncachedIDs := response.GetItems(), response.GetUncachedItemIds()
	if err == nil && (len(items)+len(uncachedIDs) != len(request.ItemIds) || !isCachedOnly && len(uncachedIDs) > 0) {
		err = fmt.Errorf("a read of {%v} returned {%v}, expected each item", request, response)
	}
	calls := make([]call, 0, len(reads))
	var item *jorvikv1.Item // Nil for an uncached one.
	for index, read := range reads {
		if err == nil && (index == 0 || reads[index-1].before.item != read.before.item) {
			if len(items) == 0 || len(uncachedIDs) > 0 && uncachedIDs[0] == c.itemIDs[read.before.item] {
				item, uncachedIDs = nil, uncachedIDs[1:]
			} else {
				item, items = items[0], items[1:]
			}
		}
		switch {
		case err != nil:
			calls = append(calls, read.newCall(err))
		case item == nil:
			uncached = append(uncached, read)
		default:
			calls = append(calls, read.newCall(c.ledger.checkStock(read.before, item)))
		}
	}
	if len(calls) > 0 {
		c.recordCalls(&c.log, calls)
	}
	return uncached, err
}
