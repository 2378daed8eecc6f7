package objectstore

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// stepTimeout bounds each step of a request, with a bucket's retries. A transfer gets further time, for minTransferRate.
	stepTimeout     = maxAttemptCount*responseTimeout + 5*time.Second
	minTransferRate = 32 << 10 // In bytes a second.
	// maxBlockedCount bounds the abandoned requests to one URL, each of which holds a thread and may hold an object.
	// A request counts once it has ignored its cancellation for blockedDelay.
	maxBlockedCount = 32
	blockedDelay    = time.Second
)

// ErrTimeout reports a request that was abandoned, or refused because of abandoned ones. A write may still take effect.
var ErrTimeout = errors.New("the storage does not answer")

// blockedCounts has an *atomic.Int32 for each URL, because abandoned requests outlive their store.
var blockedCounts sync.Map

// requestRunner bounds the requests to one URL.
type requestRunner struct {
	timeout      time.Duration
	blockedCount *atomic.Int32
}

func newRequestRunner(location Location) requestRunner {
	blockedCount, _ := blockedCounts.LoadOrStore(location, new(atomic.Int32))
	return requestRunner{stepTimeout, blockedCount.(*atomic.Int32)}
}

// progressFunc restarts the timeout of a request, whose next step transfers size bytes.
type progressFunc func(size int64)

// runRequest returns when request does, when ctx ends, or when a step times out. A system call on a network file
// system cannot be interrupted, so request runs on its own goroutine, and may outlive the call.
func runRequest[Result any](
	ctx context.Context, runner requestRunner, request func(context.Context, progressFunc) (Result, error),
) (none Result, _ error) {
	if count := runner.blockedCount.Load(); count >= maxBlockedCount {
		return none, fmt.Errorf("%w: %d earlier requests are still blocked; if it has been mounted anew, restart this process", ErrTimeout, count)
	}
	if ctx.Err() != nil {
		return none, context.Cause(ctx)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(runner.timeout, func() { cancel(ErrTimeout) })
	defer timer.Stop()
	var result Result
	var err error
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		result, err = request(ctx, func(size int64) { timer.Reset(runner.timeout + time.Duration(size/minTransferRate)*time.Second) })
	}()
	select {
	case <-finished:
		if err == nil || ctx.Err() == nil {
			return result, err
		}
	case <-ctx.Done():
		go runner.countIfBlocked(finished)
	}
	return none, context.Cause(ctx)
}

func (r requestRunner) countIfBlocked(finished <-chan struct{}) {
	select {
	case <-finished:
	case <-time.After(blockedDelay):
		r.blockedCount.Add(1)
		<-finished
		r.blockedCount.Add(-1)
	}
}
