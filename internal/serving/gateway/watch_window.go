package gateway

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/orders/feed"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/budget"
)

// watchWindow sizes and charges the window of one watch of orders. Consumers that lag keep their windows
// for long, so only a few get a full one, and the others still have room to read.
type watchWindow struct {
	gateway *Gateway
	watch   *feed.OrderWatch
	cursor  uint64
	size    int
	// hasCatchUpSlot implies hasSlot.
	hasSlot, hasCatchUpSlot bool
}

// resize precedes each read, and returns the cost of the part beyond feed.MinWindowBytes, which lasts until the next call.
func (w *watchWindow) resize() (excessCost int64) {
	if !w.hasSlot {
		w.tryAcquireSlot()
	}
	w.watch.SetSmallWindow(!w.hasSlot)
	w.size = w.watch.ResizeWindow(func(size int) bool { return w.hasSlot && w.gateway.budget.Memory.CanGrowWatchWindow(size) })
	return budget.EstimateWatchWindowCost(w.size) - w.estimateBaseCost()
}

func (w *watchWindow) estimateBaseCost() int64 {
	return budget.EstimateWatchWindowCost(min(w.size, feed.MinWindowBytes))
}

// estimateReadCost adds the response, whose estimated size is at most twice that of its rows.
func (w *watchWindow) estimateReadCost() int64 {
	return w.estimateBaseCost() + budget.WatchResponseCost*int64(min(2*w.size, feed.MaxWatchResponseBytes))/feed.MaxWatchResponseBytes
}

// finishRead returns what the watch keeps until its next read, apart from the result of resize.
func (w *watchWindow) finishRead() (retainedCost int64) {
	if !w.watch.IsIdle() {
		return w.estimateBaseCost()
	}
	if w.size <= feed.MinWindowBytes {
		w.releaseSlot()
	}
	return 0
}

// tryAcquireSlot leaves half of the slots to live watches, which could not keep up with a sale through a small window.
func (w *watchWindow) tryAcquireSlot() {
	if time.Since(keyspace.Timestamp(w.cursor).Time()) > feed.MaxLiveSpan {
		if w.hasCatchUpSlot = w.gateway.catchUpWindows.TryAcquire(1); !w.hasCatchUpSlot {
			return
		}
	}
	if w.hasSlot = w.gateway.watchWindows.TryAcquire(1); !w.hasSlot {
		w.releaseSlot()
	}
}

func (w *watchWindow) releaseSlot() {
	if w.hasCatchUpSlot {
		w.hasCatchUpSlot = false
		w.gateway.catchUpWindows.Release(1)
	}
	if w.hasSlot {
		w.hasSlot = false
		w.gateway.watchWindows.Release(1)
	}
}
