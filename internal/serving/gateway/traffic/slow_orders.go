package traffic

import (
	"cmp"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// maxLoggedOrderCount bounds the lines of one Flush.
const maxLoggedOrderCount = 5

// SlowOrderLog keeps the slowest placements since its last Flush. It implements txn.SlowLog. The zero value is ready for use.
type SlowOrderLog struct {
	slowCount atomic.Int64
	// floor is the duration that an order must exceed to enter slowest.
	floor atomic.Int64

	mutex sync.Mutex
	// slowest is sorted by descending duration.
	slowest []txn.SlowTransaction
}

// ShouldRecord implements txn.SlowLog. Only placements have txn.ClassFaultInjected.
func (l *SlowOrderLog) ShouldRecord(class txn.Class, duration time.Duration) bool {
	if class != txn.ClassFaultInjected {
		return false
	}
	l.slowCount.Add(1)
	return int64(duration) > l.floor.Load()
}

// Record implements txn.SlowLog.
func (l *SlowOrderLog) Record(slow txn.SlowTransaction) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.slowest = append(l.slowest, slow)
	slices.SortStableFunc(l.slowest, func(a, b txn.SlowTransaction) int { return cmp.Compare(b.Duration, a.Duration) })
	if len(l.slowest) >= maxLoggedOrderCount {
		l.slowest = l.slowest[:maxLoggedOrderCount]
		l.floor.Store(int64(l.slowest[maxLoggedOrderCount-1].Duration))
	}
}

// Flush logs the kept orders, and starts a new sample.
func (l *SlowOrderLog) Flush(logger *slog.Logger, getTokenName func(*flow.Caller) string) {
	l.mutex.Lock()
	slowest, slowCount := l.slowest, l.slowCount.Swap(0)
	l.slowest = nil
	l.floor.Store(0)
	l.mutex.Unlock()
	for _, slow := range slowest {
		attributes := []any{
			"order_id", schema.GetOrderID(slow.PrimaryKey), "token", getTokenName(slow.Caller), "result", describeResult(&slow),
			"duration_ms", slow.Duration.Milliseconds(), "stage", slow.Stage.String(), "stage_ms", slow.StageDuration.Milliseconds(),
		}
		if route := &slow.Route; route.ID != 0 {
			table := schema.GetTableName(route.Range.Start.Table())
			attributes = append(attributes, "shard", uint64(route.ID), "table", table, "leader", string(route.Leader))
		}
		logger.Warn("slow order", append(attributes, "slow_order_count", max(slowCount, int64(len(slowest))))...)
	}
}

// describeResult returns "repeated" for an order ID that had committed before, and "rejected" also for an aborted one.
func describeResult(slow *txn.SlowTransaction) string {
	switch {
	case slow.Err != nil:
		return resultKindNames[classifyError(apierror.ConvertError(slow.Err))]
	case slow.Status == kv.StatusCommitted:
		return resultKindNames[resultCommitted]
	case slow.Status == kv.StatusExists:
		return "repeated"
	default:
		return resultKindNames[resultRejected]
	}
}
