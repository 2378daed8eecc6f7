package expiry

import (
	"math"

	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/rules"
)

const (
	// costUnit lets one byte hold the cost of the largest order.
	costUnit = 1 << 10
	// A server's first tries may use 1/memoryShare of its memory budget, and so may its retries.
	memoryShare = 8
	// One batch takes at most 1/batchShare of its shard's part, since it keeps that until its slowest order has finished.
	batchShare = 16
)

// appendQueueKey appends the form in which the order of row is queued: its key, and a byte with the cost of its expiry.
func appendQueueKey(buffer []byte, row kv.Row) []byte {
	unitCount := (rules.EstimateTransitionCost(row.Value) + costUnit - 1) / costUnit
	return append(append(buffer, row.Key...), byte(min(unitCount, math.MaxUint8)))
}

// splitQueueKey reverses appendQueueKey.
func splitQueueKey(queueKey []byte) (key []byte, cost int64) {
	last := len(queueKey) - 1
	return queueKey[:last:last], int64(queueKey[last]) * costUnit
}

// getMaxRetainedCost returns the memory that each shard may give to the open batches of one expiryUsage.
func (e *Expirer) getMaxRetainedCost() int64 {
	return e.memoryBudget / memoryShare / int64(len(e.shards))
}
