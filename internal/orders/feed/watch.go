package feed

import (
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/query"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

const (
	// watchInterval is the least time between the starts of two passes of a watch.
	watchInterval = 50 * time.Millisecond
	// maxPassCount lets a watch keep that interval while its slowest shard takes 300 ms.
	maxPassCount = 6
	// MaxWatchResponseBytes bounds the estimated size of a response of WatchOrders.
	MaxWatchResponseBytes = 1 << 20
)

var errClosed = status.Error(codes.Canceled, "the watch is closed")

// OrderWatch is the state of one WatchOrders stream. It works in passes: each scans every order
// shard for the changes between the snapshot of the previous pass and a fresh one. Passes overlap, but
// only the first one's rows are sent, and its snapshot then becomes resolvedTS. The shards keep nothing for it.
//
// The snapshots of passes ascend, so no order's state goes backward.
type OrderWatch struct {
	feed      *Feed
	partition keyspace.Range

	// mutex guards the other fields.
	mutex sync.Mutex
	// deferredCalls run once mutex is released.
	deferredCalls []func()

	resolvedTS keyspace.Timestamp
	passes     []*pass
	sizer      pageSizer
	window     window
	// nextPassAt is the earliest start of a pass, and retryAt that of any request after a refusal.
	nextPassAt, retryAt time.Duration

	isReadingSnapshot, isTimerSet bool
	// err ends the stream.
	err error
	// pendingRead is the callback of a ReadNext that has waited since readStartedAt, or nil.
	pendingRead   func(*jorvikv1.WatchOrdersResponse, error)
	readStartedAt time.Duration
	// wasRefused causes a response even without progress, which tells the consumer that the stream is alive.
	wasRefused bool
}

// WatchOrders starts OrderService.WatchOrders.
func (f *Feed) WatchOrders(request *jorvikv1.WatchOrdersRequest) (*OrderWatch, error) {
	hashes, err := query.GetPartitionHashes(request)
	if err != nil {
		return nil, err
	}
	start := schema.TableOrder.Range().Start
	w := &OrderWatch{
		feed: f, partition: keyspace.Range{Start: start + hashes.Start, End: start + hashes.End},
		resolvedTS: keyspace.Timestamp(request.AfterTs), window: window{size: MinWindowBytes},
	}
	if request.ResumeToken != "" {
		err = w.resumePass(request.ResumeToken)
	}
	return w, err
}

// ReadNext returns the stream's next response, which may have no order. Calls must not
// overlap, and an error ends the stream.
func (w *OrderWatch) ReadNext(done func(*jorvikv1.WatchOrdersResponse, error)) {
	w.runTask(func(now time.Duration) { w.pendingRead, w.readStartedAt = done, now })
}

// Close stops the watch from starting requests. A pending ReadNext gets an error.
func (w *OrderWatch) Close() {
	w.runTask(func(time.Duration) { w.err = errClosed })
}

// LowerCursor makes the next pass and its resume tokens start from cursor, if the caller has reported that instead
// of a response's higher resolved_ts. Only the response that ends a pass may be lowered.
func (w *OrderWatch) LowerCursor(cursor uint64) {
	w.runTask(func(time.Duration) {
		if keyspace.Timestamp(cursor) < w.resolvedTS {
			w.resolvedTS = keyspace.Timestamp(cursor)
			w.dropPasses(0)
		}
	})
}

// IsIdle reports that the watch has no pass, and so holds no rows until the next ReadNext.
func (w *OrderWatch) IsIdle() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.isIdleLocked()
}

func (w *OrderWatch) isIdleLocked() bool { return len(w.passes) == 0 && !w.isReadingSnapshot }

// GetDelay returns how long the caller should wait before ReadNext.
func (w *OrderWatch) GetDelay() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isIdleLocked() {
		return 0
	}
	return max(max(w.nextPassAt, w.retryAt)-w.feed.Runtime.Now(), 0)
}

// runTask runs task, and then starts whatever it made possible. Every event goes through it.
func (w *OrderWatch) runTask(task func(now time.Duration)) {
	w.mutex.Lock()
	now := w.feed.Runtime.Now()
	task(now)
	if w.err == nil && now >= w.retryAt {
		w.startScans(now)
		w.startSnapshotRead(now)
	}
	if w.pendingRead != nil && w.isResponseDue(now) {
		w.startResponse(now)
	}
	if w.pendingRead != nil && !w.isTimerSet {
		w.startTimer(now)
	}
	calls := w.deferredCalls
	w.deferredCalls = nil
	w.mutex.Unlock()
	for _, call := range calls {
		call()
	}
}

func (w *OrderWatch) deferCall(call func()) { w.deferredCalls = append(w.deferredCalls, call) }

func (w *OrderWatch) startTimer(now time.Duration) {
	delay := watchInterval
	if dueAt := max(w.nextPassAt, w.retryAt); dueAt > now {
		delay = dueAt - now
	}
	w.isTimerSet = true
	w.feed.Reader.Loop.After(delay, func() { w.runTask(func(time.Duration) { w.isTimerSet = false }) })
}

// startSnapshotRead starts a pass only for a consumer that is waiting, and only if the others have sent all their scans.
func (w *OrderWatch) startSnapshotRead(now time.Duration) {
	isPassDue := w.pendingRead != nil && now >= w.nextPassAt && len(w.passes) < maxPassCount &&
		(len(w.passes) == 0 || len(w.passes[len(w.passes)-1].queuedRanges) == 0)
	if w.isReadingSnapshot || !isPassDue && !w.needsSnapshot() {
		return
	}
	w.isReadingSnapshot, w.nextPassAt = true, now+watchInterval
	w.deferCall(func() {
		w.feed.Reader.ReadCursorSnapshot(func(fresh txn.ReadResult) {
			w.runTask(func(now time.Duration) { w.handleSnapshot(now, fresh) })
		})
	})
}

// needsSnapshot reports that the first pass was resumed, or has lost its snapshot. There is then no other pass.
func (w *OrderWatch) needsSnapshot() bool { return len(w.passes) > 0 && w.passes[0].snapshotTS == 0 }

func (w *OrderWatch) handleSnapshot(now time.Duration, fresh txn.ReadResult) {
	w.isReadingSnapshot = false
	field, afterTS := "after_ts", w.resolvedTS
	if len(w.passes) > 0 && fresh.SnapshotTS >= afterTS {
		field, afterTS = "the snapshot of resume_token", w.passes[len(w.passes)-1].endTS
	}
	switch {
	case fresh.Err != nil:
		w.handleError(now, fresh.Err, len(w.passes) == 0 || w.needsSnapshot())
	case fresh.SnapshotTS < afterTS:
		w.err = query.NewFutureCursorError(field, afterTS, fresh.SnapshotTS)
	case w.needsSnapshot():
		w.passes[0].snapshotTS = fresh.SnapshotTS
	default:
		started := w.newPass(afterTS, fresh.SnapshotTS, w.planRanges())
		started.snapshotTS, w.passes = fresh.SnapshotTS, append(w.passes, started)
	}
}

// handleError ends the stream if the failed request is required for the next response. A refusal never does,
// because a new stream would add to the load.
func (w *OrderWatch) handleError(now time.Duration, err error, isRequired bool) {
	if errors.Is(err, txn.ErrOverloaded) {
		w.retryAt, w.wasRefused = now+watchInterval, true
	} else if isRequired && w.err == nil {
		w.err = apierror.ConvertError(err)
	}
}

// dropPasses discards the passes from index on. Later ones repeat their work.
func (w *OrderWatch) dropPasses(index int) {
	clear(w.passes[index:])
	w.passes = w.passes[:index]
}

// isResponseDue gathers pages for up to watchInterval, unless they fill a response or delay a scan.
func (w *OrderWatch) isResponseDue(now time.Duration) bool {
	hasWaited := now-w.readStartedAt >= watchInterval
	if w.err != nil || w.wasRefused && hasWaited {
		return true
	}
	if len(w.passes) == 0 || len(w.passes[0].pages) == 0 {
		return false
	}
	first := w.passes[0]
	return hasWaited || first.runningBytes == 0 || 2*first.bufferedBytes >= MaxWatchResponseBytes
}

func (w *OrderWatch) startResponse(now time.Duration) {
	done := w.pendingRead
	w.pendingRead, w.wasRefused = nil, false
	if err := w.err; err != nil {
		w.deferCall(func() { done(nil, err) })
		return
	}
	response := new(jorvikv1.WatchOrdersResponse)
	var rows []kv.Row
	if len(w.passes) > 0 {
		first := w.passes[0]
		if rows = first.takeRows(); first.isFinished() {
			w.resolvedTS, w.passes = first.endTS, slices.Delete(w.passes, 0, 1)
			w.sizer.recordPass(first)
			w.window.recordPassEnd()
		} else {
			response.ResumeToken = w.encodeResumeToken()
		}
	}
	response.ResolvedTs = uint64(w.resolvedTS)
	if now >= w.retryAt {
		w.startScans(now)
	}
	w.deferCall(func() {
		var err error
		decode := func() { response.Orders, err = schema.DecodeValues(rows, schema.DecodeOrderRow) }
		w.feed.Reader.RunDecoder(len(rows), decode, func() { done(response, err) })
	})
}
