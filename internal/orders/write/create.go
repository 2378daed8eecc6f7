package write

import (
	"errors"
	"slices"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/rules"
)

// CreateItems implements CatalogService.CreateItems.
func (w *Writer) CreateItems(request *jorvikv1.CreateItemsRequest, done func(*jorvikv1.CreateItemsResponse, error)) {
	createRows(w, request, rules.BuildItemCreation, done, func(existing []string) *jorvikv1.CreateItemsResponse {
		return &jorvikv1.CreateItemsResponse{ExistingItemIds: existing}
	})
}

// CreateAccounts implements CatalogService.CreateAccounts.
func (w *Writer) CreateAccounts(request *jorvikv1.CreateAccountsRequest, done func(*jorvikv1.CreateAccountsResponse, error)) {
	createRows(w, request, rules.BuildAccountCreation, done, func(existing []string) *jorvikv1.CreateAccountsResponse {
		return &jorvikv1.CreateAccountsResponse{ExistingShopperIds: existing}
	})
}

// CreateCoupons implements CatalogService.CreateCoupons.
func (w *Writer) CreateCoupons(request *jorvikv1.CreateCouponsRequest, done func(*jorvikv1.CreateCouponsResponse, error)) {
	createRows(w, request, rules.BuildCouponCreation, done, func(existing []string) *jorvikv1.CreateCouponsResponse {
		return &jorvikv1.CreateCouponsResponse{ExistingCouponCodes: existing}
	})
}

func createRows[Request, Response any](w *Writer, request Request, buildCreation func(Request) (rules.Creation, error),
	done func(*Response, error), buildResponse func(existing []string) *Response) {
	rows, err := buildCreation(request)
	if err != nil {
		done(nil, err)
		return
	}
	w.submitRows(rows.Identifiers, rows.Mutations, func(existing []string, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(buildResponse(existing), nil)
	})
}

// creation collects the results of one Create call.
type creation struct {
	identifiers  []string
	rows         []rowCreation
	pendingCount atomic.Int64
	done         func(existing []string, err error)
}

// rowCreation is the txn.Handler of one row.
type rowCreation struct {
	creation *creation
	result   txn.Result
}

// submitRows submits one transaction per identifier, each with an equal share
// of mutations. Of rows with the same identifier, the first is created.
func (w *Writer) submitRows(identifiers []string, mutations []kv.Mutation, done func(existing []string, err error)) {
	if len(identifiers) == 0 {
		done(nil, nil)
		return
	}
	c := &creation{identifiers: identifiers, rows: make([]rowCreation, len(identifiers)), done: done}
	transactions := make([]txn.Transaction, 0, len(identifiers))
	seen := make(map[string]struct{}, len(identifiers))
	stride := len(mutations) / len(identifiers)
	for index, identifier := range identifiers {
		row := &c.rows[index]
		if _, isDuplicate := seen[identifier]; isDuplicate {
			row.result.Status = kv.StatusExists
			continue
		}
		seen[identifier] = struct{}{}
		row.creation = c
		transactions = append(transactions, txn.Transaction{
			Mutations: slices.Clip(mutations[index*stride : (index+1)*stride]),
			Class:     txn.ClassBulk,
			Handler:   row,
		})
	}
	c.pendingCount.Store(int64(len(transactions)))
	w.Coordinator.Submit(transactions)
}

func (*rowCreation) BuildFence(int, kv.Status) []byte { return nil }

func (r *rowCreation) Finish(result txn.Result) {
	r.result = txn.Result{Status: result.Status, Err: result.Err}
	if r.creation.pendingCount.Add(-1) == 0 {
		r.creation.done(r.creation.collectResults())
	}
}

func (c *creation) collectResults() (existing []string, err error) {
	var failure txn.Result
	var failedCount, refusedCount int
	for index, row := range c.rows {
		switch row.result.Status {
		case kv.StatusCommitted:
		case kv.StatusExists:
			existing = append(existing, c.identifiers[index])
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
		return existing, nil
	case failure.Err == nil, refusedCount+len(existing) == len(c.rows):
		return nil, apierror.ConvertFailure(failure)
	default:
		return nil, status.Errorf(
			codes.Unavailable,
			"%d of %d rows may not have been created; repeat the call: %v",
			failedCount,
			len(c.rows),
			failure.Err,
		)
	}
}
