package write

import (
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
)

// recordChange is the state of a call that reads an order's record and replaces it, and reads it again after a conflict.
// The record is the primary, so a lookup of the order sees every change that has been answered. Each change adds to
// the record, which never repeats a value, so comparing it is enough (S42).
type recordChange struct {
	// submittedOnTS is the version of the record that the last transaction expected, or zero.
	submittedOnTS keyspace.Timestamp
	// conflictDeadline ends the retries after other changes of the order, as for any contended key.
	conflictDeadline time.Duration
}

// recordFailure takes a transaction that expected the version at versionTS, and has not committed.
func (c *recordChange) recordFailure(w *Writer, versionTS keyspace.Timestamp) {
	if c.submittedOnTS == 0 {
		c.conflictDeadline = w.Runtime.Now() + flow.GetKeyWaitTimeout(flow.TransactionTimeout)
	}
	c.submittedOnTS = versionTS
}

// checkRetry returns the reason, if any, for which no further transaction may replace stored.
func (c *recordChange) checkRetry(w *Writer, orderID string, stored kv.Row) error {
	switch {
	case c.submittedOnTS == 0:
		return nil
	case stored.CommitTS == c.submittedOnTS: // Only another change of the order may fail a condition.
		return apierror.NewCorruptionError("stock, balance or purchase count of order", orderID)
	case w.Runtime.Now() > c.conflictDeadline:
		return apierror.ErrOverloaded // The record has shown that no transaction of this call committed.
	}
	return nil
}

// convertError reports a refusal only before the first transaction, which may have committed.
// The caller did not choose the snapshot, so no error is about it.
func (c *recordChange) convertError(err error) error {
	if errors.Is(err, txn.ErrSnapshotOutOfRange) || errors.Is(err, txn.ErrOverloaded) && c.submittedOnTS != 0 {
		return status.Error(codes.Unavailable, err.Error())
	}
	return apierror.ConvertError(err)
}
