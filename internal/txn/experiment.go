package txn

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/coverage"
	"github.com/jorvik-market/jorvik/internal/experiment"
	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

var (
	pathOrderAttempt = coverage.NewPath("order_attempt")
	pathOrderCommit  = coverage.NewPath("order_commit")
	pathBucketProbe  = coverage.NewPath("bucket_probe")
)

type fallbackHandler interface {
	GetFallbackKey(index int) []byte
}

// tryFallback replaces an empty bucket, which the attempt has not locked, with the next.
func (a *attempt) tryFallback(index int) bool {
	handler, hasFallback := a.Handler.(fallbackHandler)
	if !experiment.UsesFallback || !hasFallback {
		return false
	}
	key := handler.GetFallbackKey(index)
	if key == nil {
		return false
	}
	pathBucketProbe.Record()
	a.Mutations[index].Key, a.positions[index] = key, keyspace.GetPosition(key)
	op := kv.OpPrewrite
	if index == a.firstKey {
		op = kv.OpPrewriteFirst
	}
	a.keys[index] = a.send(op, index, a.getDeadline())
	return true
}

// scheduleRetry waits, under UsesBackoff, for a random time below 4 ms to 1 s.
func (w *worker) scheduleRetry(next *attempt) {
	if !experiment.UsesBackoff {
		w.waiting.starts = append(w.waiting.starts, next)
		return
	}
	limit := 2 * time.Millisecond << min(next.retryCount, 9)
	w.loop.After(time.Duration(w.random.Int64N(int64(limit))), func() {
		w.run(func() { w.waiting.starts = append(w.waiting.starts, next) })
	})
}

// getActiveLimit admits 1024 orders per gateway under exclusive locks. More only
// lengthen the wait queues, or add to the aborts.
func (w *worker) getActiveLimit(t *transaction) int {
	if t.Class == ClassFaultInjected && experiment.LimitsActiveOrders {
		return 1024 / max(w.config.LoopCount, 1)
	}
	return maxActiveCount
}
