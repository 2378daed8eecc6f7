package rules

import (
	"slices"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// RowBatch is a valid Create or RevokeCoupons call: one transaction for each identifier, with an equal share of Mutations.
// A creation ends with kv.StatusExists if its row exists.
type RowBatch struct {
	Identifiers []string
	Mutations   []kv.Mutation
}

// BuildItemCreation validates request, and returns its transactions.
func BuildItemCreation(request *jorvikv1.CreateItemsRequest) (RowBatch, error) {
	for index, item := range request.Items {
		if item.GetOpensAt() != nil || item.GetClosesAt() != nil || item.GetPaused() {
			return RowBatch{}, apierror.NewInvalidError("items[%d] has opens_at, closes_at or paused, but a new item is on sale at once; "+
				"create it with stock 0, then call SetAvailability and AdjustStock", index)
		}
	}
	return buildLedgerCreation(schema.ItemLedger, "items", len(request.Items), func(index int) (string, int64) {
		return request.Items[index].GetItemId(), request.Items[index].GetStock()
	})
}

// BuildAccountCreation validates request, and returns its transactions.
func BuildAccountCreation(request *jorvikv1.CreateAccountsRequest) (RowBatch, error) {
	if index := slices.IndexFunc(request.Accounts, (*jorvikv1.Account).GetBlocked); index >= 0 {
		return RowBatch{}, apierror.NewInvalidError("accounts[%d] has blocked, but a new account can order at once; "+
			"create it with balance 0, then call SetAccountsBlocked and AdjustBalance", index)
	}
	return buildLedgerCreation(schema.AccountLedger, "accounts", len(request.Accounts), func(index int) (string, int64) {
		return request.Accounts[index].GetShopperId(), request.Accounts[index].GetBalance()
	})
}

// BuildCouponCreation validates request, and returns its transactions.
func BuildCouponCreation(request *jorvikv1.CreateCouponsRequest) (RowBatch, error) {
	return buildCouponBatch(request.CouponCodes, kv.Insert, nil)
}

// BuildRevocation validates request, and returns its transactions, each of which expects an unredeemed coupon.
func BuildRevocation(request *jorvikv1.RevokeCouponsRequest) (RowBatch, error) {
	return buildCouponBatch(request.CouponCodes, kv.CompareAndPut, []byte(kv.ClosedValue))
}

func buildCouponBatch(couponCodes []string, kind kv.MutationKind, value []byte) (RowBatch, error) {
	if err := schema.ValidateIdentifiers("coupon_codes", couponCodes); err != nil {
		return RowBatch{}, err
	}
	a := schema.NewArena(couponCodes, 1)
	mutations := make([]kv.Mutation, len(couponCodes))
	for index, code := range couponCodes {
		mutations[index] = kv.Mutation{Kind: kind, Key: a.BuildKey(schema.TableCoupon, code), Value: value}
	}
	return RowBatch{couponCodes, mutations}, nil
}

// buildLedgerCreation makes each ledger's initial value the primary, since a primary cannot be a counter.
func buildLedgerCreation(
	kind schema.LedgerKind,
	field string,
	rowCount int,
	getRow func(index int) (identifier string, initial int64),
) (RowBatch, error) {
	if err := schema.ValidateBatchSize(field, rowCount); err != nil {
		return RowBatch{}, err
	}
	identifiers := make([]string, rowCount)
	fieldFormat := field + "[%d]." + kind.IdentifierField
	for index := range identifiers {
		identifier, initial := getRow(index)
		err := schema.ValidateElement(fieldFormat, index, identifier)
		if err == nil && initial < 0 {
			err = apierror.NewInvalidError("%s[%d].%s is %d; the minimum is 0", field, index, kind.CounterField, initial)
		}
		if err != nil {
			return RowBatch{}, err
		}
		identifiers[index] = identifier
	}
	a := schema.NewArena(identifiers, 2)
	mutations := make([]kv.Mutation, 0, 2*rowCount)
	for index := range identifiers {
		identifier, initial := getRow(index)
		value := a.Commit(schema.AppendInitial(a.Buffer, initial))
		mutations = append(mutations,
			kv.Mutation{Kind: kv.Insert, Key: a.BuildTaggedKey(kind.Table, identifier, schema.TagInitial), Value: value},
			kv.Mutation{Kind: kv.CreateCounter, Key: a.BuildKey(kind.Table, identifier), Delta: initial})
	}
	return RowBatch{identifiers, mutations}, nil
}
