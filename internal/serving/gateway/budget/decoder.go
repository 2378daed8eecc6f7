package budget

import (
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// maxSmallRequestSize holds a usual order, whose decoding takes less time than a wait for a slot.
	maxSmallRequestSize = 4 << 10
	// decoderTimeout outlasts a burst of a second's capacity.
	decoderTimeout = 2 * time.Second
)

var errNoDecoder = status.Error(codes.ResourceExhausted, "the gateway has no CPU time for this request; nothing was changed")

func newDecoderSlots() *semaphore.Weighted {
	return semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0)+1) / 2)
}

// BeginDecoding precedes the decoding of a request of size bytes. Unless it fails, the caller calls finish at least once.
//
// Large requests take turns on half of the cores, caller by caller, and their excess is refused before it is decoded.
// Thousands of runnable decoders would starve the coordinator's loops, which would then refuse most of what was decoded.
func (c *Call) BeginDecoding(size int) (finish func(), err error) {
	if size <= maxSmallRequestSize || c.Caller == nil {
		return func() {}, nil
	}
	c.EndClientWait()
	defer c.BeginClientWait()
	ctx, cancel := context.WithTimeoutCause(c, decoderTimeout, errNoDecoder)
	defer cancel()
	own, shared := c.Caller.decoderSlots, c.Budget.pool.decoderSlots
	if own.Acquire(ctx, 1) != nil {
		return nil, c.RecordRefusal(getWaitError(ctx))
	}
	if shared.Acquire(ctx, 1) != nil {
		own.Release(1)
		return nil, c.RecordRefusal(getWaitError(ctx))
	}
	runtime.Gosched() // The work that has started goes first.
	return sync.OnceFunc(func() {
		shared.Release(1)
		own.Release(1)
	}), nil
}
