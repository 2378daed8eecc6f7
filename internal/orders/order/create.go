package order

import (
	"errors"
	"slices"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
)

// CreateItems implements CatalogService.CreateItems.
func (s *Service) CreateItems(request *jorvikv1.CreateItemsRequest, done func(*jorvikv1.CreateItemsResponse, error)) {
	for index, item := range request.Items {
		if item.GetOpensAt() != nil || item.GetClosesAt() != nil || item.GetPaused() {
			done(nil, newInvalidError("items[%d] has opens_at, closes_at or paused, but a new item is on sale at once; create it with stock 0, then call SetAvailability and AdjustStock", index))
			return
		}
	}
	s.createLedgers(itemLedger, "items", len(request.Items), func(index int) (string, int64) {
		return request.Items[index].GetItemId(), request.Items[index].GetStock()
	}, func(existing []string, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(&jorvikv1.CreateItemsResponse{ExistingItemIds: existing}, nil)
	})
}

// CreateAccounts implements CatalogService.CreateAccounts.
func (s *Service) CreateAccounts(request *jorvikv1.CreateAccountsRequest, done func(*jorvikv1.CreateAccountsResponse, error)) {
	s.createLedgers(accountLedger, "accounts", len(request.Accounts), func(index int) (string, int64) {
		return request.Accounts[index].GetShopperId(), request.Accounts[index].GetBalance()
	}, func(existing []string, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(&jorvikv1.CreateAccountsResponse{ExistingShopperIds: existing}, nil)
	})
}

// CreateCoupons implements CatalogService.CreateCoupons.
func (s *Service) CreateCoupons(request *jorvikv1.CreateCouponsRequest, done func(*jorvikv1.CreateCouponsResponse, error)) {
	if err := validateIdentifiers("coupon_codes", request.CouponCodes); err != nil {
		done(nil, err)
		return
	}
	a := newArena(request.CouponCodes, 1)
	mutations := make([]kv.Mutation, len(request.CouponCodes))
	for index, code := range request.CouponCodes {
		mutations[index] = kv.Mutation{Kind: kv.Insert, Key: a.buildKey(TableCoupon, code)}
	}
	s.createRows(request.CouponCodes, mutations, func(existing []string, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(&jorvikv1.CreateCouponsResponse{ExistingCouponCodes: existing}, nil)
	})
}

// createLedgers creates each ledger with its initial value as the primary,
// since a primary cannot be a counter.
func (s *Service) createLedgers(kind ledgerKind, field string, rowCount int, getRow func(index int) (identifier string, initial int64), done func(existing []string, err error)) {
	if err := validateBatchSize(field, rowCount); err != nil {
		done(nil, err)
		return
	}
	identifiers := make([]string, rowCount)
	fieldFormat := field + "[%d]." + kind.identifierField
	for index := range identifiers {
		identifier, initial := getRow(index)
		err := validateElement(fieldFormat, index, identifier)
		if err == nil && initial < 0 {
			err = newInvalidError("%s[%d].%s is %d; the minimum is 0", field, index, kind.counterField, initial)
		}
		if err != nil {
			done(nil, err)
			return
		}
		identifiers[index] = identifier
	}
	a := newArena(identifiers, 2)
	mutations := make([]kv.Mutation, 0, 2*rowCount)
	for index := range identifiers {
		identifier, initial := getRow(index)
		value := a.commit(wire.AppendUvarint(a.buffer, uint64(initial)))
		mutations = append(mutations,
			kv.Mutation{Kind: kv.Insert, Key: a.buildTaggedKey(kind.table, identifier, tagInitial), Value: value},
			kv.Mutation{Kind: kv.CreateCounter, Key: a.buildKey(kind.table, identifier), Delta: initial})
	}
	s.createRows(identifiers, mutations, done)
}

// newArena returns an arena with room for keyCount keys of each identifier, and
// for a small value with each key.
func newArena(identifiers []string, keyCount int) *arena {
	size := 0
	for _, identifier := range identifiers {
		size += keyCount * (keyspace.PrefixSize + len(identifier) + 5)
	}
	return &arena{buffer: make([]byte, 0, size)}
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

// createRows submits one transaction per identifier, each with an equal share
// of mutations. Of rows with the same identifier, the first is created.
func (s *Service) createRows(identifiers []string, mutations []kv.Mutation, done func(existing []string, err error)) {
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
	s.Coordinator.Submit(transactions)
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
		return nil, convertFailure(failure)
	default:
		return nil, status.Errorf(codes.Unavailable, "%d of %d rows may not have been created; repeat the call: %v", failedCount, len(c.rows), failure.Err)
	}
}
