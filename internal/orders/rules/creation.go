package rules

import (
	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// Creation is a valid Create call: one transaction for each identifier, with an equal share of Mutations.
// A transaction ends with kv.StatusExists if its row exists.
type Creation struct {
	Identifiers []string
	Mutations   []kv.Mutation
}

// BuildItemCreation validates request, and returns its transactions.
func BuildItemCreation(request *jorvikv1.CreateItemsRequest) (Creation, error) {
	for index, item := range request.Items {
		if item.GetOpensAt() != nil || item.GetClosesAt() != nil || item.GetPaused() {
			return Creation{}, apierror.NewInvalidError("items[%d] has opens_at, closes_at or paused, but a new item is on sale at once; "+
				"create it with stock 0, then call SetAvailability and AdjustStock", index)
		}
	}
	return buildLedgerCreation(schema.ItemLedger, "items", len(request.Items), func(index int) (string, int64) {
		return request.Items[index].GetItemId(), request.Items[index].GetStock()
	})
}

// BuildAccountCreation validates request, and returns its transactions.
func BuildAccountCreation(request *jorvikv1.CreateAccountsRequest) (Creation, error) {
	return buildLedgerCreation(schema.AccountLedger, "accounts", len(request.Accounts), func(index int) (string, int64) {
		return request.Accounts[index].GetShopperId(), request.Accounts[index].GetBalance()
	})
}

// BuildCouponCreation validates request, and returns its transactions.
func BuildCouponCreation(request *jorvikv1.CreateCouponsRequest) (Creation, error) {
	if err := schema.ValidateIdentifiers("coupon_codes", request.CouponCodes); err != nil {
		return Creation{}, err
	}
	a := schema.NewArena(request.CouponCodes, 1)
	mutations := make([]kv.Mutation, len(request.CouponCodes))
	for index, code := range request.CouponCodes {
		mutations[index] = kv.Mutation{Kind: kv.Insert, Key: a.BuildKey(schema.TableCoupon, code)}
	}
	return Creation{request.CouponCodes, mutations}, nil
}

// buildLedgerCreation makes each ledger's initial value the primary, since a primary cannot be a counter.
func buildLedgerCreation(
	kind schema.LedgerKind,
	field string,
	rowCount int,
	getRow func(index int) (identifier string, initial int64),
) (Creation, error) {
	if err := schema.ValidateBatchSize(field, rowCount); err != nil {
		return Creation{}, err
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
			return Creation{}, err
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
	return Creation{identifiers, mutations}, nil
}
