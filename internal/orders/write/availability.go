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
	// conflictDeadline ends the retries after other changes of the items, as for any contended key.
	conflictDeadline time.Duration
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

func (c *availabilityChange) handleResult(result txn.Result) {
	var err error
	switch result.Status {
	case kv.StatusCommitted:
	case kv.StatusExists, kv.StatusFenced:
		err = c.patch.DecodeResult(result.Value)
	case kv.StatusMismatch:
		pathAvailabilityConflict.Record()
		if c.writer.Runtime.Now() <= c.conflictDeadline {
			c.readGates()
			return
		}
		err = apierror.ErrOverloaded
	default:
		err = apierror.ConvertFailure(result)
	}
	if err != nil {
		c.done(nil, err)
		return
	}
	c.done(&jorvikv1.SetAvailabilityResponse{CommitTs: uint64(result.CommitTS)}, nil)
}
