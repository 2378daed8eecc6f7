package write

import (
	"time"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/rules"
)

var pathAvailabilityConflict = coverage.NewPath("availability_conflict")

var errNoAvailabilityField = apierror.NewInvalidError("the request sets none of opens_at, closes_at, paused, clear_opens_at and " +
	"clear_closes_at; a field that is left out keeps its value")

// availabilityChange is one SetAvailability call. It reads the items' gates, and replaces them on the
// condition that none has changed, so concurrent calls keep each other's fields.
type availabilityChange struct {
	writer *Writer
	patch  *rules.AvailabilityPatch
	// conflictDeadline ends the wait for other changes of the items, and the retries after them, as for any contended key.
	conflictDeadline time.Duration
	isQueued         bool
	done             func(*jorvikv1.SetAvailabilityResponse, error)
}

// SetAvailability implements CatalogService.SetAvailability.
func (a Author) SetAvailability(request *jorvikv1.SetAvailabilityRequest, done func(*jorvikv1.SetAvailabilityResponse, error)) {
	patch, err := rules.ParseAvailability(request, a.tokenName)
	if err != nil {
		done(nil, err)
		return
	}
	w := a.writer
	c := &availabilityChange{
		writer:           w,
		patch:            patch,
		conflictDeadline: w.Runtime.Now() + flow.GetKeyWaitTimeout(flow.TransactionTimeout),
		done:             done,
	}
	w.Coordinator.Inspect(patch.BuildRequestKey(), func(result txn.Result) {
		switch {
		case result.Status == kv.StatusNotFound && patch.IsEmpty():
			// Only a repeat of a request that an earlier release has answered may set nothing.
			done(nil, errNoAvailabilityField)
		case result.Status == kv.StatusNotFound:
			c.readGates()
		default:
			c.handleResult(result)
		}
	})
}

func (c *availabilityChange) readGates() {
	coordinator := c.writer.Coordinator
	coordinator.Read(0, c.patch.BuildStockKeys(), func(read txn.ReadResult) {
		if read.Err != nil {
			c.done(nil, apierror.ConvertFreshReadError(read.Err))
			return
		}
		// A call joins the queue only after a read, so an unavailable item does not delay the changes of its other items.
		if !c.isQueued && !c.enqueue() {
			return
		}
		switch mutations, fence, err := c.patch.BuildMutations(read.Rows); {
		case err != nil:
			c.done(nil, err)
		case fence != nil:
			coordinator.Fence(c.patch.BuildRequestKey(), fence, c.handleResult)
		default:
			coordinator.Submit([]txn.Transaction{{Mutations: mutations, LocksPrimaryFirst: true, Handler: txn.FinishFunc(c.handleResult)}})
		}
	})
}

// enqueue lets a gateway send one change of an item at a time, because hundreds of waiters at the item's shard
// would time out and be repeated. It reports whether c may run at once.
func (c *availabilityChange) enqueue() (isReady bool) {
	w, done := c.writer, c.done
	task := &queuedTask{keys: c.patch.BuildStockKeys(), resume: c.retry}
	c.isQueued = true
	c.done = func(response *jorvikv1.SetAvailabilityResponse, err error) {
		for _, next := range w.availabilityChanges.finish(task) {
			w.Loop.Post(next.resume)
		}
		done(response, err)
	}
	return w.availabilityChanges.add(task)
}

// retry follows another change of the items.
func (c *availabilityChange) retry() {
	if c.writer.Runtime.Now() > c.conflictDeadline {
		c.done(nil, apierror.ErrOverloaded)
		return
	}
	c.readGates()
}

func (c *availabilityChange) handleResult(result txn.Result) {
	var err error
	switch result.Status {
	case kv.StatusCommitted:
	case kv.StatusExists, kv.StatusFenced:
		err = c.patch.DecodeResult(result.Value)
	case kv.StatusMismatch:
		pathAvailabilityConflict.Record()
		c.retry()
		return
	default:
		err = apierror.ConvertFailure(result)
	}
	if err != nil {
		c.done(nil, err)
		return
	}
	c.done(&jorvikv1.SetAvailabilityResponse{CommitTs: uint64(result.CommitTS)}, nil)
}
