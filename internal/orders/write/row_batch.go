package write

import (
	"errors"
	"slices"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/rules"
)

// rowBatch collects the results of a call that has one transaction for each row.
type rowBatch struct {
	rows         rowResults
	pendingCount atomic.Int64
	done         func(rowResults)
}

// rowResults is in the order of the request.
type rowResults []rowResult

// rowResult is the txn.Handler of one row.
type rowResult struct {
	batch      *rowBatch
	identifier string
	result     txn.Result
}

// submitRows submits one transaction for each distinct identifier. Its later rows get kv.StatusExists.
func (w *Writer) submitRows(rows rules.RowBatch, done func(rowResults)) {
	rowCount := len(rows.Identifiers)
	if rowCount == 0 {
		done(nil)
		return
	}
	b := &rowBatch{rows: make(rowResults, rowCount), done: done}
	transactions := make([]txn.Transaction, 0, rowCount)
	seen := make(map[string]struct{}, rowCount)
	stride := len(rows.Mutations) / rowCount
	for index, identifier := range rows.Identifiers {
		row := &b.rows[index]
		row.batch, row.identifier = b, identifier
		if _, isDuplicate := seen[identifier]; isDuplicate {
			row.result.Status = kv.StatusExists
			continue
		}
		seen[identifier] = struct{}{}
		transactions = append(transactions, txn.Transaction{
			Mutations: slices.Clip(rows.Mutations[index*stride : (index+1)*stride]),
			Class:     txn.ClassBulk,
			Handler:   row,
		})
	}
	b.pendingCount.Store(int64(len(transactions)))
	w.Coordinator.Submit(transactions)
}

func (*rowResult) BuildFence(int, kv.Status) []byte { return nil }

func (r *rowResult) Finish(result txn.Result) {
	r.result = txn.Result{Status: result.Status, Err: result.Err}
	if r.batch.pendingCount.Add(-1) == 0 {
		r.batch.done(r.batch.rows)
	}
}

// groupByStatus returns the identifiers of the rows that kv.StatusExists or one of conditions has left unchanged. Any
// other row that has not committed fails the call. effect is the past participle that describes a commit.
func (r rowResults) groupByStatus(effect string, conditions ...kv.Status) (unchanged map[kv.Status][]string, err error) {
	var failure txn.Result
	var failedCount, refusedCount, unchangedCount int
	unchanged = map[kv.Status][]string{}
	for _, row := range r {
		switch rowStatus := row.result.Status; {
		case rowStatus == kv.StatusCommitted:
		case rowStatus == kv.StatusExists || slices.Contains(conditions, rowStatus):
			unchanged[rowStatus] = append(unchanged[rowStatus], row.identifier)
			unchangedCount++
		default:
			failure = row.result
			failedCount++
			if errors.Is(failure.Err, txn.ErrOverloaded) {
				refusedCount++
			}
		}
	}
	switch {
	case failedCount == 0:
		return unchanged, nil
	case failure.Err == nil, refusedCount+unchangedCount == len(r):
		return nil, apierror.ConvertFailure(failure)
	default:
		return nil, status.Errorf(codes.Unavailable, "%d of %d rows may not have been %s; repeat the call: %v",
			failedCount, len(r), effect, failure.Err)
	}
}
